package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// These methods need feature level 2.
var (
	// MethodWriteEncoded is MethodWrite for a request with encoded values, which release 0.3.0 would store as they are.
	MethodWriteEncoded = NewMethod[*pb.WriteRequest, *pb.WriteResponse](215, "WriteEncoded", RoleWrite)
	// MethodGetSharedTable asks any node for its copy of the shared table.
	MethodGetSharedTable = NewMethod[*pb.SharedTableRequest, *pb.SharedTableResponse](216, "GetSharedTable", RoleWrite)
	// MethodRefreshSharedTable asks the leader of the system partition for the shared table, which it may first select.
	MethodRefreshSharedTable = NewMethod[*pb.SharedTableRequest, *pb.SharedTableResponse](217, "RefreshSharedTable", RoleNode)
)
