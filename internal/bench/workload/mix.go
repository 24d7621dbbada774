package workload

import (
	"math"
	"math/rand/v2"
	"sync"

	"github.com/telwick/telwick/internal/bench/checker"
)

const (
	// reinsertRatio is the number of reinserts for each delete.
	reinsertRatio = 0.8
	// Conditional writes go to a few keys, so that they conflict, but not to the busiest ones, whose
	// long histories they would make expensive to search.
	firstConditionalRank, conditionalRankCount = 100, 64
)

// plannedWrite is one write before it is sent.
type plannedWrite struct {
	offset                 int
	kind                   checker.Kind
	isConditional, isLarge bool
}

// operationMix draws the keys and the kinds of one writer's operations.
type operationMix struct {
	parameters             *Parameters
	loadedCount, shardSize int

	mutex          sync.Mutex
	random         *rand.Rand
	insertedCount  int
	deletedOffsets []int
}

// SumShares returns the share of the writes that are not plain overwrites. It must not exceed 1.
func (p *Parameters) SumShares() float64 {
	return p.InsertShare + p.DeleteShare*(1+reinsertRatio) + p.ConditionalShare + p.HotKeyShare + p.LargeValueShare
}

func (m *operationMix) planWrite() plannedWrite {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	draw := m.random.Float64()
	isDrawn := func(share float64) bool {
		draw -= share
		return draw < 0 && draw+share >= 0
	}
	write := plannedWrite{kind: checker.Put}
	switch p := m.parameters; {
	case isDrawn(p.InsertShare) && m.loadedCount+m.insertedCount < m.shardSize:
		write.offset = m.loadedCount + m.insertedCount
		m.insertedCount++
	case isDrawn(p.DeleteShare) && len(m.deletedOffsets) < m.loadedCount/10+1:
		write.offset, write.kind = m.random.IntN(m.loadedCount+m.insertedCount), checker.Delete
		m.deletedOffsets = append(m.deletedOffsets, write.offset)
	case isDrawn(p.DeleteShare*reinsertRatio) && len(m.deletedOffsets) > 0:
		write.offset, m.deletedOffsets = m.deletedOffsets[0], m.deletedOffsets[1:]
	case isDrawn(p.ConditionalShare):
		write.offset, write.isConditional = m.convertRank(firstConditionalRank+m.random.IntN(conditionalRankCount)), true
		if m.random.IntN(10) == 0 {
			write.kind = checker.Delete
		}
	case isDrawn(p.HotKeyShare):
		write.offset = m.convertRank(0)
	case isDrawn(p.LargeValueShare):
		write.offset, write.isLarge = m.random.IntN(m.loadedCount), true
	default:
		write.offset = m.drawSkewedLocked()
	}
	return write
}

func (m *operationMix) planRead() (offset int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.drawSkewedLocked()
}

// drawSkewedLocked inverts the continuous Zipf distribution; rand.Zipf needs an exponent above 1.
func (m *operationMix) drawSkewedLocked() (offset int) {
	power := 1 - m.parameters.ZipfExponent
	total := math.Pow(float64(m.loadedCount+1), power) - 1
	return m.convertRank(int(math.Pow(total*m.random.Float64()+1, 1/power)) - 1)
}

// convertRank permutes the ranks, so that busy keys are not adjacent in a store sorted by key.
func (m *operationMix) convertRank(rank int) (offset int) {
	const prime = 2654435761
	return int(uint64(rank) * prime % uint64(m.loadedCount))
}
