package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// MethodGetTime needs feature level 2. Any node serves it.
var MethodGetTime = NewMethod[*pb.Empty, *pb.NodeTime](190, "GetTime", RoleRead)
