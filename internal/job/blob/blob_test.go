package blob_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func openStoreWithoutLock(t *testing.T, location string) blob.Store {
	store, err := blob.Open(t.Context(), location, 30*time.Second)
	require.NoError(t, err)
	return store
}

func openStore(t *testing.T, location string) blob.Store {
	store := openStoreWithoutLock(t, location)
	lock, err := store.Lock()
	require.NoError(t, err)
	if lock != nil {
		t.Cleanup(func() { lock.Close() })
	}
	return store
}

func stageFile(t *testing.T, store blob.Store, name, content string) (stagingID string) {
	writer, err := store.Create(name)
	require.NoError(t, err)
	_, err = writer.Write([]byte(content))
	require.NoError(t, err)
	stagingID, err = writer.Stage(t.Context())
	require.NoError(t, err)
	return stagingID
}

func TestFileAppearsOnCommit(t *testing.T) {
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		store := openStore(t, location)
		writer, err := store.Create("a")
		require.NoError(t, err)
		_, err = writer.Write([]byte("content"))
		require.NoError(t, err)
		_, err = blob.ReadFile(t.Context(), store, "a")
		require.ErrorIs(t, err, fs.ErrNotExist)

		require.NoError(t, writer.Commit(t.Context()))
		require.NoError(t, blob.WriteFile(t.Context(), store, "empty", nil))
		content, err := blob.ReadFile(t.Context(), store, "a")
		require.NoError(t, err)
		assert.Equal(t, "content", string(content))
		listing, err := store.List(t.Context())
		require.NoError(t, err)
		assert.Equal(t, map[string]int64{"a": 7, "empty": 0}, listing)

		for range 2 {
			require.NoError(t, store.Delete(t.Context(), "a"))
		}
		_, err = blob.ReadFile(t.Context(), store, "a")
		assert.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestStagedFileAppearsOnlyWhenPublished(t *testing.T) {
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		store, contents := openStore(t, location), map[string]string{"a": "content", "empty": "", "discarded": "content"}
		stagingIDs := map[string]string{}
		for name, content := range contents {
			stagingIDs[name] = stageFile(t, store, name, content)
			_, err := blob.ReadFile(t.Context(), store, name)
			require.ErrorIs(t, err, fs.ErrNotExist)
		}

		other := openStoreWithoutLock(t, location)
		for _, expected := range []bool{true, false} {
			hasFound, err := other.DiscardStagedByName(t.Context(), []string{"discarded", "empt"})
			require.NoError(t, err)
			require.Equal(t, expected, hasFound)
		}
		for _, publisher := range []blob.Store{other, store} {
			for name, stagingID := range stagingIDs {
				require.NoError(t, publisher.Publish(t.Context(), name, stagingID), name)
			}
			require.NoError(t, publisher.DiscardStaged(t.Context(), func(string) bool { return true }))
			listing, err := store.List(t.Context())
			require.NoError(t, err)
			assert.Equal(t, map[string]int64{"a": 7, "empty": 0}, listing)
			content, err := blob.ReadFile(t.Context(), store, "a")
			require.NoError(t, err)
			assert.Equal(t, "content", string(content))
		}
	})
}

func TestStagedFilesAreFoundByListing(t *testing.T) {
	for name, newLocation := range map[string]func(*testing.T) string{"directory": (*testing.T).TempDir, "s3": blobtest.NewURL} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, newLocation(t))
			for _, name := range []string{"kept", "discarded"} {
				stageFile(t, store, name, "")
			}
			require.NoError(t, store.DiscardStaged(t.Context(), func(name string) bool { return name == "discarded" }))
			for _, name := range []string{"kept", "discarded"} {
				isStaged, err := store.DiscardStagedByName(t.Context(), []string{name})
				require.NoError(t, err)
				assert.Equal(t, name == "kept", isStaged)
			}
		})
	}
}

func TestOneOfConcurrentWritersCreatesTheFile(t *testing.T) {
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		store := openStore(t, location)
		for round := range 2 {
			name := fmt.Sprint("file", round)
			winners := make(chan byte, 3)
			var writers sync.WaitGroup
			for index := range byte(cap(winners)) {
				writers.Go(func() {
					if err := blob.WriteFile(t.Context(), store, name, []byte{index}); err == nil {
						winners <- index
					} else {
						assert.ErrorIs(t, err, fs.ErrExist)
					}
				})
			}
			writers.Wait()
			require.Len(t, winners, 1)
			content, err := blob.ReadFile(t.Context(), store, name)
			require.NoError(t, err)
			assert.Equal(t, []byte{<-winners}, content)
		}
	})
}

func TestDirectoryLockExcludes(t *testing.T) {
	path := t.TempDir()
	store, err := blob.Open(t.Context(), "file://"+path, time.Second)
	require.NoError(t, err)
	lock, err := store.Lock()
	require.NoError(t, err)
	_, err = store.Lock()
	require.ErrorIs(t, err, blob.ErrLocked)

	require.NoError(t, lock.Close())
	openStore(t, path)
}

// A child process shares the lock's descriptor from its fork until its exec.
func TestDirectoryLockIsReleasedWhileChildProcessesStart(t *testing.T) {
	store := openStoreWithoutLock(t, t.TempDir())
	var hasFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		defer hasFinished.Store(true)
		for range 200 {
			assert.NoError(t, exec.CommandContext(t.Context(), "true").Run())
		}
	})
	for !hasFinished.Load() {
		lock, err := store.Lock()
		require.NoError(t, err)
		require.NoError(t, lock.Close())
	}
}

func TestStalledDownloadIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Length", "7")
		fmt.Fprint(response, "con")
		response.(http.Flusher).Flush()
		if requestCount.Add(1) == 1 {
			<-request.Context().Done()
		}
		fmt.Fprint(response, "tent")
	}))
	defer server.Close()
	blobtest.IsolateCredentials()
	store, err := blob.Open(t.Context(), "s3://bucket/prefix?endpoint="+server.URL, time.Second)
	require.NoError(t, err)
	content, err := blob.ReadFile(t.Context(), store, "a")
	require.NoError(t, err)
	assert.Equal(t, "content", string(content))
	assert.Greater(t, requestCount.Load(), int32(1))
}

func TestInvalidLocationsAreRefused(t *testing.T) {
	blobtest.IsolateCredentials()
	for _, location := range []string{
		"", " ", "-", "~/backup", "gs://bucket", "s3:/bucket/x", "s3:bucket", "s3//bucket", "S3://bucket", " s3://bucket", "file:/x", "file://host/x", "user@host:/x",
		"s3:///prefix", "s3://user:secret@bucket", "s3://127.0.0.1:9000/bucket", "s3://bucket/a#b", "s3://bucket//a", "s3://bucket/a/../b",
		"s3://bucket?unknown=1", "s3://bucket?use_path_style=maybe", "s3://bucket?region=a;endpoint=b", "s3://bucket?region=a&region=b",
		"s3://bucket?endpoint=", "s3://bucket?endpoint=localhost:9000", "s3://bucket?endpoint=http://:9000", "s3://bucket?endpoint=http://user:secret@localhost",
		"s3://bucket?endpoint=http://localhost?region=a",
	} {
		_, err := blob.Open(t.Context(), location, time.Second)
		require.True(t, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), "%q: %v", location, err)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestPathsWithColonsAreAccepted(t *testing.T) {
	for _, path := range []string{"./s3:/bucket", "backup-2031-03-04T01:00:00", "/backups/01:00/x", "~backup"} {
		assert.NoError(t, blob.CheckPath(path))
	}
}
