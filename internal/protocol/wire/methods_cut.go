package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// The methods of cuts need feature level 2. The controller serves these.
var (
	MethodCreateCut = NewMethod[*pb.CutRequest, *pb.Cut](145, "CreateCut", RoleRead)
	MethodUpdateCut = NewMethod[*pb.CutUpdate, *pb.Cut](146, "UpdateCut", RoleRead)
	MethodListCuts  = NewMethod[*pb.Empty, *pb.CutList](147, "ListCuts", RoleRead)
)

// Any node serves these.
var (
	MethodRunCutStep   = NewMethod[*pb.CutStep, *pb.CutStepResult](148, "RunCutStep", RoleNode)
	MethodRelayCutStep = NewMethod[*pb.RelayedCutStep, *pb.CutStepResults](149, "RelayCutStep", RoleNode)
	MethodListPins     = NewMethod[*pb.PinRequest, *pb.PinList](150, "ListPins", RoleRead)
)
