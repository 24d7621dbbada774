package jobmodel

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
)

var (
	freshSeedCount = flag.Int("fresh-seeds", 0, "run this many random seeds in place of the fixed ones")
	selectedSeed   = flag.Uint64("seed", 0, "run only this seed; goroutine scheduling still varies between runs")
)

// runSeeds calls test in a bubble for each of the seeds 1 to fixedCount, unless a flag selects others.
func runSeeds(t *testing.T, fixedCount int, test func(*testing.T, *randomSource)) {
	firstSeed, count := uint64(1), fixedCount
	if *selectedSeed != 0 {
		firstSeed, count = *selectedSeed, 1
	} else if *freshSeedCount > 0 {
		firstSeed, count = 1+uint64(rand.Uint32()), *freshSeedCount
	}
	for seed := firstSeed; seed < firstSeed+uint64(count); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, newRandomSource(seed)) })
		})
	}
}

// randomSource is safe for concurrent use.
type randomSource struct {
	mutex  sync.Mutex
	random *rand.Rand
}

func newRandomSource(seed uint64) *randomSource {
	return &randomSource{random: rand.New(rand.NewPCG(seed, 0))}
}

func (r *randomSource) drawNumber(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.IntN(limit)
}

func (r *randomSource) drawChance(percent int) bool { return r.drawNumber(100) < percent }

func drawElement[T any](r *randomSource, elements ...T) T {
	return elements[r.drawNumber(len(elements))]
}
