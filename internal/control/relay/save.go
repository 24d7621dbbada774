package relay

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// The whole directory is saved at once, so the time between saves grows with its size, and the
	// rate of writing does not.
	minSaveSpacing          = time.Second
	saveSpacingPerPartition = 5 * time.Millisecond
)

// load tolerates a missing or damaged copy, which other nodes replace.
func (r *Relay) load() error {
	if r.identity.GetClusterID() == "" {
		return nil
	}
	// A crash can separate a change of the cluster ID from the next save.
	update, clusterIDs := &pb.DirectoryUpdate{}, []string{r.identity.GetClusterID(), r.identity.GetState().Timeline.GetFormerClusterId()}
	err := r.identity.ReadFile(identity.DirectoryFileName, update)
	switch {
	case errors.Is(err, identity.ErrCorruptFile):
		r.logger.Warn("ignoring the saved directory", "error", err)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && update.ClusterId != "" && slices.Contains(clusterIDs, update.ClusterId):
		update.ClusterId = clusterIDs[0]
		directory.ShareMembers(update.Routes)
		r.merge(update)
	}
	return nil
}

// Save makes the directory durable now.
func (r *Relay) Save() error {
	_, err := r.writeFile()
	return err
}

func (r *Relay) writeFile() (routeCount int, err error) {
	r.saveLock.Lock()
	defer r.saveLock.Unlock()
	update := r.Table.Export()
	return len(update.Routes), r.identity.WriteFile(identity.DirectoryFileName, update)
}

// runSaves saves the directory after it changes, and before it returns. A failure costs only a
// longer catch-up after a restart.
func (r *Relay) runSaves(ctx context.Context) {
	savedVersion, routeCount := r.Table.GetVersion(), len(r.Table.Export().Routes)
	for ctx.Err() == nil {
		select {
		case <-r.saveSignal:
		case <-ctx.Done():
		}
		spacing := max(minSaveSpacing, time.Duration(routeCount)*saveSpacingPerPartition)
		_ = wakeup.Sleep(ctx, spacing/2+rand.N(spacing)) // The last save follows a cancellation.
		if version := r.Table.GetVersion(); version != savedVersion {
			count, err := r.writeFile()
			if err != nil {
				r.logger.Warn("cannot save the directory", "error", err)
			}
			savedVersion, routeCount = version, count
		}
	}
}
