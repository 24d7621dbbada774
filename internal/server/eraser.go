package server

import (
	"log/slog"

	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/replication/node"
	"github.com/telwick/telwick/internal/server/quarantine"
	"github.com/telwick/telwick/internal/storage"
)

// newEraser bypasses the disk monitor, so that an error in quarantined data does not take the node out of service.
func (i *instance) newEraser(running *node.Node, logger *slog.Logger) *quarantine.Eraser {
	directory := i.server.directory
	return &quarantine.Eraser{
		Layout: quarantine.Layout{
			FS: directory.fs, DataDirectory: directory.path, StoreName: storeDirectory, LogName: logDirectory, MemberName: memberDirectory,
			MarkerNames:      listLevelMarkers(feature.Newest),
			ReplicaDirectory: directory.fs.PathJoin(directory.getStatePath(storeDirectory), storage.QuarantineDirectory),
		},
		Cluster: quarantine.RemoteCluster{Client: i.client, Pool: i.pool, FindRoutes: i.member.FindRoutes, FindAddress: i.member.FindAddress},
		Node:    running, Settings: i.member, IsSystemKey: controller.IsSystemKey, Now: i.server.config.Hooks.Now, Logger: logger,
	}
}
