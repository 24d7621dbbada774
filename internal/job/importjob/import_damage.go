package importjob

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/verifyjob"
	"github.com/telwick/telwick/position"
)

// omitDamagedFiles checks the files that the run needs. With AllowPartial it removes the damaged
// ones from r.export, and otherwise it refuses them.
func (r *restorer) omitDamagedFiles(ctx context.Context) (err error) {
	needed, catchUpFileCount := position.NewSet(r.checkpoint.Scan.Unread...), len(r.export.CatchUpFiles)
	if r.options.AllowPartial || r.mustCountDeletions() {
		needed.Add(r.getReadInterval())
	}
	r.export, err = omitCorruptFiles(ctx, r.export, needed, r.options)
	if err != nil {
		return err
	}
	skippedRounds := r.export.ListSkippedRounds()
	for _, skipped := range skippedRounds {
		job.PrintNotice(r.options.Progress, "warning: a round is skipped, so a key that it changed may be absent or have an earlier value: %v", skipped.Cause)
	}
	if r.options.Mode == ImportDelete && len(skippedRounds) > 0 {
		return job.NewInputError("a round is damaged, so --delete cannot tell which keys the backup lacks: pass --overwrite, or an --at before that round")
	}
	// Without a manifest, neither the export's prefix nor its catch-up is known.
	if r.options.Mode == ImportDelete && (!r.export.IsFinished() || r.export.HasLostBase() || len(r.export.CatchUpFiles) < catchUpFileCount) {
		return job.NewInputError("the manifest, a base or a file of the catch-up is missing or damaged, " +
			"so --delete cannot tell which keys the export lacks: pass --overwrite")
	}
	if !r.export.IsFinished() && !r.export.IsContinuous() {
		job.PrintNotice(r.options.Progress, "%s is unfinished, so any interval may lack records that were written or moved after it was read", r.export.Store)
	}
	return nil
}

func newPartialExportError(cause error) error {
	return fmt.Errorf("%w; --allow-partial imports the intact files", cause)
}

// omitCorruptFiles checks the files that overlap needed, and returns export without the damaged ones. A damaged file of
// the catch-up does not hide the intact records below it.
func omitCorruptFiles(ctx context.Context, export *archive.Export, needed *position.Set, options ImportOptions) (*archive.Export, error) {
	files := export.ListNeededFiles(needed)
	corruption, err := verifyjob.CheckChecksums(ctx, options.getWorkerCount(), files, options.Progress)
	if err != nil {
		return nil, err
	}
	var damaged []archive.ChainFile
	isDamagedCatchUp := map[string]bool{}
	for index, err := range corruption {
		switch {
		case err == nil:
			continue
		case !options.AllowPartial:
			return nil, newPartialExportError(err)
		case !files[index].IsCatchUp():
			damaged = append(damaged, files[index])
		default:
			isDamagedCatchUp[files[index].Name] = true
		}
		job.PrintNotice(options.Progress, "%v", err)
	}
	subset := export.OmitFiles(damaged)
	subset.CatchUpFiles = slices.DeleteFunc(slices.Clone(export.CatchUpFiles), func(file archive.File) bool { return isDamagedCatchUp[file.Name] })
	return subset, nil
}
