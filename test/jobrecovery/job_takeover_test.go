package jobrecovery

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// stallingNetwork withholds everything that its client sends, from one write on, until resume.
type stallingNetwork struct {
	wire.DialNetwork
	// stalled is closed at the first withheld write.
	stalled chan struct{}

	mutex sync.Mutex
	// remainingCount is the number of writes that still pass, or negative for all of them.
	remainingCount int
	withheld       []func()
}

func (c *recoveryCluster) newStallingClient() (*kvclient.Client, *stallingNetwork) {
	network := &stallingNetwork{DialNetwork: c.Network.StartHost("stalling"), stalled: make(chan struct{}), remainingCount: -1}
	return c.NewJobClientOn(network), network
}

func (n *stallingNetwork) stallAfter(writeCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.remainingCount = writeCount
}

func (n *stallingNetwork) resume() { n.resumeUntil(-1) }

// resumeUntil sends what was withheld, and stalls again after writeCount further writes.
func (n *stallingNetwork) resumeUntil(writeCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, write := range n.withheld {
		write()
	}
	n.remainingCount, n.withheld, n.stalled = writeCount, nil, make(chan struct{})
}

func (n *stallingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.DialNetwork.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return stallingConnection{conn, n}, nil
}

type stallingConnection struct {
	net.Conn
	network *stallingNetwork
}

func (c stallingConnection) Write(data []byte) (int, error) {
	n := c.network
	n.mutex.Lock()
	if n.remainingCount != 0 {
		n.remainingCount--
		n.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer n.mutex.Unlock()
	if n.withheld == nil {
		close(n.stalled)
	}
	data = bytes.Clone(data)
	n.withheld = append(n.withheld, func() { _, _ = c.Conn.Write(data) }) // The client retries on a connection that has closed.
	return len(data), nil
}

// waitForStall reports false if result arrives first, which must then be nil.
func (n *stallingNetwork) waitForStall(t *testing.T, result <-chan error) bool {
	select {
	case <-n.stalled:
		return true
	case err := <-result:
		require.NoError(t, err)
		return false
	}
}

func startInBackground(run func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	return result
}

func (c *recoveryCluster) readValues() map[string]string {
	store, values := c.NewJobClient(), map[string]string{}
	defer store.Close()
	for record, err := range store.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err)
		values[string(record.Key)] = string(record.Value)
	}
	return values
}

// replaceValues gives each of keys value, or deletes it if value is empty.
func (c *recoveryCluster) replaceValues(keys []string, value string) {
	store := c.NewJobClient()
	defer store.Close()
	var mutations []kvclient.Mutation
	for _, key := range keys {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(value), Delete: value == ""})
	}
	_, err := store.Batch(c.Context(), mutations)
	require.NoError(c, err)
}

// exportRecords returns an export of c, with its keys.
func (c *recoveryCluster) exportRecords() (*archive.Export, []string) {
	directory := c.TempDir()
	require.NoError(c, exportTag(c.Context(), c.Store, directory, "", newJobProcess(0, 1)))
	export, err := archive.Open(c.Context(), directory, time.Minute)
	require.NoError(c, err)
	return export, slices.Sorted(maps.Keys(c.readValues()))
}

// newImportOptions gives each process its own checkpoint, as on another host.
func (c *recoveryCluster) newImportOptions(mode importjob.ImportMode) importjob.ImportOptions {
	return importjob.ImportOptions{Mode: mode, CheckpointPath: filepath.Join(c.TempDir(), "checkpoint"), MaxCheckpointAge: time.Hour}
}

func (c *recoveryCluster) runImport(export *archive.Export, options importjob.ImportOptions) (importjob.ImportResult, error) {
	store := c.NewJobClient()
	defer store.Close()
	return importjob.ImportExport(c.Context(), store, export, options)
}

func (c *recoveryCluster) splitEveryPartition() {
	for _, partition := range c.ListDataPartitions() {
		_, err := c.Admin.SplitPartition(c.Context(), partition.ID)
		require.NoError(c, err)
	}
}

// grantFaults each make a leader forget its grants, or the controller its memory, without a loss of writes.
var grantFaults = map[string]func(*recoveryCluster){
	"none":  func(*recoveryCluster) {},
	"split": (*recoveryCluster).splitEveryPartition,
	"leader changes": func(c *recoveryCluster) {
		for _, nodeID := range c.VoterIDs {
			c.TransferLeadership(c.PartitionID, nodeID)
		}
	},
	"rolling restart": func(c *recoveryCluster) {
		for _, node := range c.Nodes {
			c.Restart(node)
		}
	},
	"restart of every node": func(c *recoveryCluster) { c.RestartEveryNode(func(*virtualcluster.Node) {}) },
}

// The first process stalls at each of its requests in turn, and later continues: with a stale token, a new one, or none yet.
func TestNoWriteOfAReplacedImportApplies(t *testing.T) {
	for name, injectFault := range grantFaults {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				export, keys := c.exportRecords()
				supersededCount := 0
				for writeCount := 0; ; writeCount++ {
					c.replaceValues(append(keys, "extra"), "before")
					store, network := c.newStallingClient()
					location := importjob.Location{Path: c.TempDir(), OpenExport: func() (*archive.Export, encryption.Identities, error) {
						network.stallAfter(writeCount)
						return export, nil, nil
					}}
					options := c.newImportOptions(importjob.ImportDelete)
					options.Workers = 1
					result := startInBackground(func() error {
						defer store.Close()
						_, err := importjob.Import(c.Context(), store, location, options)
						return err
					})
					if !network.waitForStall(c.T, result) {
						break
					}
					if name != "split" || writeCount == 12 { // Each split adds requests.
						injectFault(c)
					}
					_, err := c.runImport(export, c.newImportOptions(importjob.ImportDelete))
					require.NoError(c, err)
					c.replaceValues(append(keys, "extra"), "newest")
					expected := c.readValues()
					network.resume()
					// Only a process whose finish preceded its successor may succeed.
					if err := <-result; err != nil {
						require.ErrorIs(c, err, job.ErrSuperseded, "after %d writes", writeCount)
						supersededCount++
					}
					time.Sleep(time.Second)
					require.Equal(c, expected, c.readValues(), "after %d writes", writeCount)
				}
				require.Greater(c, supersededCount, 12)
			})
		})
	}
}

// checkLateDeletion delivers the deletion of a replaced import. Its successor finds nothing to write, so only its grant requests reach the partition.
func checkLateDeletion(t *testing.T, beforeSuccessor, afterSuccessor func(*recoveryCluster)) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		export, _ := c.exportRecords()
		c.TransferLeadership(c.PartitionID, 1)
		c.replaceValues([]string{"extra"}, "before")
		runImport := func(ctx context.Context, store *kvclient.Client) error {
			_, err := importjob.ImportExport(ctx, store, export, c.newImportOptions(importjob.ImportDelete))
			return err
		}
		network := c.replaceImport(func(data []byte) bool { return bytes.Contains(data, []byte("extra")) }, runImport, func(store *kvclient.Client) {
			time.Sleep(10 * time.Second) // The import has then sent its request to every replica.
			c.replaceValues([]string{"extra"}, "")
			beforeSuccessor(c)
			require.NoError(c, runImport(c.Context(), store))
		})
		afterSuccessor(c)
		c.replaceValues([]string{"extra"}, "newest")
		network.deliverRequests(c.T)
		require.Equal(c, "newest", c.readValues()["extra"])
	})
}

func TestLateDeletionHasNoEffectAfterASuccessorThatWroteNothing(t *testing.T) {
	for name, injectFault := range grantFaults {
		t.Run(name, func(t *testing.T) { checkLateDeletion(t, grantFaults["none"], injectFault) })
	}
}

func TestLateDeletionHasNoEffectOnALeaderThatMissedTheSuccessor(t *testing.T) {
	checkLateDeletion(t, func(c *recoveryCluster) { c.TransferLeadership(c.PartitionID, 2) }, func(c *recoveryCluster) { c.TransferLeadership(c.PartitionID, 1) })
}

func TestImportRenewsItsGrantsAndWritesEachRecordOnce(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		export, keys := c.exportRecords()
		expected := c.readValues()
		c.splitEveryPartition()
		c.replaceValues(keys, "")
		options := c.newImportOptions(importjob.ImportIfAbsent)
		options.Limiter = ratelimit.New(float64(len(keys)) / 300)
		var imported importjob.ImportResult
		result := startInBackground(func() (err error) {
			imported, err = c.runImport(export, options)
			return err
		})
		for _, name := range slices.Sorted(maps.Keys(grantFaults)) {
			time.Sleep(30 * time.Second)
			grantFaults[name](c)
		}
		require.Empty(c, result, "the import must outlast the faults")
		require.NoError(c, <-result)
		require.Equal(c, writejob.WriteCounts{Written: int64(len(keys))}, imported.WriteCounts)
		require.Equal(c, expected, c.readValues())
	})
}

// The rollback loses the takeover, so the record names the suspended process again.
func TestSuspendedImportWritesNothingAfterARecoveryLosesItsSuccessor(t *testing.T) {
	recoverytest.Run(t, 7, func(c *recoveryCluster) {
		// Two voters of the system partition miss the takeover, and the other three are lost. The data partition keeps a replica.
		systemIDs := c.FetchStatus().SystemPartition.Replicas
		slices.SortFunc(systemIDs, func(a, b uint64) int { return slices.Index(c.VoterIDs, b) - slices.Index(c.VoterIDs, a) })
		outdatedIDs, lostIDs := []uint64{systemIDs[0], systemIDs[4]}, systemIDs[1:4]
		export, keys := c.exportRecords()
		c.replaceValues(keys, "before")
		store, network := c.newStallingClient()
		defer store.Close()
		options := c.newImportOptions(importjob.ImportOverwrite)
		options.Limiter = ratelimit.New(1)
		result := startInBackground(func() error {
			_, err := importjob.ImportExport(c.Context(), store, export, options)
			return err
		})
		time.Sleep(5 * time.Second)
		network.stallAfter(0)
		require.True(c, network.waitForStall(c.T, result))
		c.StopNodes(outdatedIDs...)
		_, err := c.runImport(export, c.newImportOptions(importjob.ImportOverwrite))
		require.NoError(c, err)
		c.StopNodes(lostIDs...)
		c.StartNodes(outdatedIDs...)
		c.RecoverCluster()
		c.replaceValues(keys, "newest")
		expected := c.readValues()
		network.resume()
		require.ErrorIs(c, <-result, writejob.ErrForgotten)
		require.Equal(c, expected, c.readValues())

		options.Limiter = nil
		imported, err := c.runImport(export, options)
		require.NoError(c, err)
		require.True(c, imported.IsResumed)
		require.NotContains(c, slices.Collect(maps.Values(c.readValues())), "newest")
	})
}

// Without IDs, a job whose segments had run in descending order left its deletions to the next one, if the segments of that overlapped.
func TestImportIsNotChargedForTheDeletionsOfAnEarlierRunOfItsCommand(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		export, _ := c.exportRecords()
		expected := c.readValues()
		const extraKeyCount = 40
		var extraKeys []string
		for index := range extraKeyCount {
			extraKeys = append(extraKeys, fmt.Sprint(recoverytest.FindTagIn(position.Segment(0, 2)), index))
		}
		newOptions := func() importjob.ImportOptions {
			options := c.newImportOptions(importjob.ImportDelete)
			options.MaxDeletes = new(int64(extraKeyCount))
			return options
		}
		for jobIndex, segmentIndexes := range [][]int{{1, 0}, {1, 0}, {0, 1}, {0}, {1, 0}} {
			c.replaceValues(extraKeys, "extra")
			for _, segmentIndex := range segmentIndexes {
				options := newOptions()
				options.JobID, options.Process = fmt.Sprint("job", jobIndex), newJobProcess(segmentIndex, 2)
				_, err := c.runImport(export, options)
				require.NoError(c, err, "job %d", jobIndex)
			}
			require.Equal(c, expected, c.readValues())
		}

		c.replaceValues(extraKeys, "extra")
		slow, fast := newOptions(), newOptions()
		slow.JobID, slow.Process, fast.JobID, fast.Process = "overlapping", newJobProcess(1, 2), "overlapping", newJobProcess(0, 2)
		slow.Limiter = ratelimit.New(1)
		result := startInBackground(func() error {
			_, err := c.runImport(export, slow)
			return err
		})
		time.Sleep(2 * time.Second)
		_, err := c.runImport(export, fast)
		require.NoError(c, err)
		require.Empty(c, result, "segment 1 must still be running")
		require.NoError(c, <-result)

		// Without an ID, neither a finished run nor an abandoned one counts.
		runImport := func(ctx context.Context, store *kvclient.Client) error {
			c.replaceValues(extraKeys, "extra")
			_, err := importjob.ImportExport(ctx, store, export, newOptions())
			return err
		}
		require.NoError(c, runImport(c.Context(), c.Store))
		c.replaceImport(func(data []byte) bool { return bytes.Contains(data, []byte(extraKeys[1])) }, runImport, func(store *kvclient.Client) {
			require.NoError(c, runImport(c.Context(), store))
		})
		require.Equal(c, expected, c.readValues())
	})
}

func (c *recoveryCluster) countLocksByState() map[pb.LockState]int {
	store, counts := c.NewJobClient(), map[pb.LockState]int{}
	defer store.Close()
	locks, _, err := store.FetchLocks(c.Context(), position.All())
	require.NoError(c, err)
	for _, lock := range locks {
		counts[lock.State]++
	}
	return counts
}

// copyFixture copies a new value of every key of source to the destination for each call of prepareCopy.
type copyFixture struct {
	*recoveryCluster
	source    *recoveryCluster
	keys      []string
	copyCount int
}

func runCopyFixture(t *testing.T, test func(c *copyFixture)) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		source := recoverytest.Start[recoveryCluster](c.T)
		c.splitEveryPartition()
		test(&copyFixture{recoveryCluster: c, source: source, keys: slices.Collect(maps.Keys(source.readValues()))})
	})
}

// prepareCopy returns the records of the source, and a function that runs a process of the copy and closes its client.
func (c *copyFixture) prepareCopy(limiter *ratelimit.Limiter) (expected map[string]string, runCopy func(context.Context, *kvclient.Client) error) {
	c.copyCount++
	c.source.replaceValues(c.keys, fmt.Sprint("copy", c.copyCount))
	options := copyjob.CopyOptions{
		JobID: fmt.Sprint(c.copyCount), CheckpointPath: filepath.Join(c.TempDir(), "checkpoint"), Overwrite: true, Workers: 1,
		MaxCheckpointAge: time.Hour, Process: job.Process{Limiter: limiter},
	}
	return c.source.readValues(), func(ctx context.Context, destination *kvclient.Client) error {
		defer destination.Close()
		_, err := copyjob.Copy(ctx, c.source.Store, destination, options)
		return err
	}
}

// checkLockedOrComplete requires that c is wholly locked, or lacks either none or all of expected.
func (c *recoveryCluster) checkLockedOrComplete(expected map[string]string) (outcome string) {
	time.Sleep(10 * time.Second) // The controller has then released what it must.
	counts, actual := c.countLocksByState(), c.readValues()
	copiedCount := 0
	for key, value := range expected {
		if actual[key] == value {
			copiedCount++
		}
	}
	switch heldCount := counts[pb.LockState_LOCK_STATE_HELD]; {
	case copiedCount == 0:
		return "unchanged"
	case heldCount > 0:
		require.Len(c, counts, 1, "only some partitions are locked: %v", counts)
		return "locked"
	}
	require.Equal(c, expected, actual, "the destination is unlocked")
	return "complete"
}

func TestCopyThatIsCutOffAtAnyRequestIsLockedOrComplete(t *testing.T) {
	runCopyFixture(t, func(c *copyFixture) {
		outcomes := map[string]bool{}
		for writeCount := 0; ; writeCount++ {
			expected, runCopy := c.prepareCopy(nil)
			destination, network := c.newStallingClient()
			network.stallAfter(writeCount)
			result := startInBackground(func() error { return runCopy(c.Context(), destination) })
			if !network.waitForStall(c.T, result) {
				break
			}
			c.RestartEveryNode(func(*virtualcluster.Node) {})
			require.NoError(c, destination.Close())
			require.Error(c, <-result)
			outcomes[c.checkLockedOrComplete(expected)] = true
			require.NoError(c, runCopy(c.Context(), c.NewJobClient()), "after %d writes", writeCount)
			require.Equal(c, "complete", c.checkLockedOrComplete(expected))
		}
		require.Len(c, outcomes, 3)
	})
}

func TestRestoreAtAnyRequestOfACopyUnlocksNoIncompleteDestination(t *testing.T) {
	runCopyFixture(t, func(c *copyFixture) {
		for writeCount := 0; ; writeCount++ {
			limiter := ratelimit.New(float64(len(c.keys)) / 10)
			expected, runCopy := c.prepareCopy(limiter)
			destination, network := c.newStallingClient()
			result := startInBackground(func() error { return runCopy(c.Context(), destination) })
			c.WaitUntil("a record is copied", func() bool { return slices.Contains(slices.Collect(maps.Values(c.readValues())), expected[c.keys[0]]) })
			network.stallAfter(0)
			require.True(c, network.waitForStall(c.T, result))
			require.NotEqual(c, expected, c.readValues())
			// The snapshot has the lock and the record of this very process, and only some of its records.
			restoreDisks := c.SnapshotDisks()
			limiter.SetRate(0)
			network.resumeUntil(writeCount)
			if !network.waitForStall(c.T, result) {
				break
			}
			restoreDisks()
			network.resume()
			if <-result != nil {
				require.Equal(c, "locked", c.checkLockedOrComplete(expected), "after %d writes", writeCount)
				require.NoError(c, runCopy(c.Context(), c.NewJobClient()))
			}
			require.Equal(c, "complete", c.checkLockedOrComplete(expected), "after %d writes", writeCount)
		}
	})
}

func TestTakeoverWithoutACheckpointKeepsTheWritesThatTheSourceHasLost(t *testing.T) {
	for name, isKilled := range map[string]bool{"the predecessor was killed": true, "the predecessor has seen the loss": false} {
		t.Run(name, func(t *testing.T) {
			runCopyFixture(t, func(c *copyFixture) {
				source := c.source
				runCopy := func(ctx context.Context) error {
					from, to := source.NewJobClient(), c.NewJobClient()
					defer from.Close()
					defer to.Close()
					_, err := copyjob.Copy(ctx, from, to, copyjob.CopyOptions{
						JobID: "job", CheckpointPath: filepath.Join(c.TempDir(), "checkpoint"), Follow: true, Delete: true, MaxCheckpointAge: time.Hour,
					})
					return err
				}
				c.replaceValues(c.keys, "")
				restoreSource := source.SnapshotDisks()
				ctx, cancel := context.WithCancel(c.Context())
				defer cancel()
				result := startInBackground(func() error { return runCopy(ctx) })
				c.WaitUntil("the pass has ended", func() bool { return len(c.readValues()) == len(c.keys) })
				source.replaceValues([]string{"lost"}, "only copy")
				c.WaitUntil("the write is copied", func() bool { return c.readValues()["lost"] != "" })
				if isKilled {
					time.Sleep(5 * time.Second)
					cancel()
				}
				restoreSource()
				require.Error(c, <-result)
				require.ErrorContains(c, runCopy(c.NewTimeoutContext(time.Minute)), "the source was recovered or restored")
				require.Equal(c, "only copy", c.readValues()["lost"])
			})
		})
	}
}
