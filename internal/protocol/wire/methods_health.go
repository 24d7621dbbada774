package wire

import "github.com/telwick/telwick/internal/protocol/pb"

var (
	// MethodDialBack asks any node to open a new connection to the advertised address of the named one.
	MethodDialBack = NewMethod[*pb.NodeRequest, *pb.DialBackResponse](46, "DialBack", RoleNode)
	// MethodRecommission asks the controller to cancel a decommission.
	MethodRecommission = NewMethod[*pb.NodeRequest, *pb.NodeRecord](62, "Recommission", RoleAdmin)
)
