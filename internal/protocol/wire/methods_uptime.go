package wire

import "github.com/telwick/telwick/internal/protocol/pb"

// MethodGetUptime asks any node for evidence against a restore of every disk.
var MethodGetUptime = NewMethod[*pb.Empty, *pb.Uptime](140, "GetUptime", RoleRead)
