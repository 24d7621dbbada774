package recovery

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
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
	return keys[[]int{3, 1, 5, 7, 0}[nodeIndex]]
}

// detectDamageByCheck makes every replica read its damaged block at the same time.
func (c *recoveryCluster) detectDamageByCheck() {
	_, _ = c.Admin.CheckCluster(c.NewTimeoutContext(3*time.Second), nil) // A damaged replica has no checksum.
}

// requireRepair waits until a comparison finds replicaCount readable and equal replicas, and the status no problem.
// It then verifies every record.
func (c *recoveryCluster) requireRepair(values map[string][]byte, replicaCount int) {
	c.WaitUntil("the replicas are repaired", func() bool {
		report, err := c.Admin.CheckCluster(c.Context(), nil)
		require.NoError(c, err)
		require.Empty(c, report.Differences)
		status := c.FetchStatus()
		return len(report.Incomplete) == 0 && len(status.Partitions[0].Replicas) == replicaCount && len(status.Problems) == 0
	})
	count := 0
	for record, err := range c.Store.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err)
		if expected, isLarge := values[string(record.Key)]; isLarge {
			require.Equal(c, expected, record.Value)
		}
		count++
	}
	require.Equal(c, virtualcluster.RecordCount+largeRecordCount, count)
	require.Positive(c, c.SumMetric("telwick_patches_installed_total"))
}

func (c *recoveryCluster) countAlarms() int { return int(c.SumMetric("telwick_alarms")) }

func TestReplicasWithDifferentDamagedBlocksRepairEachOther(t *testing.T) {
	for name, options := range map[string]damageOptions{
		"values":                         {},
		"values and a lost disk":         {replacesDisk: true},
		"keys":                           {damagesKeys: true},
		"keys and a lost disk":           {damagesKeys: true, replacesDisk: true},
		"short purge-after, a lost disk": {hasShortPurge: true, replacesDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) { c.requireRepair(c.damageDifferentBlocks(options), 3) })
		})
	}
}

func TestFiveReplicasWithDifferentDamagedValuesRepairEachOther(t *testing.T) {
	for _, damagedCount := range []int{2, 3, 5} {
		t.Run(fmt.Sprint("damagedCount=", damagedCount), func(t *testing.T) {
			recoverytest.Run(t, 5, func(c *recoveryCluster) {
				require.NoError(c, c.Admin.ChangeReplicaCount(c.Context(), 5))
				c.requireRepair(c.damageDifferentBlocks(damageOptions{intactCount: 5 - damagedCount}), 5)
				require.EqualValues(c, damagedCount, c.SumMetric("telwick_patches_installed_total"))
			})
		})
	}
}

func TestIdleReplicasWithDifferentDamagedValuesRepairEachOther(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{})
		c.detectDamageByCheck()
		time.Sleep(2 * time.Second)
		require.EqualValues(c, 3, c.SumMetric("telwick_patches_installed_total"))
		require.Zero(c, c.countAlarms())
		c.requireRepair(values, 3)
	})
}

func TestReplicasRepairEachOtherAfterOneGetOfEachDamagedValue(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{})
		for index := range c.Nodes {
			key := findDamagedKey(values, index)
			record, err := c.Store.Get(c.NewTimeoutContext(time.Second), []byte(key))
			require.NoError(c, err)
			require.Equal(c, values[key], record.Value)
		}
		time.Sleep(2 * time.Second)
		require.Positive(c, c.SumMetric("telwick_patches_installed_total"))
		require.Zero(c, c.countAlarms())
		c.requireRepair(values, 3)
	})
}

func TestDamagedReplicasRepairEachOtherWhileGetsReadTheDamage(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{replacesDisk: true})
		ctx, cancel := context.WithCancel(c.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		for index := range 2 {
			readers.Go(func() {
				for key := findDamagedKey(values, index); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					if record, err := c.Store.Get(ctx, []byte(key)); ctx.Err() == nil && assert.NoError(c, err) {
						assert.Equal(c, values[key], record.Value)
					}
				}
			})
		}
		c.requireRepair(values, 3)
	})
}

// The patch is read at one log index and installed at a later one. The writes in between must survive.
func TestPatchKeepsTheWritesToItsInterval(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{})
		ctx, cancel := context.WithCancel(c.Context())
		var writers sync.WaitGroup
		var keys [3]string
		var lastValues [3][]byte
		for index := range keys {
			keys[index] = findDamagedKey(values, index)
			writers.Go(func() {
				for count := 0; ctx.Err() == nil; count++ {
					lastValues[index] = fmt.Append(nil, count)
					_, err := c.Store.Put(c.Context(), []byte(keys[index]), lastValues[index])
					assert.NoError(c, err)
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		c.detectDamageByCheck()
		time.Sleep(time.Second)
		cancel()
		writers.Wait()
		for index, key := range keys {
			values[key] = lastValues[index]
		}
		c.requireRepair(values, 3)
	})
}

func TestDamageThatNoPeerCanRepairKeepsItsAlarm(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.damageDifferentBlocks(damageOptions{damagesSameBlock: true})
		c.detectDamageByCheck()
		for range 2 {
			for range 12 {
				time.Sleep(10 * time.Second)
				require.Equal(c, 3, c.countAlarms())
				require.NotEmpty(c, c.FetchStatus().Problems)
			}
			c.StopNodes(1, 2, 3)
			c.StartNodes(1, 2, 3)
		}
	})
}

func TestBlockThatIsDamagedOnEveryReplicaFailsOnlyItsOwnKeys(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{damagesSameBlock: true})
		lostKey := []byte(findDamagedKey(values, 0))
		_, err := c.Store.Get(c.NewTimeoutContext(10*time.Second), lostKey)
		require.ErrorContains(c, err, "corrupt")
		_, err = c.Store.Put(c.NewTimeoutContext(10*time.Second), lostKey, nil, kvclient.IfAbsent())
		require.ErrorContains(c, err, "must read damaged data")
		for _, err = range c.Store.Scan(c.NewTimeoutContext(10*time.Second), kvclient.ScanOptions{}) {
			if err != nil {
				break
			}
		}
		require.Error(c, err, "the scan has skipped the damage")

		delete(values, string(lostKey))
		for key, expected := range values {
			ctx, at := c.NewTimeoutContext(time.Second), position.OfKey([]byte(key))
			record, err := c.Store.Get(ctx, []byte(key))
			require.NoError(c, err)
			require.Equal(c, expected, record.Value)
			page, err := c.Store.ReadPage(ctx, at, kvclient.ScanOptions{Interval: &position.Interval{Start: at, End: at.Successor()}})
			require.NoError(c, err)
			require.Len(c, page.Records, 1)
			_, err = c.Store.Put(ctx, []byte(key), nil, kvclient.IfVersion(record.Version))
			require.NoError(c, err)
		}
	})
}

func TestPartitionServesIntactKeysAfterConditionsReadTheDamageOfEveryReplica(t *testing.T) {
	for _, damagesSameBlock := range []bool{false, true} {
		t.Run(fmt.Sprint("damagesSameBlock=", damagesSameBlock), func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				values := c.damageDifferentBlocks(damageOptions{damagesSameBlock: damagesSameBlock, damagesKeys: true})
				for index := range c.Nodes {
					// The condition fails, or the partition has stopped.
					_, err := c.Store.Put(c.NewTimeoutContext(time.Second), []byte(findDamagedKey(values, index)), nil, kvclient.IfAbsent())
					require.Error(c, err)
				}
				time.Sleep(time.Minute)
				if !damagesSameBlock {
					_, err := c.Store.Get(c.NewTimeoutContext(time.Second), []byte(findDamagedKey(values, 3)))
					require.NoError(c, err)
					c.requireRepair(values, 3)
					return
				}
				time.Sleep(2 * time.Minute)
				_, err := c.Store.Get(c.NewTimeoutContext(time.Minute), []byte(findDamagedKey(values, 3)))
				knownissue.ExpectFailure(c, err)
			})
		})
	}
}

// missWrites damages the same block on nodes 1 and 2, and makes node 3 miss writeCount writes that the logs then lack.
func (c *recoveryCluster) missWrites(writeCount int) (values map[string][]byte) {
	values = c.damageDifferentBlocks(damageOptions{damagesSameBlock: true, intactCount: 1, hasShortPurge: true})
	c.StopNodes(3)
	key := findDamagedKey(values, 1)
	for count := range writeCount {
		values[key] = fmt.Append(nil, count)
		_, err := c.Store.Put(c.Context(), []byte(key), values[key])
		require.NoError(c, err)
	}
	time.Sleep(time.Minute) // The purge removes those writes from the logs.
	c.StartNodes(3)
	c.detectDamageByCheck()
	return values
}

func TestIntactReplicaThatNeedsASnapshotRepairsItsPeers(t *testing.T) {
	for _, writeCount := range []int{1, 200} {
		recoverytest.Run(t, 3, func(c *recoveryCluster) { c.requireRepair(c.missWrites(writeCount), 3) })
	}
}

func TestIntactReplicaThatIsBehindTheDeduplicationTableRepairsItsPeers(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.missWrites(300)
		time.Sleep(3 * time.Minute)
		_, err := c.Store.Get(c.NewTimeoutContext(time.Minute), []byte(findDamagedKey(values, 0)))
		knownissue.ExpectFailure(c, err)
	})
}

func TestDeletedValueLeavesAFileWithABlockThatIsDamagedOnEveryReplica(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		values := c.damageDifferentBlocks(damageOptions{damagesSameBlock: true, hasShortPurge: true})
		intactKey := findDamagedKey(values, 2)
		require.NoError(c, c.Store.Delete(c.Context(), []byte(intactKey)))
		time.Sleep(time.Minute)
		synctest.Wait()
		var violation error
		if paths := virtualcluster.FindFilesWith(c.T, c.Nodes[0].Disk, blockDirectory, values[intactKey][:32]); len(paths) > 0 {
			violation = fmt.Errorf("the deleted value outlasts purge-after in %v", paths)
		}
		knownissue.ExpectFailure(c, violation)
	})
}
