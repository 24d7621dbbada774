package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
)

// A catch-up is written like an export of its own, with a prefix before each name. The prefix identifies
// the files that it follows, so a run that has had to read an interval again starts a new catch-up.
var catchUpPrefix = regexp.MustCompile(`^catchup-[0-9a-f]{16}-`)

func trimCatchUpPrefix(name string) string { return name[len(catchUpPrefix.FindString(name)):] }

// CatchUpFunc returns the Manifest.CatchUpFiles for files, which cover the order.
type CatchUpFunc func(ctx context.Context, header Header, files []File) ([]File, error)

// RunCatchUp starts or resumes the catch-up after files, which cover the order, and returns its files that
// have records. Unless an earlier process has done so, write must finish the run that it gets.
func RunCatchUp(ctx context.Context, store blob.Store, header Header, files []File, write func(*Run) error) (catchUpFiles []File, err error) {
	identity, _ := json.Marshal(files) // No field can fail.
	prefixed := prefixedStore{store, fmt.Sprintf("catchup-%016x-", xxh3.Hash(identity))}
	header.Base, header.SegmentCount, header.Watermarks = BaseLink{}, 0, nil
	run := newRun(prefixed, header)
	run.isCatchUp = true
	err = run.start(ctx, func(Header) error { return nil })
	if err == nil {
		defer run.Close()
		err = write(run)
	}
	if err != nil && !errors.As(err, new(finishedError)) {
		return nil, err
	}
	finished, err := readManifest(ctx, prefixed)
	if err != nil {
		return nil, err
	}
	for _, file := range finished.Files {
		if file.RecordCount > 0 {
			file.Name = prefixed.prefix + file.Name
			catchUpFiles = append(catchUpFiles, file)
		}
	}
	return catchUpFiles, nil
}

// prefixedStore shows a Run the files whose names start with prefix, without it.
type prefixedStore struct {
	store  blob.Store
	prefix string
}

func (s prefixedStore) String() string { return s.store.String() }

// Lock takes no lock, because the export's own run may hold it.
func (prefixedStore) Lock() (io.Closer, error) { return nil, nil }

func (s prefixedStore) Create(name string) (blob.Writer, error) {
	return s.store.Create(s.prefix + name)
}

func (s prefixedStore) Publish(ctx context.Context, name, stagingID string) error {
	return s.store.Publish(ctx, s.prefix+name, stagingID)
}

func (s prefixedStore) Delete(ctx context.Context, name string) error {
	return s.store.Delete(ctx, s.prefix+name)
}

// Open falls back on the export's manifest, which is written before that of the catch-up is deleted.
func (s prefixedStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	file, err := s.store.Open(ctx, s.prefix+name)
	if name == ManifestName && errors.Is(err, fs.ErrNotExist) {
		return s.store.Open(ctx, name)
	}
	return file, err
}

func (s prefixedStore) List(ctx context.Context) (map[string]int64, error) {
	return s.ListPrefix(ctx, "")
}

func (s prefixedStore) ListPrefix(ctx context.Context, prefix string) (map[string]int64, error) {
	listing, err := s.store.ListPrefix(ctx, s.prefix+prefix)
	trimmed := make(map[string]int64, len(listing))
	for name, size := range listing {
		trimmed[strings.TrimPrefix(name, s.prefix)] = size
	}
	return trimmed, err
}

func (s prefixedStore) DiscardStaged(ctx context.Context, isObsolete func(name string) bool) error {
	return s.store.DiscardStaged(ctx, func(name string) bool {
		name, hasPrefix := strings.CutPrefix(name, s.prefix)
		return hasPrefix && isObsolete(name)
	})
}

func (s prefixedStore) DiscardStagedByName(ctx context.Context, names []string) (bool, error) {
	prefixed := make([]string, len(names))
	for i, name := range names {
		prefixed[i] = s.prefix + name
	}
	return s.store.DiscardStagedByName(ctx, prefixed)
}
