package group

import "github.com/telwick/telwick/internal/protocol/pb"

// ProposeSharedTable proposes an entry that replaces the partition's symbol table, and reports whether it could.
func (g *Group) ProposeSharedTable(table *pb.SharedTable) (isProposed bool) {
	return g.isEstablishedLeader() && g.proposeControl(&pb.Command{Time: g.environment.Time, SharedTable: table}) == nil
}
