package backupmodel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// forEachContinuousBackup passes the result of recordContinuous, and the state of its base.
func forEachContinuousBackup(t *testing.T, test func(w *world, files snapshot, base state)) {
	t.Parallel()
	key := testcluster.GenerateKeyPair(t)
	encrypted := encryption.OutputKeys{Recipients: []string{key.Recipient}, Identities: encryption.Identities{key.Recipient: key.Identity}}
	for segmentCount, keys := range map[int]encryption.OutputKeys{0: encrypted, 3: {}} {
		t.Run(fmt.Sprint(segmentCount, " segments"), func(t *testing.T) {
			t.Parallel()
			runWorld(t, keys, func(w *world) {
				base := w.readCluster()
				test(w, w.recordContinuous(segmentCount), base)
			})
		})
	}
}

func TestVerifyOfTheLatestStateFindsAFlippedBitInEveryHoldFile(t *testing.T) {
	forEachContinuousBackup(t, func(w *world, files snapshot, _ state) {
		latest, err := archive.Open(w.ctx, w.getPath(subject), timeout)
		require.NoError(w, err)
		holdFileCount := 0
		for _, name := range files.listNames() {
			// The killed follower can leave a hold file that no round names.
			w.restoreSnapshot(subject, w.applyDamage(files, damage{name: name, isRemoval: true}))
			if _, err := w.verify(); err == nil || !strings.HasPrefix(name, "holds-") {
				continue
			}
			holdFileCount++
			w.restoreSnapshot(subject, w.applyDamage(files, damage{name: name}))
			_, err := w.verify()
			assert.ErrorContains(w, err, name)
		}
		require.Greater(w, holdFileCount, len(latest.ListHoldFiles()))
	})
}

func TestPartialImportRestoresTheRoundsOfABackupWithoutItsHeader(t *testing.T) {
	forEachContinuousBackup(t, func(w *world, files snapshot, base state) {
		expected := state{}
		for key, value := range w.readCluster() {
			if base[key] != value || strings.HasPrefix(key, holdPrefix) {
				expected[key] = value
			}
		}
		w.clearCluster()
		for _, d := range []damage{{name: archive.ContinuousName}, {name: archive.ContinuousName, isRemoval: true}} {
			w.restoreSnapshot(subject, w.applyDamage(files, d))
			require.Error(w, w.importSubject(false).err, d)
			imported := w.importSubject(true)
			require.NoError(w, imported.err, d)
			assert.Equal(w, expected, imported.state, d)
			assert.Equal(w, []position.Interval{position.All()}, imported.missing.Intervals(), d)
			assert.Contains(w, imported.output, "import its base first", d)
		}
	})
}
