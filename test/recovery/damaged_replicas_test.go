package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/virtualcluster"
)

const (
	blockDirectory   = "/data/v1/store/blocks"
	largeRecordCount = 8
)

type damageOptions struct {
	// damagesKeys spares the values.
	damagesKeys bool
	// damagesSameBlock gives every node the damage of node 1.
	damagesSameBlock bool
	// hasShortPurge keeps purge-after at 30 s.
	hasShortPurge bool
	// replacesDisk starts node 3 on an empty disk instead.
	replacesDisk bool
	// intactCount spares that many of the last nodes.
	intactCount int
}

// damageDifferentBlocks gives each node a flipped bit in another block of one file.
// It returns the random records, which each fill a block.
func (c *recoveryCluster) damageDifferentBlocks(options damageOptions) (values map[string][]byte) {
	require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "30s")) // A purge writes the records to block files.
	random := rand.NewChaCha8([32]byte{})
	values = map[string][]byte{}
	for range largeRecordCount {
		key, value := fmt.Sprintf("%x", random.Uint64()), make([]byte, 256<<10)
		_, _ = random.Read(value)
		_, err := c.Store.Put(c.Context(), []byte(key), value)
		require.NoError(c, err)
		values[key] = value
	}
	time.Sleep(time.Minute)
	if !options.hasShortPurge {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "24h"))
	}
	time.Sleep(5 * time.Second)
	synctest.Wait()
	for index, node := range c.Nodes[:len(c.Nodes)-options.intactCount] {
		if options.damagesSameBlock {
			index = 0
		}
		key := findDamagedKey(values, index)
		pattern := values[key][1000:][:32]
		if options.damagesKeys {
			pattern = []byte(key)
		}
		editFilesWith(c.T, node.Disk, blockDirectory, pattern, func(suffix []byte) { suffix[0] ^= 1 })
	}
	if options.replacesDisk {
		node := c.Nodes[2]
		require.NoError(c, node.Stop())
		node.Disk = virtualcluster.NewDisk()
		node.Config.FS = node.Disk
		node.Start()
	}
	return values
}

// findDamagedKey returns the key of the block that is damaged on the node with nodeIndex.
func findDamagedKey(values map[string][]byte, nodeIndex int) string {
	keys := slices.Collect(maps.Keys(values))
	slices.SortFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	return keys[[]int{3, 1, 5, 7, 0}[nodeIndex]] // In this order, the first two senders do not complete a snapshot.
}

func (c *recoveryCluster) countRebuiltReplicas() (count int) {
	for _, node := range c.Nodes {
		if names, _ := node.Disk.List("/data/v1/store/set-aside"); len(names) > 0 { // The directory is absent until then.
			count++
		}
	}
	return count
}

// detectDamageByCheck makes every replica read its damaged block at the same time.
func (c *recoveryCluster) detectDamageByCheck(map[string][]byte) {
	_, _ = c.Admin.CheckCluster(c.newTimeoutContext(3*time.Second), nil) // A damaged replica has no checksum.
}

// detectDamageByGets makes one leader after another read its damaged block.
func (c *recoveryCluster) detectDamageByGets(values map[string][]byte) {
	for index := range c.Nodes {
		_, _ = c.Store.Get(c.newTimeoutContext(time.Second), []byte(findDamagedKey(values, index))) // The partition loses its quorum.
	}
}

// waitForRebuiltReplicas scans until a scan succeeds and damagedCount replicas have been rebuilt.
// It fails the test on a wrong answer, and returns an error after 10 minutes.
func (c *recoveryCluster) waitForRebuiltReplicas(values map[string][]byte, damagedCount int) (err error) {
	for deadline := time.Now().Add(10 * time.Minute); time.Now().Before(deadline); {
		// Frequent scans could take each new leader out of service before it has sent a snapshot.
		time.Sleep(90 * time.Second)
		count := 0
		for record, scanErr := range c.Store.Scan(c.newTimeoutContext(10*time.Second), kvclient.ScanOptions{}) {
			if err = scanErr; err != nil {
				break
			}
			if expected, isLarge := values[string(record.Key)]; isLarge {
				require.Equal(c, expected, record.Value)
			}
			count++
		}
		if err == nil {
			require.Equal(c, virtualcluster.RecordCount+largeRecordCount, count)
			if c.countRebuiltReplicas() == damagedCount {
				return nil
			}
			c.detectDamageByCheck(values) // A scan reads only the leader's blocks.
		}
	}
	return errors.Join(fmt.Errorf("%d of %d replicas are rebuilt, although each block is intact on one", c.countRebuiltReplicas(), damagedCount), err)
}

func TestReplicasWithDifferentDamagedValuesRepairEachOther(t *testing.T) {
	for replacesDisk, damagedCount := range map[bool]int{false: 3, true: 2} {
		t.Run(fmt.Sprint("replacesDisk=", replacesDisk), func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				require.NoError(c, c.waitForRebuiltReplicas(c.damageDifferentBlocks(damageOptions{replacesDisk: replacesDisk}), damagedCount))
			})
		})
	}
}

func TestFiveReplicasWithDifferentDamagedValuesRepairEachOther(t *testing.T) {
	for _, damagedCount := range []int{2, 3, 5} {
		t.Run(fmt.Sprint("damagedCount=", damagedCount), func(t *testing.T) {
			runRecoveryCluster(t, 5, func(c *recoveryCluster) {
				require.NoError(c, c.Admin.ChangeReplicaCount(c.Context(), 5))
				values := c.damageDifferentBlocks(damageOptions{intactCount: 5 - damagedCount})
				c.detectDamageByCheck(values)
				require.NoError(c, c.waitForRebuiltReplicas(values, damagedCount))
			})
		})
	}
}

func TestReplicasWithDifferentDamagedKeysRepairEachOther(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		knownissue.ExpectFailure(c, c.waitForRebuiltReplicas(c.damageDifferentBlocks(damageOptions{damagesKeys: true, replacesDisk: true}), 2))
	})
}

func TestIdleReplicasWithDifferentDamagedValuesRepairEachOther(t *testing.T) {
	for name, detectDamage := range map[string]func(*recoveryCluster, map[string][]byte){
		"check": (*recoveryCluster).detectDamageByCheck, "gets": (*recoveryCluster).detectDamageByGets,
	} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				values := c.damageDifferentBlocks(damageOptions{})
				detectDamage(c, values)
				time.Sleep(3 * time.Minute)
				require.NotZero(c, c.countRebuiltReplicas())
				require.NoError(c, c.waitForRebuiltReplicas(values, 3))
			})
		})
	}
}

func TestReopenedDamagedReplicasAreReported(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		c.detectDamageByCheck(c.damageDifferentBlocks(damageOptions{damagesKeys: true}))
		c.WaitUntil("the damage is reported", func() bool { return len(c.fetchStatus().Problems) > 0 })
		var err error
		for deadline := time.Now().Add(10 * time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(10 * time.Second) {
			if len(c.fetchStatus().Problems) == 0 {
				err = errors.New("the status shows no problem, although every replica is damaged")
			}
		}
		require.Zero(c, c.countRebuiltReplicas())
		knownissue.ExpectFailure(c, err)
	})
}

func TestDamagedReplicasRepairEachOtherWithAShortPurgeAfter(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		knownissue.ExpectFailure(c, c.waitForRebuiltReplicas(c.damageDifferentBlocks(damageOptions{hasShortPurge: true, replacesDisk: true}), 2))
	})
}

func TestDamagedReplicasRepairEachOtherWhileGetsReadTheDamage(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{replacesDisk: true})
		ctx, cancel := context.WithCancel(c.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for index := range 2 {
			readers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					_, _ = c.Store.Get(ctx, []byte(findDamagedKey(values, index))) // It fails while the partition has no quorum.
				}
			})
		}
		knownissue.ExpectFailure(c, c.waitForRebuiltReplicas(values, 2))
	})
}

func TestPartitionServesIntactKeysAfterAReadOfABlockThatIsDamagedOnEveryReplica(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{damagesSameBlock: true})
		getIntactRecord := func() error {
			_, err := c.Store.Get(c.newTimeoutContext(5*time.Second), []byte(findDamagedKey(values, 2)))
			return err
		}
		require.NoError(c, getIntactRecord())
		_, err := c.Store.Get(c.newTimeoutContext(10*time.Second), []byte(findDamagedKey(values, 0)))
		require.Error(c, err)
		knownissue.ExpectFailure(c, getIntactRecord())
	})
}
