// Package salvage writes the readable records and legal holds of a node's state as a partial export.
package salvage

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/internal/storage"
)

// clusterID keeps `export` from resuming the result into a finished backup of some cluster.
const clusterID = "salvaged"

// Options configures Run. Its directories are absolute, and no server may have them open.
type Options struct {
	StoreDirectory, LogDirectory string
	// LostWritesPath, unless empty, is the file that an erasure has left in place of those directories.
	LostWritesPath string
	// IsSystemKey recognizes the keys of the system partition.
	IsSystemKey func(key []byte) bool
	// OnProblem is called for each part that is unreadable or uncertain.
	OnProblem func(error)
}

// Result describes the export.
type Result struct {
	RecordCount  int64
	HoldCount    int64
	ProblemCount int
}

// Run writes an unfinished export to output. It applies the log to a copy of the store in the
// directory for temporary files, and changes neither original.
func Run(ctx context.Context, output blob.Store, options Options) (result Result, err error) {
	header := archive.Header{Format: archive.FormatNative, ClusterID: clusterID, StartTime: time.Now().UTC()}
	session, err := archive.StartSession(ctx, output, header, func(archive.Header) error {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%s already holds an export: choose a new --output", output)
	})
	if err != nil {
		return result, err
	}
	defer session.Close()
	workDirectory, err := os.MkdirTemp("", "telwick-salvage-")
	if err != nil {
		return result, err
	}
	defer os.RemoveAll(workDirectory)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reportProblem := func(problem error) {
		// Such an error says nothing about the data, and another attempt can read it.
		if !offline.IsDamage(problem) {
			cancel(problem)
			return
		}
		result.ProblemCount++
		options.OnProblem(problem)
	}
	err = writeState(ctx, output, session, options.LostWritesPath, offline.Options{LogDirectory: options.LogDirectory, SalvageOptions: storage.SalvageOptions{
		FS: vfs.Default, Link: os.Symlink, SourceDirectory: options.StoreDirectory, WorkDirectory: workDirectory,
		IsSystemKey: options.IsSystemKey, OnProblem: reportProblem,
	}})
	if err != nil {
		return result, cmp.Or(context.Cause(ctx), err)
	}
	result.RecordCount, result.HoldCount = archive.CountRecords(session.Files), session.Header.CountHolds()
	return result, cmp.Or(context.Cause(ctx), session.Release(ctx, nil))
}

func writeState(ctx context.Context, output blob.Store, session *archive.Session, lostWritesPath string, options offline.Options) (err error) {
	var records *offline.Copy
	if lostWritesPath != "" {
		records, err = offline.OpenLostWrites(lostWritesPath, options.SalvageOptions)
	} else {
		records, err = offline.Open(ctx, options)
	}
	if err != nil {
		return err
	}
	defer records.Engine.Close()
	if lostWritesPath == "" {
		if err := writeHolds(ctx, output, session, records, options.OnProblem); err != nil {
			return err
		}
	}
	uncertain, err := writeIntervals(ctx, session, records.Engine, &records.Owned, options.OnProblem)
	if err != nil || uncertain.IsEmpty() {
		return err
	}
	merged, err := offline.OpenMerged(ctx, options)
	if err != nil {
		return err
	}
	defer merged.Engine.Close()
	_, err = writeIntervals(ctx, session, merged.Engine, uncertain, options.OnProblem)
	return err
}
