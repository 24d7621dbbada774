package bufferpool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBuffersAreExclusiveAndIdleMemoryIsBounded(t *testing.T) {
	const maxIdleSize = 100_000
	rapid.Check(t, func(t *rapid.T) {
		pool := New(maxIdleSize)
		var held []*[]byte
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 2*maxIdleSize)).Draw(t, "sizes") {
			buffer := pool.Get(size)
			require.Len(t, *buffer, size)
			require.LessOrEqual(t, cap(*buffer), max(minBufferSize, size*3/2))
			require.False(t, slices.Contains(held, buffer))
			held = append(held, buffer)
			for len(held) > 0 && rapid.Bool().Draw(t, "put") {
				pool.Put(held[0])
				held = held[1:]
			}
			idleSize := 0
			for _, idle := range pool.idle {
				idleSize += cap(*idle)
			}
			require.LessOrEqual(t, idleSize, maxIdleSize)
		}
	})
}

func TestMostRecentBufferIsReusedFirst(t *testing.T) {
	pool := New(1 << 20)
	older, newer := pool.Get(10_000), pool.Get(10_000)
	pool.Put(older)
	pool.Put(newer)
	require.Same(t, newer, pool.Get(9_000))
	require.Same(t, older, pool.Get(10_000))
}
