package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

// A catch-up is written like an export of its own, with a prefix before each name. The prefix identifies
// the files that it follows, so a session that has had to read an interval again starts a new catch-up.
var catchUpPrefix = regexp.MustCompile(`^catchup-[0-9a-f]{16}-`)

func trimCatchUpPrefix(name string) string { return name[len(catchUpPrefix.FindString(name)):] }

// computeCatchUpID identifies the catch-up after files, which cover the order.
func computeCatchUpID(files []File) string {
	digest := xxh3.New()
	_ = json.NewEncoder(digest).Encode(files) // No field can fail, and neither can a hash.
	return fmt.Sprintf("%016x", digest.Sum64())
}

func newCatchUpStore(store blob.Store, catchUpID string) prefixedStore {
	return prefixedStore{store, "catchup-" + catchUpID + "-"}
}

// CatchUp is the catch-up of a whole export, or of one segment.
type CatchUp struct {
	Segment segment.Segment
	// Marks are those of the pass over Segment.
	Marks watermark.Marks
	// Pass reads the files of that pass.
	Pass *Export

	passWatermarks *watermark.Set
	store          prefixedStore
	header         Header
}

func newCatchUp(store prefixedStore, part segment.Segment, pass *Manifest) *CatchUp {
	header := pass.Header
	header.Base, header.Watermarks = BaseLink{}, nil
	if slices.ContainsFunc(pass.Files, func(file File) bool { return file.EncryptedSize > 0 }) {
		header.Format = FormatNative // The writer cannot read which keys the pass has, and only a change file may repeat one.
	}
	return &CatchUp{
		Segment: part, Marks: ListMarks(pass.Files), Pass: &Export{Manifest: *pass, Store: store.store},
		passWatermarks: pass.Watermarks, store: store, header: header,
	}
}

// NewCatchUp requires that the committed files of s cover the order.
func (s *Session) NewCatchUp() *CatchUp {
	return newCatchUp(newCatchUpStore(s.store, computeCatchUpID(s.Files)), segment.Segment{}, s.BuildManifest())
}

// ReadWatermarks returns what the earlier sessions of the catch-up have seen of the partitions, or else what the pass has.
func (c *CatchUp) ReadWatermarks(ctx context.Context) (*watermark.Set, error) {
	store := newPartSession(c.store, c.header, c.Segment).store
	log, listing, err := readLog(ctx, store)
	if err != nil {
		return nil, err
	}
	header := cmp.Or(log.header, &c.header)
	if _, isFinished := listing[ManifestName]; isFinished {
		manifests, err := readDocuments[Manifest](ctx, store, []string{ManifestName}, formatVersion)
		if err != nil {
			return nil, err
		}
		header = &manifests[0].Header
	}
	return cmp.Or(header.Watermarks, c.passWatermarks), nil
}

// GetFormat returns the format of the files of the catch-up.
func (c *CatchUp) GetFormat() Format { return c.header.Format }

// StartSession takes over the catch-up, or returns ErrPartFinished. The caller must Close the session.
func (c *CatchUp) StartSession(ctx context.Context) (*Session, error) {
	session := newPartSession(c.store, c.header, c.Segment)
	session.isCatchUp = true
	return session, session.startPart(ctx, c.store, acceptHeader)
}

// acceptHeader resumes any catch-up, because its prefix already identifies it.
func acceptHeader(Header) error { return nil }

// Skip finishes the catch-up without a file, unless it is finished.
func (c *CatchUp) Skip(ctx context.Context) error {
	session := newPartSession(c.store, c.header, c.Segment)
	if err := session.reopenIfDamaged(ctx, c.store, acceptHeader); err != nil {
		return err
	}
	err := createExclusively(ctx, session.store, ManifestName, newManifest(session.Header, nil, time.Now().UTC()).encode())
	if errors.Is(err, ErrFenced) {
		return nil
	}
	return err
}

// ListFiles returns the Manifest.CatchUpFiles of a whole export, whose catch-up must be finished.
func (c *CatchUp) ListFiles(ctx context.Context) ([]File, error) {
	parts, err := readParts(ctx, c.store, c.store.prefix, []string{ManifestName})
	return c.store.listCatchUpFiles(parts), err
}

// listCatchUpFiles returns the files of parts that have records, with their whole names.
func (s prefixedStore) listCatchUpFiles(parts []*Manifest) (files []File) {
	for _, part := range parts {
		for _, file := range part.Files {
			if file.RecordCount > 0 {
				file.Name = s.prefix + file.Name
				files = append(files, file)
			}
		}
	}
	return files
}

// prefixedStore shows a Session the files whose names start with prefix, without it.
type prefixedStore struct {
	store  blob.Store
	prefix string
}

func (s prefixedStore) String() string { return s.store.String() }

func (s prefixedStore) KeepsDeletedFiles() bool { return s.store.KeepsDeletedFiles() }

// Lock takes no lock, because the export's own session may hold it.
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
