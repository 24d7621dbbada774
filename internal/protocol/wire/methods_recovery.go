package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// The methods of `cluster recover`. Any node serves them.
var (
	MethodPreviewRecovery = NewMethod[*pb.RecoveryRequest, *pb.RecoveryPreview](120, "PreviewRecovery", RoleAdmin)
	MethodRecoverCluster  = NewMethod[*pb.RecoveryRequest, *pb.RecoveryProgress](121, "RecoverCluster", RoleAdmin)

	MethodSurvey      = NewMethod[*pb.SurveyRequest, *pb.SurveyResponse](122, "Survey", RoleNode)
	MethodExclude     = NewMethod[*pb.ExclusionRequest, *pb.Empty](123, "Exclude", RoleNode)
	MethodRenewChange = NewMethod[*pb.ChangeReference, *pb.Empty](124, "RenewChange", RoleNode)
	MethodSeal        = NewMethod[*pb.ChangeReference, *pb.SealResponse](125, "Seal", RoleNode)
	MethodStoreChange = NewMethod[*pb.TimelineChange, *pb.Empty](126, "StoreChange", RoleNode)
	MethodVote        = NewMethod[*pb.VoteRequest, *pb.VoteResponse](127, "Vote", RoleNode)
	MethodProbeNodes  = NewMethod[*pb.ProbeRequest, *pb.ProbeResponse](128, "ProbeNodes", RoleNode)
)
