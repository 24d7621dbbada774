package atomic

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
)

func TestCommitAppliesAllMutationsOrNone(t *testing.T) {
	runCluster(t, func(c testCluster) {
		ownerVersion, oldVersion, quotaVersion := c.put("{u}/owner", "active"), c.put("{u}/album/a", "photo"), c.put("{u}/quota", "10")
		mutations := []kvclient.Mutation{
			{Key: []byte("{u}/album/b"), Value: []byte("photo"), IfAbsent: true},
			{Key: []byte("{u}/owner"), CheckOnly: true, IfVersion: ownerVersion + 1},
			{Key: []byte("{u}/album/a"), Delete: true, IfVersion: oldVersion},
			newAdd("{u}/quota", -3),
		}
		result, err := c.Store.Commit(c.Context(), mutations)
		require.ErrorIs(c, err, kvclient.ErrConditionFailed)
		require.Equal(c, kvclient.BatchResult{Failures: []kvclient.Failure{{Index: 1, Err: kvclient.ErrConditionFailed}}, SkippedCount: 1}, result)
		c.requireRecord("{u}/album/a", "photo", oldVersion)
		c.requireRecord("{u}/album/b", "", 0)
		c.requireRecord("{u}/quota", "10", quotaVersion)

		mutations[1].IfVersion = ownerVersion
		result, err = c.Store.Commit(c.Context(), mutations)
		require.NoError(c, err)
		require.Equal(c, []int64{0, 0, 0, 7}, result.Sums)
		require.Zero(c, result.Versions[1])
		c.requireRecord("{u}/album/b", "photo", result.Versions[0])
		c.requireRecord("{u}/owner", "active", ownerVersion)
		c.requireRecord("{u}/album/a", "", 0)
		c.requireRecord("{u}/quota", "7", result.Versions[3])

		_, err = c.Store.Commit(c.Context(), []kvclient.Mutation{newPut("{u}/new", "value"), newAdd("{u}/owner", 1)})
		require.ErrorIs(c, err, kvclient.ErrNotInteger)
		c.requireRecord("{u}/new", "", 0)
	})
}

func TestBatchSkipsOnlyTheFailedMutations(t *testing.T) {
	runCluster(t, func(c testCluster) {
		staleVersion := c.put("edited", "old")
		editedVersion, keptVersion, maxVersion := c.put("edited", "edit"), c.put("kept", "old"), c.put("max", fmt.Sprint(math.MaxInt64))
		result, err := c.Store.Batch(c.Context(), []kvclient.Mutation{
			withVersion(newPut("edited", "backfill"), staleVersion), withVersion(newPut("kept", "backfill"), keptVersion),
			withVersion(newPut("deleted", "backfill"), keptVersion), newAdd("max", 1), newAdd("key1", 1), newAdd("counter", -4), newAdd("zero", 0),
		})
		require.NoError(c, err)
		require.Equal(c, []kvclient.Failure{{Index: 0, Err: kvclient.ErrConditionFailed}, {Index: 2, Err: kvclient.ErrConditionFailed},
			{Index: 3, Err: kvclient.ErrOverflow}, {Index: 4, Err: kvclient.ErrNotInteger}}, result.Failures)
		require.Equal(c, []int64{0, 0, 0, 0, 0, -4, 0}, result.Sums)
		c.requireRecord("edited", "edit", editedVersion)
		c.requireRecord("kept", "backfill", result.Versions[1])
		c.requireRecord("deleted", "", result.Versions[2])
		c.requireRecord("max", fmt.Sprint(math.MaxInt64), maxVersion)
		c.requireRecord("counter", "-4", result.Versions[5])
		c.requireRecord("zero", "0", result.Versions[6])
	})
}

func TestInvalidBatchesHaveNoEffect(t *testing.T) {
	runCluster(t, func(c testCluster) {
		first, key := newPut("{u}/first", "value"), []byte("{u}/second")
		invalidAnywhere := []kvclient.Mutation{
			{Key: key, IfAbsent: true, IfVersion: 1}, {Key: key, Add: new(int64), Value: []byte("1")}, {Key: key, Add: new(int64), Delete: true},
			{Key: key, CheckOnly: true}, {Key: key, CheckOnly: true, IfAbsent: true, Delete: true}, newAdd("{u}/first", 1), withVersion(first, 1), {},
		}
		for _, second := range append(invalidAnywhere, first, newPut("{v}/second", ""), newPut("u", "")) {
			_, err := c.Store.Commit(c.Context(), []kvclient.Mutation{first, second})
			require.ErrorIs(c, err, kvclient.ErrInvalidArgument, "%+v", second)
		}
		for _, second := range append(invalidAnywhere, kvclient.Mutation{Key: key, CheckOnly: true, IfAbsent: true}) {
			for _, mutations := range [][]kvclient.Mutation{{first, second}, {second, first}} {
				_, err := c.Store.Batch(c.Context(), mutations)
				require.ErrorIs(c, err, kvclient.ErrInvalidArgument, "%+v", second)
			}
		}
		c.requireRecord("{u}/first", "", 0)
	})
}

func TestLargestCommitFitsTheSmallestNode(t *testing.T) {
	runCluster(t, func(c testCluster) {
		random := rand.NewChaCha8([32]byte{})
		for _, count := range []int{4, kvclient.MaxAtomicMutations} {
			mutations, remainingSize := make([]kvclient.Mutation, count), kvclient.MaxAtomicSize
			for i := range mutations {
				key := fmt.Append(nil, "{u}/", count, "/", i)
				mutations[i] = kvclient.Mutation{Key: key, Value: make([]byte, remainingSize/(count-i)-len(key)), IfAbsent: true}
				_, _ = random.Read(mutations[i].Value)
				remainingSize -= len(key) + len(mutations[i].Value)
			}
			_, err := c.Store.Commit(c.Context(), append(slices.Clone(mutations), newPut("{u}", "")))
			require.ErrorIs(c, err, kvclient.ErrTooLarge)
			result, err := c.Store.Commit(c.Context(), mutations)
			require.NoError(c, err)
			for _, node := range c.Nodes {
				c.Restart(node)
				record, err := c.Store.Get(c.Context(), mutations[count-1].Key)
				require.NoError(c, err)
				require.True(c, record.Version == result.Versions[count-1] && bytes.Equal(record.Value, mutations[count-1].Value))
			}
		}
		report, err := c.Admin.CheckCluster(c.Context(), func(int, int) {})
		require.NoError(c, err)
		require.Empty(c, append(report.Differences, report.Incomplete...))
	}, func(config *server.Config) { config.Memory = server.MinMemory })
}

func TestConcurrentAddsGetDistinctSums(t *testing.T) {
	runCluster(t, func(c testCluster) {
		const writerCount, addCount = 16, 20
		var writers sync.WaitGroup
		sums := make([]int64, writerCount*addCount)
		for writer := range writerCount {
			write := []func(testCluster, kvclient.Mutation) (kvclient.BatchResult, error){commitOne, batchOne}[writer%2]
			writers.Go(func() {
				for i := range addCount {
					if result, err := write(c, newAdd("counter", 1)); assert.NoError(c, err) {
						sums[writer*addCount+i] = result.Sums[0]
					}
				}
			})
		}
		writers.Wait()
		slices.Sort(sums)
		for i, sum := range sums {
			require.EqualValues(c, i+1, sum)
		}
	})
}

func commitOne(c testCluster, mutation kvclient.Mutation) (kvclient.BatchResult, error) {
	return c.Store.Commit(c.Context(), []kvclient.Mutation{mutation})
}

func batchOne(c testCluster, mutation kvclient.Mutation) (kvclient.BatchResult, error) {
	return c.Store.Batch(c.Context(), []kvclient.Mutation{mutation})
}

// The records are small, and so far below the size of a bulk write.
func TestManyConditionsAreBulkWorkInSmallRequests(t *testing.T) {
	runCluster(t, func(c testCluster) {
		countBulkRequests := func(write writeFunc, mutationCount int, isConditional bool) (count int) {
			mutations := make([]kvclient.Mutation, mutationCount)
			for i := range mutations {
				mutations[i] = kvclient.Mutation{Key: fmt.Append(nil, "{u}/", i), Delete: true, IfAbsent: isConditional}
			}
			earlierCount := c.SumMetric("telwick_bulk_writes_total")
			_, err := write(c.Store, c.Context(), mutations)
			require.NoError(c, err)
			return int(c.SumMetric("telwick_bulk_writes_total") - earlierCount)
		}
		require.Zero(c, countBulkRequests((*kvclient.Client).Batch, 480, false))
		require.Zero(c, countBulkRequests((*kvclient.Client).Batch, 31, true))
		require.Zero(c, countBulkRequests((*kvclient.Client).Commit, 480, true))
		require.Equal(c, 1, countBulkRequests((*kvclient.Client).Batch, 32, true))
		require.Equal(c, 10, countBulkRequests((*kvclient.Client).Batch, 480, true))
	})
}
