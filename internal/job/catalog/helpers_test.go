package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	testTimeout = 30 * time.Second
	testKeep    = 30 * 24 * time.Hour
)

// testRoot writes exports under a root. Each has one key, which is the name that it was written under.
type testRoot struct {
	t        testing.TB
	location string
	// cutoff divides the expired exports from the others.
	cutoff time.Time
	// fileCount is that of each export, or 0 for 2.
	fileCount uint64
}

func newTestRoot(t *testing.T) *testRoot { return &testRoot{t: t, location: t.TempDir()} }

// expireAll makes the exports that exist so far older than testKeep.
func (r *testRoot) expireAll() {
	time.Sleep(time.Millisecond)
	r.cutoff = time.Now()
}

func (r *testRoot) getLocation(name string) string {
	location, err := blob.Resolve(r.location, "./"+name)
	require.NoError(r.t, err)
	return location
}

func (r *testRoot) getName(entry *Entry) string {
	name, err := blob.FindRelative(r.location, entry.directory.Location)
	require.NoError(r.t, err)
	return name
}

func (r *testRoot) openStore(name string) blob.Store {
	store, err := blob.Open(r.t.Context(), r.getLocation(name), testTimeout)
	require.NoError(r.t, err)
	return store
}

func (r *testRoot) openExport(name string) *archive.Export {
	export, err := archive.OpenComplete(r.t.Context(), r.getLocation(name), testTimeout)
	require.NoError(r.t, err)
	return export
}

// startExport commits the files of an export. baseName is empty for a full one.
func (r *testRoot) startExport(name, baseName string, header archive.Header) *archive.Session {
	ctx := r.t.Context()
	header.Format, header.ClusterID, header.StartTime = archive.FormatNative, "cluster"+header.ClusterID, time.Now().UTC()
	var err error
	if baseName != "" {
		header.Base, err = r.openExport(baseName).NewLink(r.getLocation(name))
		require.NoError(r.t, err)
	}
	session, err := archive.StartSession(ctx, r.openStore(name), header, nil)
	require.NoError(r.t, err)
	r.t.Cleanup(session.Close)
	var files []archive.StagedFile
	fileCount := cmp.Or(r.fileCount, 2)
	for index := range fileCount {
		interval := position.Segment(index, fileCount)
		var records []page.Record
		if interval.Contains(position.OfKey([]byte(name))) {
			records = append(records, page.Record{Key: []byte(name), Version: 1})
		}
		writer, err := session.CreateFile(interval.Start)
		require.NoError(r.t, err)
		require.NoError(r.t, writer.AppendPage(&archive.Encoder{}, &kvclient.Page{Interval: interval, Records: records, Deletions: page.Deletions{Proof: page.ProofNone}}))
		file, err := writer.Finish(ctx)
		require.NoError(r.t, err)
		files = append(files, file)
	}
	require.NoError(r.t, session.Commit(ctx, files))
	return session
}

func (r *testRoot) finishExport(session *archive.Session) {
	_, err := session.Finish(r.t.Context())
	require.NoError(r.t, err)
	session.Close()
}

// writeChain writes a full export, and increments that each follow the previous name.
func (r *testRoot) writeChain(names ...string) {
	baseName := ""
	for _, name := range names {
		r.finishExport(r.startExport(name, baseName, archive.Header{}))
		baseName = name
	}
}

// startContinuous returns the writer of the first of segmentCount segments, which has no whole round yet.
func (r *testRoot) startContinuous(name, baseName string, segmentCount int) *archive.RoundWriter {
	base := r.openExport(baseName)
	link, err := base.NewLink(r.getLocation(name))
	require.NoError(r.t, err)
	header := archive.Header{Format: archive.FormatNative, ClusterID: base.ClusterID, StartTime: time.Now().UTC(), Base: link, SegmentCount: segmentCount}
	backup, err := archive.StartContinuous(r.t.Context(), r.openStore(name), header, func(archive.Header) error { return nil })
	require.NoError(r.t, err)
	writer, err := backup.TakeOver(r.t.Context(), segment.Segment{Count: segmentCount}, base)
	require.NoError(r.t, err)
	return writer
}

// writeContinuous writes a continuous backup with one whole round.
func (r *testRoot) writeContinuous(name, baseName string) *archive.RoundWriter {
	writer := r.startContinuous(name, baseName, 0)
	p := &kvclient.Page{Interval: position.All(), Watermark: watermark.Watermark{Interval: position.All(), MinVersion: 1}}
	p.Deletions.Proof, p.Records = page.ProofDeletedKeys, []page.Record{{Key: []byte(name), Version: 1}}
	writer.AddPage(p)
	require.NoError(r.t, writer.Commit(r.t.Context(), time.Now(), time.Now()))
	return writer
}

func (r *testRoot) writeFile(directory, name, content string) {
	store := r.openStore(directory)
	lock, err := store.Lock() // It creates the directory.
	if lock != nil {
		lock.Close()
	}
	require.True(r.t, err == nil || errors.Is(err, blob.ErrLocked), err)
	require.NoError(r.t, store.Delete(r.t.Context(), name))
	require.NoError(r.t, blob.WriteFile(r.t.Context(), store, name, []byte(content)))
}

// listFiles returns nothing for a directory that does not exist.
func (r *testRoot) listFiles(name string) []string {
	listing, _ := r.openStore(name).List(r.t.Context())
	return slices.Sorted(maps.Keys(listing))
}

func (r *testRoot) deleteFiles(directory, prefix string) {
	for _, name := range r.listFiles(directory) {
		if strings.HasPrefix(name, prefix) {
			require.NoError(r.t, r.openStore(directory).Delete(r.t.Context(), name))
		}
	}
}

// checkState returns an error unless a restore of the export called name gives exactly expectedKeys.
func (r *testRoot) checkState(name string, expectedKeys []string, baseDirectories ...string) error {
	export, err := archive.OpenComplete(r.t.Context(), r.getLocation(name), testTimeout, baseDirectories...)
	if err != nil {
		return err
	}
	cursor := export.NewCursor(position.All())
	defer cursor.Close()
	var keys []string
	row, err := cursor.Next(r.t.Context())
	for ; row != nil; row, err = cursor.Next(r.t.Context()) {
		keys = append(keys, string(row.Key))
	}
	if slices.Sort(keys); err == nil && !slices.Equal(keys, slices.Sorted(slices.Values(expectedKeys))) {
		return fmt.Errorf("%s has the keys %q, expected %q", name, keys, expectedKeys)
	}
	return err
}

// listStates returns the state of each export by name.
func (r *testRoot) listStates() map[string]string {
	entries, err := List(r.t.Context(), r.location, Options{Timeout: testTimeout})
	require.NoError(r.t, err)
	states := map[string]string{}
	for _, entry := range entries {
		states[r.getName(entry)] = entry.GetState()
	}
	return states
}

// prune returns the sorted names of the exports that it has reported as deleted. Each of changes alters the pruner.
func (r *testRoot) prune(changes ...func(*pruner)) (deletedNames []string, err error) {
	p := newPruner(r.location, PruneOptions{Options: Options{Timeout: testTimeout}, Keep: testKeep, Report: func(entry *Entry, keepReason string) {
		if keepReason == "" {
			deletedNames = append(deletedNames, r.getName(entry))
		}
	}})
	p.getTime = func() time.Time { return r.cutoff.Add(testKeep) }
	p.waitForWriters = func(context.Context) error { return nil }
	for _, change := range changes {
		change(p)
	}
	err = p.run(r.t.Context())
	slices.Sort(deletedNames)
	return deletedNames, err
}

// requirePruned requires that a prune deletes exactly expectedNames, and that a second one deletes nothing.
func (r *testRoot) requirePruned(expectedNames ...string) {
	r.t.Helper()
	expectedStates := r.listStates()
	maps.DeleteFunc(expectedStates, func(name, _ string) bool { return slices.Contains(expectedNames, name) })
	for _, expected := range [][]string{expectedNames, nil} {
		deletedNames, err := r.prune()
		require.NoError(r.t, err)
		require.Equal(r.t, expected, deletedNames)
		require.Equal(r.t, expectedStates, r.listStates())
	}
}

// hookedStore calls beforeChange before each change, which an error prevents.
type hookedStore struct {
	blob.Store
	beforeChange func() error
}

func withHook(beforeChange func() error) func(*pruner) {
	return func(p *pruner) {
		p.getStore = func(entry *Entry) blob.Store { return hookedStore{entry.directory.Store, beforeChange} }
	}
}

func (s hookedStore) Create(name string) (blob.Writer, error) {
	if err := s.beforeChange(); err != nil {
		return nil, err
	}
	return s.Store.Create(name)
}

func (s hookedStore) Delete(ctx context.Context, name string) error {
	if err := s.beforeChange(); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

func (s hookedStore) DiscardStaged(ctx context.Context, isObsolete func(string) bool) error {
	if err := s.beforeChange(); err != nil {
		return err
	}
	return s.Store.DiscardStaged(ctx, isObsolete)
}
