package node

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// newRaftLogger sends Raft's messages to logger at the debug level. Raft's panics still panic.
func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}
