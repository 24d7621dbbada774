package server

import (
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// findLocalPages returns nil unless target is this node, and it serves.
func (i *instance) findLocalPages(target wire.Target) kvclient.LocalPages {
	pages := i.localPages.Load()
	if pages == nil || target.NodeID != i.member.Identity().GetNodeId() {
		return nil
	}
	return pages
}
