package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// The methods that address a partition have the IDs 1 to 31.
var (
	MethodWrite          = NewMethod[*pb.WriteRequest, *pb.WriteResponse](1, "Write", RoleWrite)
	MethodGet            = NewMethod[*pb.GetRequest, *pb.GetResponse](2, "Get", RoleRead)
	MethodSplit          = NewMethod[*pb.SplitRequest, *pb.SplitResponse](3, "Split", RoleAdmin)
	MethodMove           = NewMethod[*pb.MoveRequest, *pb.Route](4, "Move", RoleAdmin)
	MethodTransferLeader = NewMethod[*pb.TransferLeaderRequest, *pb.Empty](5, "TransferLeader", RoleAdmin)
	MethodGetReplica     = NewMethod[*pb.PartitionRequest, *pb.ReplicaReport](6, "GetReplica", RoleRead)
	MethodCheck          = NewMethod[*pb.PartitionRequest, *pb.CheckResponse](7, "Check", RoleAdmin)
	MethodDirectory      = NewMethod[*pb.DirectoryRequest, *pb.DirectoryUpdate](9, "Directory", RoleRead)
	MethodSetReadOnly    = NewMethod[*pb.ReadOnlyRequest, *pb.Route](20, "SetReadOnly", RoleAdmin)
	// MethodUnlock is MethodWrite for a request that abandons a lock.
	MethodUnlock = NewMethod[*pb.WriteRequest, *pb.WriteResponse](21, "Unlock", RoleAdmin)
)
