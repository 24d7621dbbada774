package backupmodel

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/mergejob"
	"github.com/telwick/telwick/test/knownissue"
)

func TestImportOfAMergeTakesOverFromThatOfItsContinuousBackup(t *testing.T) {
	t.Parallel()
	runWorld(t, encryption.OutputKeys{}, func(w *world) {
		w.recordContinuous(0)
		openBackup := func(name string) *archive.Export {
			export, err := archive.Open(w.ctx, w.getPath(name), timeout)
			require.NoError(w, err)
			return export
		}
		_, err := mergejob.MergeBackup(w.ctx, openBackup(subject), w.openStore("merged"), mergejob.MergeOptions{Progress: io.Discard})
		require.NoError(w, err)

		// checkTakeover imports name during a slow import of the continuous backup.
		checkTakeover := func(name string) error {
			startImport := func(name string, limiter *ratelimit.Limiter) <-chan error {
				store, export, result := w.NewStore(), openBackup(name), make(chan error, 1)
				options := importjob.ImportOptions{Mode: importjob.ImportOverwrite, CheckpointPath: filepath.Join(w.TempDir(), "checkpoint"), MaxCheckpointAge: time.Hour}
				options.Limiter = limiter
				go func() {
					_, err := importjob.ImportExport(w.ctx, store, export, options)
					result <- err
				}()
				return result
			}
			firstResult := startImport(subject, ratelimit.New(1))
			time.Sleep(2 * time.Second)
			require.NoError(w, <-startImport(name, nil))
			require.Empty(w, firstResult, "the first import must still be running")
			if err := <-firstResult; err != nil {
				require.ErrorContains(w, err, "taken it over")
				return nil
			}
			return errors.New("the first import has continued after the second")
		}
		require.NoError(w, checkTakeover(subject))
		knownissue.ExpectFailure(t, checkTakeover("merged"))
	})
}
