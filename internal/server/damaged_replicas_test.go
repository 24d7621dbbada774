package server_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

const (
	blockDirectory   = "/data/v1/store/blocks"
	largeRecordCount = 8
)

// damageDifferentBlocks gives each node a flipped bit in another block of one file, in its keys or in its values.
// If replacesDisk, node 3 starts on an empty disk instead. It returns the random records, which each fill a block.
func (c *recoveryCluster) damageDifferentBlocks(damagesKeys, replacesDisk bool) (values map[string][]byte) {
	require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", "30s")) // A purge writes the records to block files.
	random := rand.NewChaCha8([32]byte{})
	var keys []string
	values = map[string][]byte{}
	for range largeRecordCount {
		key, value := fmt.Sprintf("%x", random.Uint64()), make([]byte, 256<<10)
		_, _ = random.Read(value)
		_, err := c.store.Put(c.Context(), []byte(key), value)
		require.NoError(c, err)
		keys, values[key] = append(keys, key), value
	}
	slices.SortFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	time.Sleep(time.Minute)
	require.NoError(c, c.admin.SetSetting(c.Context(), "purge-after", "24h"))
	time.Sleep(5 * time.Second)
	synctest.Wait()
	for index, node := range c.nodes {
		key := keys[2*index+1]
		pattern := values[key][1000:][:32]
		if damagesKeys {
			pattern = []byte(key)
		}
		editFilesWith(c.T, node.disk, blockDirectory, pattern, func(suffix []byte) { suffix[0] ^= 1 })
	}
	if replacesDisk {
		node := c.nodes[2]
		require.NoError(c, node.stop())
		node.disk = newFaultyDisk()
		node.config.FS = node.disk
		node.start()
	}
	return values
}

// waitForIntactReplica scans until a scan succeeds and a replica has been rebuilt, which takes every block.
// It fails the test on a wrong answer, and returns an error after 10 minutes.
func (c *recoveryCluster) waitForIntactReplica(values map[string][]byte) (err error) {
	isRebuilt := func(node *testNode) bool {
		names, _ := node.disk.List("/data/v1/store/set-aside") // The directory is absent until then.
		return len(names) > 0
	}
	for deadline := time.Now().Add(10 * time.Minute); time.Now().Before(deadline); {
		// Frequent scans could take each new leader out of service before it has sent a snapshot.
		time.Sleep(90 * time.Second)
		count := 0
		for record, scanErr := range c.store.Scan(c.newTimeoutContext(10*time.Second), kvclient.ScanOptions{}) {
			if err = scanErr; err != nil {
				break
			}
			if expected, isLarge := values[string(record.Key)]; isLarge {
				require.Equal(c, expected, record.Value)
			}
			count++
		}
		if err == nil {
			require.Equal(c, recordCount+largeRecordCount, count)
			if slices.ContainsFunc(c.nodes, isRebuilt) {
				return nil
			}
		}
	}
	return errors.Join(errors.New("no replica is rebuilt, although each block is intact on one"), err)
}

func TestReplicasWithDifferentDamagedValuesRepairEachOther(t *testing.T) {
	for _, replacesDisk := range []bool{false, true} {
		t.Run(fmt.Sprint("replacesDisk=", replacesDisk), func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				require.NoError(c, c.waitForIntactReplica(c.damageDifferentBlocks(false, replacesDisk)))
			})
		})
	}
}

func TestReplicasWithDifferentDamagedKeysRepairEachOther(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		knownissue.ExpectFailure(c, c.waitForIntactReplica(c.damageDifferentBlocks(true, true)))
	})
}
