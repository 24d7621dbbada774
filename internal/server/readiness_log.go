package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	readinessCheckInterval = 3 * time.Second
	// readinessLogInterval is how often an unchanged reason is repeated.
	readinessLogInterval = time.Minute
)

// logReadiness logs why the node is not ready, and when that has ended, until ctx ends.
func logReadiness(ctx context.Context, logger *slog.Logger, checkReadiness func() error) {
	var loggedReason string
	var logTime time.Time
	for wakeup.Sleep(ctx, readinessCheckInterval) == nil {
		switch err := checkReadiness(); {
		case err == nil && loggedReason != "":
			loggedReason = ""
			logger.Info("the node is ready")
		case err != nil && (err.Error() != loggedReason || time.Since(logTime) >= readinessLogInterval):
			loggedReason, logTime = err.Error(), time.Now()
			logger.Warn("the node is not ready", "reason", loggedReason)
		}
	}
}
