package workload

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// shard holds the history of the keys of one writer. A key is addressed by its offset in the shard.
type shard struct {
	clock       clock
	firstIndex  uint64
	loadedCount int
	// histories[offset] is nil until the first operation on the key.
	histories []atomic.Pointer[keyHistory]
}

// keyHistory holds the operations on one key. The revision of a put is its index in writes, which
// is also its ValueID. writes[0] stands for the state after loading.
type keyHistory struct {
	mutex         sync.Mutex
	writes, reads []checker.Operation
}

func newShard(layout Layout, index int, clock clock) *shard {
	return &shard{
		clock:       clock,
		firstIndex:  uint64(index * layout.shardSize),
		loadedCount: layout.countLoadedKeys(index),
		histories:   make([]atomic.Pointer[keyHistory], layout.shardSize),
	}
}

func (s *shard) getIndex(offset int) uint64 { return s.firstIndex + uint64(offset) }

func (s *shard) formatKey(offset int) []byte {
	return photo.AppendKey(make([]byte, 0, photo.KeySize), s.getIndex(offset))
}

func (s *shard) createHistory(offset int) *keyHistory {
	initial := checker.Operation{Window: checker.Window{Start: -2, End: -1}, Kind: checker.Put, Outcome: checker.Succeeded}
	if offset >= s.loadedCount {
		initial.Kind = checker.Delete
	}
	return &keyHistory{writes: append(make([]checker.Operation, 0, 2), initial)}
}

func (s *shard) getOrCreateHistory(offset int) *keyHistory {
	if s.histories[offset].Load() == nil {
		s.histories[offset].CompareAndSwap(nil, s.createHistory(offset))
	}
	return s.histories[offset].Load()
}

// beginWrite records a write before it is sent. A conditional write expects the state that the
// latest acknowledged write left.
func (s *shard) beginWrite(offset int, kind checker.Kind, isConditional bool) checker.Operation {
	history := s.getOrCreateHistory(offset)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	write := checker.Operation{Window: checker.Window{Start: s.clock.read()}, Kind: kind, ValueID: uint64(len(history.writes))}
	if isConditional {
		for _, previous := range slices.Backward(history.writes) {
			if previous.Outcome == checker.Succeeded {
				write.IfVersion, write.IfAbsent = previous.Version, previous.Version == 0
				break
			}
		}
	}
	history.writes = append(history.writes, write)
	return write
}

// finishWrite replaces the result of beginWrite with write, which has its outcome.
func (s *shard) finishWrite(offset int, write checker.Operation) {
	history := s.histories[offset].Load()
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.writes[write.ValueID] = write
}

func (s *shard) recordRead(offset int, read checker.Operation) {
	history := s.getOrCreateHistory(offset)
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.reads = append(history.reads, read)
}

// checkObservation adds a violation to findings if observation contradicts the history of its key.
func (s *shard) checkObservation(offset int, observation checker.Observation, source string, findings *Findings) {
	history := s.histories[offset].Load()
	if history == nil {
		history = s.createHistory(offset)
	}
	history.mutex.Lock()
	violation := checker.CheckObservation(history.writes, observation)
	history.mutex.Unlock()
	if violation != nil {
		findings.add(checker.Violation{Rule: violation.Rule, Key: string(s.formatKey(offset)), Detail: source + ": " + violation.Detail})
	}
}

// checkLinearizability requires that no operation is in progress.
func (s *shard) checkLinearizability(offset int, findings *Findings) {
	history := s.histories[offset].Load()
	if history == nil {
		return
	}
	if violation := checker.CheckLinearizability(slices.Concat(history.writes, history.reads)); violation != nil {
		violation.Key = string(s.formatKey(offset))
		findings.add(*violation)
	}
}

// ShardPass is what one pass returned of one shard.
type ShardPass struct {
	Name        string
	ClockOffset ClockOffset
	// Pages are sorted by position. Those of an interrupted pass leave gaps.
	Pages []PageBounds
	// Returned holds the offset of each key that was returned.
	Returned bitmap
	Rewritten
}

// Rewritten lists the returned records whose revision is not 0. Columns encode faster than rows.
type Rewritten struct {
	Offsets, Revisions []uint32
	Versions           []uint64
}

// PageBounds is a page without its records. Its positions are encoded.
type PageBounds struct {
	Window     checker.Window
	Start, End []byte
}

func (p *ShardPass) decodePages() ([]checker.Page, error) {
	pages := make([]checker.Page, len(p.Pages))
	for index, bounds := range p.Pages {
		page := &pages[index]
		page.Window = p.ClockOffset.convert(bounds.Window)
		var err error
		if page.Interval.Start, err = position.Decode(bounds.Start); err != nil {
			return nil, err
		}
		if page.Interval.End, err = position.Decode(bounds.End); err != nil {
			return nil, err
		}
	}
	return pages, nil
}

// observationsPerYield observations take about 100 µs to check.
const observationsPerYield = 128

// checkPass compares every key of the shard that a page of pass covers with its history.
func (s *shard) checkPass(pass *ShardPass) (Findings, error) {
	var findings Findings
	if len(pass.Returned)*bitsPerWord != len(s.histories) || len(pass.Revisions) != len(pass.Offsets) || len(pass.Versions) != len(pass.Offsets) {
		return findings, fmt.Errorf("%s does not match a shard of %d keys", pass.Name, len(s.histories))
	}
	pages, err := pass.decodePages()
	if err != nil {
		return findings, err
	}
	var key []byte
	observedCount := 0
	observe := func(offset int, observation checker.Observation) {
		if observedCount++; observedCount%observationsPerYield == 0 {
			yieldThread()
		}
		key = photo.AppendKey(key[:0], s.getIndex(offset))
		if page := checker.FindPage(pages, key); page != nil {
			observation.Window, observation.HasValue = page.Window, observation.IsPresent
			s.checkObservation(offset, observation, pass.Name, &findings)
		}
	}
	isRewritten := make(bitmap, len(pass.Returned))
	for index, offset := range pass.Offsets {
		if int(offset) >= len(s.histories) {
			return findings, fmt.Errorf("%s has offset %d in a shard of %d keys", pass.Name, offset, len(s.histories))
		}
		isRewritten.add(int(offset))
		observe(int(offset), checker.Observation{IsPresent: true, ValueID: uint64(pass.Revisions[index]), Version: pass.Versions[index]})
	}
	for offset := range s.histories {
		isReturned := pass.Returned.contains(offset)
		isUnchanged := s.histories[offset].Load() == nil && isReturned == (offset < s.loadedCount)
		if !isUnchanged && !isRewritten.contains(offset) {
			observe(offset, checker.Observation{IsPresent: isReturned})
		}
	}
	return findings, nil
}

// parseRevision returns the revision of record if it is an intact value of the key with index.
func parseRevision(record *kvclient.Record, index uint64) (uint32, bool) {
	valueIndex, revision, ok := photo.ParseValue(record.Value)
	return uint32(revision), ok && valueIndex == index
}

func describeCorruption(record *kvclient.Record, source string) checker.Violation {
	detail := fmt.Sprintf("%s: no writer produced the value %.60q of %d bytes for this key", source, record.Value, len(record.Value))
	return checker.Violation{Rule: checker.Corrupt, Key: string(record.Key), Detail: detail}
}
