package backupmodel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/test/testcluster"
)

// roundDuration is a little over the time between two rounds.
const roundDuration = 6 * time.Second

func (w *world) startFollower(part segment.Segment, pause pausePoint) *process {
	options := w.newOptions(subject, archive.FormatNative, true)
	options.Segment = part
	return w.startProcess(subject, processOptions{pause: pause}, func(ctx context.Context, store blob.Store) error {
		return exportjob.FollowExport(ctx, w.Store, store, options)
	})
}

// stopFollower returns nil if p was still running.
func stopFollower(p *process) error {
	select {
	case <-p.hasEnded:
		return p.err
	default:
		p.cancel()
		_ = p.waitForEnd() // It reports the cancellation.
		return nil
	}
}

// A killed follower's last request arrives after the takeover. A paused one also goes on.
func TestContinuousBackupSurvivesAKillAndAPauseAtEachRequest(t *testing.T) {
	t.Parallel()
	runWorld(t, encryption.OutputKeys{}, func(w *world) {
		for caseIndex, isReached := 0, true; isReached; caseIndex++ {
			pauseNumber, isKill := 1+caseIndex/2, caseIndex%2 == 0
			w.restoreSnapshot(subject, nil)
			w.writeKeys(8)
			first := w.startFollower(segment.Segment{}, pauseAtNumber(pauseNumber))
			select {
			case <-first.hasStopped:
			case <-time.After(roundDuration):
				isReached = false
			}
			if isKill {
				first.kill()
			}
			description := fmt.Sprintf("after request %d, %v, with a kill: %t", pauseNumber, first.getPausedRequest(), isKill)
			successor := w.startFollower(segment.Segment{}, nil)
			time.Sleep(time.Second)
			first.resume()
			w.writeKeys(8)
			time.Sleep(2 * roundDuration)
			errs := []error{stopFollower(first), stopFollower(successor)}
			assert.Contains(w, errs, nil, "%s: no follower runs", description)
			stored, err := w.verify()
			if assert.NoError(w, err, description) {
				assert.Equal(w, w.readCluster(), stored, description)
			}
			assert.NoError(w, w.listSubject().Problem, description)
		}
	})
}

// recordContinuous returns a backup with two hold files in each segment, and a large change file that arrived after a takeover.
func (w *world) recordContinuous(segmentCount int) snapshot {
	var followers []*process
	for index := 1; index < segmentCount; index++ {
		followers = append(followers, w.startFollower(segment.Segment{Index: index, Count: segmentCount}, nil))
	}
	w.writeKeys(4 * keyCount)
	killed := w.startFollower(segment.Segment{Count: segmentCount}, func(_ int, request blobtest.Request) bool {
		return request.Verb == blobtest.VerbPut && strings.HasSuffix(request.Name, ".native")
	})
	<-killed.hasStopped
	killed.kill()
	lateName, lateContent := killed.getPausedRequest().Name, []byte(nil)
	for name, content := range w.takeSnapshot() { // Unlike an upload, a temporary file is discarded by the takeover.
		if strings.HasPrefix(name, "."+lateName) {
			lateContent = content
		}
	}
	require.NotEmpty(w, lateContent)
	followers = append(followers, w.startFollower(segment.Segment{Count: segmentCount}, nil))
	time.Sleep(roundDuration)
	require.Error(w, killed.waitForEnd())
	require.NoError(w, blob.WriteFile(w.ctx, w.openStore(subject), lateName, lateContent))
	w.addHolds()
	for range 2 {
		w.writeKeys(6)
		time.Sleep(roundDuration)
	}
	w.writeKeys(12)
	for current := w.readCluster(); ; time.Sleep(100 * time.Millisecond) { // The last round then has changes.
		if stored, _ := w.verify(); maps.Equal(stored, current) {
			break
		}
	}
	for _, p := range followers {
		require.NoError(w, stopFollower(p))
	}
	return w.takeSnapshot()
}

// checkPartialImportOfRounds requires the final records of every intact change file, whichever earlier round d affects.
func (w *world) checkPartialImportOfRounds(files snapshot, d damage, final state) {
	rounds := slices.DeleteFunc(files.listNames(), func(name string) bool {
		return !strings.HasPrefix(name, "round-0000-") || !strings.HasSuffix(name, ".json")
	})
	if !strings.HasPrefix(d.name, "round-0000-") || d.name >= rounds[len(rounds)-2] && strings.HasSuffix(d.name, ".json") {
		return // The last rounds select the state.
	}
	imported := w.importSubject(true)
	if !assert.NoError(w, imported.err, "%v: a partial import refuses the intact rounds", d) {
		return
	}
	assert.Empty(w, imported.findUnreported(final), "%v: a partial import silently lacks records", d)
	for _, name := range files.listNames() {
		if stem := d.name[:len("round-0000-0000000000")]; strings.HasSuffix(name, ".native") && name > stem+"~" {
			for key, value := range w.decodeFile(name, files[name]) {
				if final[key] == value {
					assert.Equal(w, value, imported.state[key], "%v: a partial import lacks %s of %s", d, key, name)
				}
			}
		}
	}
}

func TestReadersOfAContinuousBackupAgreeAfterEachDamage(t *testing.T) {
	t.Parallel()
	key := testcluster.GenerateKeyPair(t)
	encrypted := encryption.OutputKeys{Recipients: []string{key.Recipient}, Identities: encryption.Identities{key.Recipient: key.Identity}}
	for segmentCount, keys := range map[int]encryption.OutputKeys{0: encrypted, 3: {}} {
		t.Run(fmt.Sprint(segmentCount, " segments"), func(t *testing.T) {
			t.Parallel()
			runWorld(t, keys, func(w *world) {
				files, final := w.recordContinuous(segmentCount), w.readCluster()
				w.clearCluster()
				for _, d := range files.listDamages() {
					w.restoreSnapshot(subject, w.applyDamage(files, d))
					verified := w.checkAgreement(d.String(), d)
					if verified != nil || d.name == "" {
						assert.Equal(w, final, verified, "%v: the latest state is another", d)
					}
					w.checkPartialImportOfRounds(files, d, final)
					if isOwn := segmentCount == 0 || strings.HasPrefix(d.name, "round-0000"); verified == nil && isOwn && !d.isHiddenFromListings() {
						follower := w.startFollower(segment.Segment{Count: segmentCount}, nil)
						time.Sleep(time.Second)
						assert.Error(w, stopFollower(follower), "%v: the follower goes on", d)
					}
				}
				require.GreaterOrEqual(w, len(slices.DeleteFunc(files.listNames(), func(name string) bool { return !strings.HasPrefix(name, "holds-") })), 2)
			})
		})
	}
}
