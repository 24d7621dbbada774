package jobmodel

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// guards has, for each guard, a function that prepares the clusters and returns a command which that guard must stop.
var guards = map[string]func(*guardFixture) guardedCommand{
	"copy in the reverse direction": func(f *guardFixture) guardedCommand {
		forward := f.newSegmentOptions(f.random.drawNumber(2))
		f.followAndStop(&forward)
		f.source.writeKeys("new", f.keys...)
		return f.newReversedCopy("is copying the destination to the source")
	},
	"copy back to an old cluster that accepts writes": func(f *guardFixture) guardedCommand {
		f.source.ApplySetting("read-only", "on")
		f.runCopy(copyjob.CopyOptions{Follow: true})
		f.source.ApplySetting("read-only", "off")
		f.source.writeKeys("new", f.drawOuterKey())
		return f.newReversedCopy("old cluster of a cut-over")
	},
	"copy after the source has lost a write": func(f *guardFixture) guardedCommand {
		f.loseSourceWrite(func() { f.runCopy(copyjob.CopyOptions{}) })
		return f.newCopy(copyjob.CopyOptions{Delete: true}, exitRefused, "recovered or restored since the last copy")
	},
	"copy that resumes after the source has lost a write": func(f *guardFixture) guardedCommand {
		options := copyjob.CopyOptions{Delete: true}
		f.loseSourceWrite(func() { f.followAndStop(&options) })
		return f.newCopy(options, exitIncomplete, "The source may lack records")
	},
	"copy that resumes an old checkpoint after the source has lost a write": func(f *guardFixture) guardedCommand {
		options := copyjob.CopyOptions{Delete: true}
		f.followAndStop(&options)
		oldCheckpoint, err := os.ReadFile(options.CheckpointPath)
		require.NoError(f, err)
		f.loseSourceWrite(func() { f.followAndStop(&options) })
		require.NoError(f, os.WriteFile(options.CheckpointPath, oldCheckpoint, 0o600))
		return f.newCopy(options, exitIncomplete, "The source may lack records")
	},
	"copy that takes over after the source has lost a write": func(f *guardFixture) guardedCommand {
		options := copyjob.CopyOptions{Delete: true, JobID: "job"}
		f.loseSourceWrite(func() { f.followAndStop(&options) })
		options.CheckpointPath = ""
		return f.newCopy(options, exitRefused, "recovered or restored since the last copy")
	},
	"copy that resumes after the source has lost a hold": func(f *guardFixture) guardedCommand {
		options := copyjob.CopyOptions{Delete: true}
		f.source.takeSnapshots()
		f.source.addKeyHolds(holdCase, f.drawOuterKey())
		f.followAndStop(&options)
		f.source.restoreSnapshots()
		return f.newCopy(options, exitIncomplete, "The source may lack records")
	},
	"copy after a write of another client": func(f *guardFixture) guardedCommand {
		f.runCopy(copyjob.CopyOptions{})
		f.destination.writeKeys("foreign", f.drawOuterKey())
		return f.newCopy(copyjob.CopyOptions{Delete: true}, exitRefused, "others have written")
	},
	"copy to a cluster with a record": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("foreign", f.drawOuterKey())
		return f.newCopy(copyjob.CopyOptions{}, exitRefused, "has records that no finished copy")
	},
	"copy to a cluster with a record in another segment": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("foreign", f.lastKey)
		return f.newCopy(f.newSegmentOptions(0), exitRefused, "has records that no finished copy")
	},
	"copy to a locked cluster": func(f *guardFixture) guardedCommand {
		f.followAndStop(new(f.newSegmentOptions(f.random.drawNumber(2))))
		return f.newCopy(copyjob.CopyOptions{Overwrite: true}, exitRefused, "is locked by the job")
	},
	"copy to a read-only cluster": func(f *guardFixture) guardedCommand {
		f.destination.ApplySetting("read-only", "on")
		return f.newCopy(copyjob.CopyOptions{Overwrite: true}, exitRefused, "read-only")
	},
	"copy over its limit on deletions": func(f *guardFixture) guardedCommand {
		f.runCopy(copyjob.CopyOptions{})
		f.source.writeKeys("", f.firstKey, f.lastKey)
		options := f.newSegmentOptions(f.random.drawNumber(2))
		options.MaxDeletes = new(int64(1))
		return f.newCopy(options, exitRefused, "--max-deletes")
	},
	"copy of an empty source": func(f *guardFixture) guardedCommand {
		f.runCopy(copyjob.CopyOptions{})
		f.source.writeKeys("", f.keys...)
		return f.newCopy(copyjob.CopyOptions{Delete: true}, exitRefused, "--max-deletes")
	},
	"copy over a hold of the destination": func(f *guardFixture) guardedCommand {
		f.runCopy(copyjob.CopyOptions{})
		f.source.addKeyHolds("carried", f.firstKey)
		f.runCopy(copyjob.CopyOptions{})
		f.destination.addKeyHolds(holdCase, f.lastKey)
		f.source.writeKeys(drawElement(f.random, "", "new"), f.lastKey)
		command := f.newCopy(copyjob.CopyOptions{Delete: true, Overwrite: true, JobID: "job"}, exitNegative, "legal hold")
		command.mayLock = true
		return command
	},
	"copy whose other segment has lost its holds": func(f *guardFixture) guardedCommand {
		f.runCopy(copyjob.CopyOptions{})
		f.source.addKeyHolds(holdCase, f.firstKey)
		f.runCopy(f.newSegmentOptions(0))
		f.destination.removeHolds(holdCase)
		options := f.newSegmentOptions(1)
		options.Overwrite = true
		command := f.newCopy(options, exitIncomplete, "0/2")
		command.mayLock = true
		return command
	},
	"import into a cluster with a record": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("foreign", f.drawOuterKey())
		options := importjob.ImportOptions{JobID: "job", Process: newJobProcess(f.random.drawNumber(2), 2)}
		return f.newImport(f.source.writeExport(), options, exitRefused, "already has selected keys")
	},
	"import of a stale state": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("new", f.keys...)
		mode := drawElement(f.random, importjob.ImportOverwrite, importjob.ImportDelete)
		return f.newImport(f.openStaleState(), importjob.ImportOptions{Mode: mode}, exitRefused, "--allow-stale")
	},
	"import over its limit on deletions": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("extra", f.firstKey+"extra", f.lastKey+"extra")
		options := importjob.ImportOptions{Mode: importjob.ImportDelete, MaxDeletes: new(int64(1)), JobID: "job", Process: newJobProcess(f.random.drawNumber(2), 2)}
		return f.newImport(f.source.writeExport(), options, exitRefused, "--max-deletes")
	},
	"import of a finished job": func(f *guardFixture) guardedCommand {
		command := f.newImport(f.source.writeExport(), importjob.ImportOptions{Mode: importjob.ImportOverwrite, JobID: "job"}, exitRefused, "has finished")
		require.NoError(f, command.run(f.Context(), nil, f.destination.Store))
		f.destination.writeKeys("new", f.keys...)
		return command
	},
	"import over a hold": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("old", f.keys...)
		key := f.drawOuterKey()
		f.destination.writeKeys("evidence", key)
		f.destination.addKeyHolds(holdCase, key)
		mode := drawElement(f.random, importjob.ImportOverwrite, importjob.ImportDelete)
		return f.newImport(f.source.writeExport(), importjob.ImportOptions{Mode: mode}, exitNegative, "legal hold")
	},
	"audit of a hold that is not enforced": func(f *guardFixture) guardedCommand {
		f.source.addKeyHolds("other", f.lastKey)
		return f.newAudit(auditjob.AuditOptions{}, f.firstKey)
	},
	"audit of a missing key": func(f *guardFixture) guardedCommand {
		f.source.writeKeys("", f.drawOuterKey())
		return f.newAudit(auditjob.AuditOptions{}, f.keys...)
	},
	"audit of a changed value": func(f *guardFixture) guardedCommand {
		options := auditjob.AuditOptions{Baseline: f.source.writeExport(), CheckValues: true}
		f.source.writeKeys("new", f.drawOuterKey())
		return f.newAudit(options, f.keys...)
	},
	"export of an empty cluster": func(f *guardFixture) guardedCommand {
		f.source.writeKeys("", f.keys...)
		return f.newExport(nil, exitIncomplete, exportjob.ErrEmptyExport.Error())
	},
	"export on the base of another cluster": func(f *guardFixture) guardedCommand {
		f.destination.writeKeys("foreign", f.keys...)
		return f.newExport(f.destination.writeExport(), exitRefused, "start a new chain")
	},
	"export with holds": func(f *guardFixture) guardedCommand {
		f.source.addKeyHolds(holdCase, f.firstKey, f.lastKey)
		return f.newExport(nil, exitSuccess, "")
	},
	"export on a base whose writes the cluster has lost": func(f *guardFixture) guardedCommand {
		var base *archive.Export
		f.loseSourceWrite(func() { base = f.source.writeExport() })
		return f.newExport(base, exitSuccess, "")
	},
}

// loseSourceWrite calls use while the source has a write, which a restore then undoes.
func (f *guardFixture) loseSourceWrite(use func()) {
	f.source.takeSnapshots()
	f.source.writeKeys("lost", f.drawOuterKey())
	use()
	f.source.restoreSnapshots()
}

func (f *guardFixture) newCheckpointPath() string { return filepath.Join(f.TempDir(), "checkpoint") }

func (f *guardFixture) newSegmentOptions(index int) copyjob.CopyOptions {
	return copyjob.CopyOptions{JobID: "job", Delete: true, Process: newJobProcess(index, 2)}
}

// newCopy starts each run from the present content of the checkpoint of options, or without one.
func (f *guardFixture) newCopy(options copyjob.CopyOptions, expectedCode int, expectedMessage string) guardedCommand {
	checkpoint, _ := os.ReadFile(options.CheckpointPath)
	options.MaxCheckpointAge, options.Workers = maxCheckpointAge, 1
	return guardedCommand{expectedCode: expectedCode, expectedMessage: expectedMessage, run: func(ctx context.Context, source, destination *kvclient.Client) error {
		options.CheckpointPath = f.newCheckpointPath()
		if checkpoint != nil {
			require.NoError(f, os.WriteFile(options.CheckpointPath, checkpoint, 0o600))
		}
		_, err := copyjob.Copy(ctx, source, destination, options)
		return err
	}}
}

func (f *guardFixture) newReversedCopy(expectedMessage string) guardedCommand {
	command := f.newCopy(copyjob.CopyOptions{Delete: true, Overwrite: true}, exitRefused, expectedMessage)
	run := command.run
	command.run = func(ctx context.Context, source, destination *kvclient.Client) error {
		return run(ctx, destination, source)
	}
	return command
}

func (f *guardFixture) runCopy(options copyjob.CopyOptions) {
	require.NoError(f, f.newCopy(options, exitSuccess, "").run(f.Context(), f.source.Store, f.destination.Store))
}

// followAndStop sets Follow and a checkpoint in options, and interrupts that copy once it is current.
func (f *guardFixture) followAndStop(options *copyjob.CopyOptions) {
	options.Follow, options.MaxCheckpointAge = true, maxCheckpointAge
	if options.CheckpointPath == "" {
		options.CheckpointPath = f.newCheckpointPath()
	}
	ctx := f.source.NewTimeoutContext(10 * time.Second)
	_, err := copyjob.Copy(ctx, f.source.Store, f.destination.Store, *options)
	require.Error(f, ctx.Err(), "the copy has exited early: %v", err)
}

func (f *guardFixture) newImport(export *archive.Export, options importjob.ImportOptions, expectedCode int, expectedMessage string) guardedCommand {
	options.MaxCheckpointAge, options.Workers = maxCheckpointAge, 1
	return guardedCommand{expectedCode: expectedCode, expectedMessage: expectedMessage, run: func(ctx context.Context, _, destination *kvclient.Client) error {
		options.CheckpointPath = f.newCheckpointPath()
		return runImport(ctx, destination, export, options)
	}}
}

// runImport also returns an error for a result with which the command exits 1.
func runImport(ctx context.Context, destination *kvclient.Client, export *archive.Export, options importjob.ImportOptions) error {
	result, err := importjob.ImportExport(ctx, destination, export, options)
	switch {
	case err != nil:
		return err
	case result.Held != nil:
		return result.Held
	case result.ConflictCount > 0 || result.IsEmpty():
		return fmt.Errorf("%w: %+v", errNegativeResult, result)
	}
	return nil
}

// openStaleState returns the state of a continuous backup at a time when it was not running.
func (f *guardFixture) openStaleState() *archive.Export {
	directory := f.TempDir()
	options := f.source.newExportOptions(directory, f.source.writeExport())
	follow := func() {
		ctx := f.source.NewTimeoutContext(12 * time.Second)
		err := exportjob.FollowExport(ctx, f.source.Store, f.source.openOutput(directory), options)
		require.Error(f, ctx.Err(), "the backup has exited early: %v", err)
	}
	follow()
	time.Sleep(time.Minute)
	requestedTime := time.Now()
	time.Sleep(time.Second)
	follow()
	state, err := f.source.openExport(f.Context(), directory).At(f.Context(), requestedTime)
	require.NoError(f, err)
	return state
}

// newAudit expects a finding in the source.
func (f *guardFixture) newAudit(options auditjob.AuditOptions, heldKeys ...string) guardedCommand {
	options.Process = newJobProcess(0, 1)
	return guardedCommand{expectedCode: exitNegative, expectedMessage: "1 findings", run: func(ctx context.Context, source, _ *kvclient.Client) error {
		report, err := auditjob.Audit(ctx, source, strings.NewReader("key\n"+strings.Join(heldKeys, "\n")), io.Discard, options)
		if err == nil && report.CountFindings() > 0 {
			return fmt.Errorf("%w: %d findings", errNegativeResult, report.CountFindings())
		}
		return err
	}}
}

// newExport requires that an export of the source is complete only after exit code 0, and that it then has all records and holds.
func (f *guardFixture) newExport(base *archive.Export, expectedCode int, expectedMessage string) guardedCommand {
	expected := f.source.readState()
	return guardedCommand{expectedCode: expectedCode, expectedMessage: expectedMessage, run: func(ctx context.Context, source, _ *kvclient.Client) error {
		directory := f.TempDir()
		if _, err := exportjob.Export(ctx, source, f.source.openOutput(directory), f.source.newExportOptions(directory, base)); err != nil {
			_, openErr := archive.OpenComplete(ctx, directory, clientTimeout)
			require.Error(f, openErr, "the export is complete after the error %v", err)
			return err
		}
		export, values, holds := f.source.openExport(ctx, directory), map[string]string{}, map[string]bool{}
		cursor := export.NewCursor(position.All())
		defer cursor.Close()
		for row, err := cursor.Next(ctx); row != nil || err != nil; row, err = cursor.Next(ctx) {
			require.NoError(f, err)
			values[string(row.Key)] = string(row.Value)
		}
		for h, err := range export.ListHolds(ctx, position.All()) {
			require.NoError(f, err)
			holds[describeHold(h)] = true
		}
		require.Equal(f, expected.Values, values)
		require.Equal(f, expected.Holds, holds)
		return nil
	}}
}
