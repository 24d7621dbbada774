package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// These methods need feature level 2.
var (
	// MethodWriteLevel2 is MethodWrite for a request that release 0.3.0 would misread: an atomic one, or one with adds or encoded values.
	MethodWriteLevel2 = NewMethod[*pb.WriteRequest, *pb.WriteResponse](215, "WriteLevel2", RoleWrite)
	// MethodGetSharedTable asks any node for its copy of the shared table.
	MethodGetSharedTable = NewMethod[*pb.SharedTableRequest, *pb.SharedTableResponse](216, "GetSharedTable", RoleWrite)
	// MethodRefreshSharedTable asks the leader of the system partition for the shared table, which it may first select.
	MethodRefreshSharedTable = NewMethod[*pb.SharedTableRequest, *pb.SharedTableResponse](217, "RefreshSharedTable", RoleNode)
)
