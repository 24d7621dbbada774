package testcluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

// MakeKeys returns count keys that start with prefix, in position order.
func MakeKeys(prefix string, count int) []string {
	keys := make([]string, count)
	for i := range keys {
		keys[i] = fmt.Sprintf("%s%07d", prefix, i)
	}
	return SortKeys(keys)
}

// SortKeys returns the keys of all lists in position order.
func SortKeys(lists ...[]string) []string {
	type hashedKey struct {
		hash uint64
		key  string
	}
	keys := slices.Concat(lists...)
	hashed := make([]hashedKey, len(keys))
	for i, key := range keys {
		hashed[i] = hashedKey{position.HashKey([]byte(key)), key}
	}
	slices.SortFunc(hashed, func(a, b hashedKey) int { return cmp.Or(cmp.Compare(a.hash, b.hash), strings.Compare(a.key, b.key)) })
	for i := range keys {
		keys[i] = hashed[i].key
	}
	return keys
}

// ListKeys returns the keys of records.
func ListKeys(records []client.Record) []string {
	keys := make([]string, len(records))
	for i, record := range records {
		keys[i] = string(record.Key)
	}
	return keys
}

// PutKeys stores makeValue(i) under keys[i].
func (c *Cluster) PutKeys(t testing.TB, keys []string, makeValue func(index int) []byte) {
	t.Helper()
	c.applyMutations(t, len(keys), func(i int) client.Mutation { return client.Mutation{Key: []byte(keys[i]), Value: makeValue(i)} })
}

// DeleteKeys deletes keys.
func (c *Cluster) DeleteKeys(t testing.TB, keys []string) {
	t.Helper()
	c.applyMutations(t, len(keys), func(i int) client.Mutation { return client.Mutation{Key: []byte(keys[i]), Delete: true} })
}

func (c *Cluster) applyMutations(t testing.TB, count int, makeMutation func(index int) client.Mutation) {
	t.Helper()
	const maxBatchMutations, maxBatchSize = 2000, 2 << 20
	var batches errgroup.Group
	batches.SetLimit(4)
	for index := 0; index < count; {
		var batch []client.Mutation
		for size := 0; index < count && len(batch) < maxBatchMutations && size < maxBatchSize; index++ {
			mutation := makeMutation(index)
			batch, size = append(batch, mutation), size+len(mutation.Key)+len(mutation.Value)
		}
		batches.Go(func() error {
			_, err := c.Client.Batch(t.Context(), batch)
			return err
		})
	}
	require.NoError(t, batches.Wait())
}
