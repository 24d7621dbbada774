package node

import "slices"

// IsPurging reports whether the node is still deleting a replica, or erasing the values of its last ones.
func (n *Node) IsPurging() bool {
	isDeleting := queryLoop(n.executor, func() bool {
		return slices.ContainsFunc(n.loop.replicas.ordered, func(r *replica) bool { return r.state == stateReplacing })
	})
	return isDeleting || n.loop.config.Engine.IsPurgingLastRecords()
}
