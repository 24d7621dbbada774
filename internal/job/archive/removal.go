package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"regexp"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/job/blob"
)

// markerName is a file with a random ID, in an export that a prune is about to delete. Readers ignore it.
//
// A prune writes it, and then looks again for exports that need this one. A writer writes its first checkpoint,
// and then looks for it in each of its bases. So at least one of them sees the other.
//
// Another prune may keep the export, and remove that file. So a deletion first adds a marker that only a deletion
// removes, and then checks the ID. One of the two has then been present ever since its search.
const markerName = "telwick-pruning"

// anyMarkerName matches both kinds of marker.
var anyMarkerName = regexp.MustCompile(`^` + markerName + `(-[0-9A-Z]{26})?$`)

// checkUnmarked refuses to write to a marked store, or to start an export that depends on one.
func checkUnmarked(store blob.Store, listing map[string]int64) error {
	for name := range listing {
		if anyMarkerName.MatchString(name) {
			return newRefusal("`backup prune` is deleting %s, which has %s; if it was interrupted, run it again", store, name)
		}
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
	if err := blob.WriteFile(ctx, store, markerName, []byte(rand.Text())); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// ReadMarkID returns the argument of DeleteMarked. The last search for exports that need the one in store must follow it.
func ReadMarkID(ctx context.Context, store blob.Store) (string, error) {
	id, err := readDocument(ctx, store, markerName)
	if errors.Is(err, fs.ErrNotExist) {
		return "", newUnmarkedError(store)
	}
	return string(id), err
}

func newUnmarkedError(store blob.Store) error {
	return fmt.Errorf("another prune has kept or deleted %s", store)
}

// Unmark undoes Mark, unless the deletion has begun.
func Unmark(ctx context.Context, store blob.Store) error { return store.Delete(ctx, markerName) }

// DeleteMarked deletes the files of an export that has been marked since ReadMarkID returned markID, and no others. Wherever
// it is interrupted, a finished export is as restorable as before, or is a Summary.IsRemnant.
func DeleteMarked(ctx context.Context, store blob.Store, markID string) error {
	listing, err := beginDeletion(ctx, store, markID)
	if err != nil {
		return err
	}
	// Checkpoints beside a manifest go first: without it, they would be an unfinished export.
	for _, isDue := range []func(string) bool{
		isProgressFile,
		isRootDocument,
		func(name string) bool {
			return isOwnName(name) && !isProgressFile(name) && !isRootDocument(name) && !anyMarkerName.MatchString(name)
		},
		dependentName.MatchString,
	} {
		if err := deleteFiles(ctx, store, listing, isDue); err != nil {
			return err
		}
	}
	_ = store.DiscardStaged(ctx, isOwnName) // As in Session.deleteUncommittedFiles.
	return deleteFiles(ctx, store, listing, anyMarkerName.MatchString)
}

// beginDeletion returns the listing of store, which no writer accepts from then on. After an error, Unmark still undoes Mark.
func beginDeletion(ctx context.Context, store blob.Store, markID string) (_ map[string]int64, err error) {
	if err := interruption.GetError(ctx); err != nil {
		return nil, err
	}
	name := markerName + "-" + rand.Text()
	if err := blob.WriteFile(context.WithoutCancel(ctx), store, name, nil); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, store.Delete(context.WithoutCancel(ctx), name))
		}
	}()
	if id, err := ReadMarkID(ctx, store); err != nil || id != markID {
		return nil, cmp.Or(err, newUnmarkedError(store))
	}
	listing, err := store.List(ctx)
	if _, isListed := listing[name]; err == nil && !isListed {
		err = fmt.Errorf("the listing of %s lacks %s, so it is incomplete, or another prune is running", store, name)
	}
	return listing, cmp.Or(err, interruption.GetError(ctx))
}
