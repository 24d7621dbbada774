package blobtest

import (
	"context"
	"errors"
	"io"

	"github.com/telwick/telwick/internal/job/blob"
)

// Verb is the kind of a Request.
type Verb string

// The verbs.
const (
	VerbCreate  Verb = "create"
	VerbPut     Verb = "put"
	VerbStage   Verb = "stage"
	VerbPublish Verb = "publish"
	VerbDiscard Verb = "discard"
	VerbDelete  Verb = "delete"
	VerbGet     Verb = "get"
	VerbList    Verb = "list"
)

// Request is one call of a store. Name is that of the file, or the prefix of a listing.
type Request struct {
	Verb Verb
	Name string
}

// IsChange reports whether r changes what a listing shows.
func (r Request) IsChange() bool {
	return r.Verb == VerbPut || r.Verb == VerbPublish || r.Verb == VerbDelete
}

// HookedStore makes a directory behave like a bucket, which has no lock. Unlike a Server, it works on virtual time.
type HookedStore struct {
	blob.Store
	// Hook precedes each request, and may block. Its error replaces the request.
	Hook        func(context.Context, Request) error
	IsVersioned bool
}

func (s HookedStore) send(ctx context.Context, verb Verb, name string, request func() error) error {
	if err := s.Hook(ctx, Request{verb, name}); err != nil {
		return err
	}
	return request()
}

// KeepsDeletedFiles implements blob.Store.
func (s HookedStore) KeepsDeletedFiles() bool { return s.IsVersioned }

// Lock only creates the directory.
func (s HookedStore) Lock() (io.Closer, error) {
	lock, err := s.Store.Lock()
	if err == nil {
		return nil, lock.Close()
	} else if errors.Is(err, blob.ErrLocked) {
		return nil, nil
	}
	return nil, err
}

// Create implements blob.Store.
func (s HookedStore) Create(name string) (blob.Writer, error) {
	writer := hookedWriter{store: s, name: name}
	err := s.send(context.Background(), VerbCreate, name, func() (err error) {
		writer.Writer, err = s.Store.Create(name)
		return err
	})
	return writer, err
}

// Publish implements blob.Store.
func (s HookedStore) Publish(ctx context.Context, name, stagingID string) error {
	return s.send(ctx, VerbPublish, name, func() error { return s.Store.Publish(ctx, name, stagingID) })
}

// DiscardStaged implements blob.Store.
func (s HookedStore) DiscardStaged(ctx context.Context, isObsolete func(string) bool) error {
	return s.send(ctx, VerbDiscard, "", func() error { return s.Store.DiscardStaged(ctx, isObsolete) })
}

// DiscardStagedByName implements blob.Store.
func (s HookedStore) DiscardStagedByName(ctx context.Context, names []string) (bool, error) {
	if err := s.Hook(ctx, Request{Verb: VerbDiscard}); err != nil {
		return false, err
	}
	return s.Store.DiscardStagedByName(ctx, names)
}

// Open implements blob.Store.
func (s HookedStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	if err := s.Hook(ctx, Request{VerbGet, name}); err != nil {
		return nil, err
	}
	return s.Store.Open(ctx, name)
}

// List implements blob.Store.
func (s HookedStore) List(ctx context.Context) (map[string]int64, error) {
	return s.ListPrefix(ctx, "")
}

// ListPrefix implements blob.Store.
func (s HookedStore) ListPrefix(ctx context.Context, prefix string) (map[string]int64, error) {
	if err := s.Hook(ctx, Request{VerbList, prefix}); err != nil {
		return nil, err
	}
	return s.Store.ListPrefix(ctx, prefix)
}

// Delete implements blob.Store.
func (s HookedStore) Delete(ctx context.Context, name string) error {
	return s.send(ctx, VerbDelete, name, func() error { return s.Store.Delete(ctx, name) })
}

type hookedWriter struct {
	blob.Writer
	store HookedStore
	name  string
}

func (w hookedWriter) Commit(ctx context.Context) error {
	if err := w.store.Hook(ctx, Request{VerbPut, w.name}); err != nil {
		w.Abort()
		return err
	}
	return w.Writer.Commit(ctx)
}

func (w hookedWriter) Stage(ctx context.Context) (string, error) {
	if err := w.store.Hook(ctx, Request{VerbStage, w.name}); err != nil {
		w.Abort()
		return "", err
	}
	return w.Writer.Stage(ctx)
}
