package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// The methods of legal holds, from feature level 2. MethodWrite adds them.
var (
	MethodListHolds = NewMethod[*pb.HoldQuery, *pb.ListHoldsResponse](22, "ListHolds", RoleRead)
	// MethodRemoveHolds is MethodWrite for a request with hold.NeedsAdmin.
	MethodRemoveHolds = NewMethod[*pb.WriteRequest, *pb.WriteResponse](23, "RemoveHolds", RoleAdmin)
)
