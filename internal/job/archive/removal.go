package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/job/blob"
)

// markerName is an empty file in an export that a prune is about to delete. Readers ignore it.
//
// A prune writes it, and then looks again for exports that need this one. A writer writes its first checkpoint,
// and then looks for it in each of its bases. So at least one of them sees the other.
const markerName = "telwick-pruning"

// checkUnmarked refuses to write to a marked store, or to start an export that depends on one.
func checkUnmarked(store blob.Store, listing map[string]int64) error {
	if _, isMarked := listing[markerName]; isMarked {
		return newRefusal("`backup prune` is deleting %s; if it was interrupted, run it again", store)
	}
	return nil
}

// checkChainUnmarked refuses e if a prune is deleting it or one of its bases.
func (e *Export) checkChainUnmarked(ctx context.Context) error {
	for _, link := range e.ListChain() {
		listing, err := link.Store.ListPrefix(ctx, markerName)
		if err := cmp.Or(err, checkUnmarked(link.Store, listing)); err != nil {
			return err
		}
	}
	return nil
}

// Mark announces the deletion of the export in store.
func Mark(ctx context.Context, store blob.Store) error {
	if err := blob.WriteFile(ctx, store, markerName, nil); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Unmark undoes Mark.
func Unmark(ctx context.Context, store blob.Store) error { return store.Delete(ctx, markerName) }

// DeleteMarked deletes the files of a marked export, and no others. Wherever it is interrupted, the export is as
// restorable as before, or is a Summary.IsRemnant.
func DeleteMarked(ctx context.Context, store blob.Store) error {
	listing, err := store.List(ctx)
	if err := cmp.Or(err, interruption.GetError(ctx)); err != nil {
		return err
	}
	if _, isMarked := listing[markerName]; !isMarked {
		return fmt.Errorf("the listing of %s lacks %s, so it is incomplete, or another prune is running", store, markerName)
	}
	// Checkpoints beside a manifest go first: without it, they would be an unfinished export.
	for _, isDue := range []func(string) bool{
		isProgressFile,
		isRootDocument,
		func(name string) bool { return isOwnName(name) && !isHeaderName(name) && name != markerName },
		dependentName.MatchString,
	} {
		if err := deleteFiles(ctx, store, listing, isDue); err != nil {
			return err
		}
	}
	_ = store.DiscardStaged(ctx, isOwnName) // As in Session.deleteUncommittedFiles.
	return Unmark(ctx, store)
}
