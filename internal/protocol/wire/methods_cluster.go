package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// The methods of the control plane have the IDs 32 to 63. Any node serves these.
var (
	MethodDescribe  = NewMethod[*pb.Empty, *pb.NodeDescription](32, "Describe", RoleAdmin)
	MethodReserve   = NewMethod[*pb.Reservation, *pb.Empty](33, "Reserve", RoleAdmin)
	MethodBootstrap = NewMethod[*pb.BootstrapConfig, *pb.Empty](34, "Bootstrap", RoleAdmin)
	MethodJoin      = NewMethod[*pb.NodeRecord, *pb.JoinResponse](35, "Join", RoleNode)
	MethodWatch     = NewMethod[*pb.DirectoryRequest, *pb.DirectoryUpdate](36, "Watch", RoleNode)
	MethodGossip    = NewMethod[*pb.Gossip, *pb.Gossip](37, "Gossip", RoleNode)
	MethodGetStatus = NewMethod[*pb.Empty, *pb.StatusReport](38, "GetStatus", RoleRead)
	// The IDs 39, 45 and 66 are retired.
	MethodDeclareLoss = NewMethod[*pb.LossRequest, *pb.Empty](44, "DeclareLoss", RoleAdmin)
)

// Only the node that runs the controller serves these. Any other answers NOT_LEADER.
var (
	MethodReport     = NewMethod[*pb.NodeReport, *pb.ReportResponse](48, "Report", RoleNode)
	MethodRegister   = NewMethod[*pb.NodeRecord, *pb.NodeRecord](49, "Register", RoleNode)
	MethodSetSetting = NewMethod[*pb.SettingRequest, *pb.Empty](50, "SetSetting", RoleAdmin)
	MethodDrain      = NewMethod[*pb.NodeRequest, *pb.NodeRecord](51, "Drain", RoleAdmin)
	MethodRecordLoss = NewMethod[*pb.NodeRequest, *pb.Empty](60, "RecordLoss", RoleNode)
	// MethodClaimReadOnly needs feature level 1.
	MethodClaimReadOnly = NewMethod[*pb.ReadOnlyGeneration, *pb.ReadOnlyGeneration](59, "ClaimReadOnly", RoleAdmin)
	// MethodGetSettings returns an update that holds only the settings.
	MethodGetSettings = NewMethod[*pb.Empty, *pb.DirectoryUpdate](63, "GetSettings", RoleRead)
	// These need feature level 2.
	MethodStartMaintenance = NewMethod[*pb.MaintenanceRequest, *pb.DirectoryUpdate](52, "StartMaintenance", RoleAdmin)
	MethodStopMaintenance  = NewMethod[*pb.Empty, *pb.Empty](53, "StopMaintenance", RoleAdmin)
)
