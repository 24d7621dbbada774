package workload

import (
	"fmt"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/position"
)

// ShardPass is what one pass returned of one shard.
type ShardPass struct {
	Name        string
	ClockOffset ClockOffset
	// Pages are sorted by position. Those of an interrupted pass leave gaps.
	Pages []PageBounds
	// Returned holds the offset of each key that was returned.
	Returned bitmap
	Rewritten
	// IsRestored means that the pass has read the restore of an export, whose start and end are the window of each page.
	IsRestored bool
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
		page.Interval.Start, err = position.Decode(bounds.Start)
		if err != nil {
			return nil, err
		}
		page.Interval.End, err = position.Decode(bounds.End)
		if err != nil {
			return nil, err
		}
	}
	return pages, nil
}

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
	isRewritten := make(bitmap, len(pass.Returned))
	for _, offset := range pass.Offsets {
		if int(offset) >= len(s.histories) {
			return findings, fmt.Errorf("%s has offset %d in a shard of %d keys", pass.Name, offset, len(s.histories))
		}
		isRewritten.add(int(offset))
	}
	if pass.IsRestored {
		s.adaptRestoredPass(pass, pages)
	}
	batch := observationBatch{shard: s, pages: checker.NewPageIndex(pages), source: pass.Name, findings: &findings}
	for index, offset := range pass.Offsets {
		batch.add(int(offset), checker.Observation{IsPresent: true, ValueID: uint64(pass.Revisions[index]), Version: pass.Versions[index]})
	}
	for offset := range s.histories {
		isReturned := pass.Returned.contains(offset)
		isUnchanged := s.histories[offset].Load() == nil && isReturned == (offset < s.loadedCount)
		if !isUnchanged && !isRewritten.contains(offset) {
			batch.add(offset, checker.Observation{IsPresent: isReturned})
		}
	}
	batch.check()
	return findings, nil
}

// observationBatchSize observations take about 20 µs to check, after which the thread yields.
const observationBatchSize = 128

// observationBatch checks the keys of a pass in stages. One key costs five dependent cache misses, and a
// short loop over many keys lets the CPU overlap those of one stage.
type observationBatch struct {
	shard    *shard
	pages    checker.PageIndex
	source   string
	findings *Findings

	count   int
	entries [observationBatchSize]batchEntry
	// prefetchSum keeps the compiler from removing the loads that prefetch histories.
	prefetchSum int64
}

type batchEntry struct {
	offset      int
	observation checker.Observation
	key         [photo.KeySize]byte
	hash        uint64
	// page is nil if the pass has not covered the key.
	page    *checker.Page
	history *keyHistory
}

// add queues an observation without its window, which is that of the page that covers the key.
func (b *observationBatch) add(offset int, observation checker.Observation) {
	entry := &b.entries[b.count]
	entry.offset, entry.observation = offset, observation
	entry.hash = position.HashKey(photo.AppendKey(entry.key[:0], b.shard.getIndex(offset)))
	if b.count++; b.count == len(b.entries) {
		b.check()
	}
}

// check checks and removes the queued observations.
func (b *observationBatch) check() {
	entries := b.entries[:b.count]
	for index := range entries {
		entry := &entries[index]
		entry.page = b.pages.FindPage(entry.hash, entry.key[:])
	}
	b.prefetchHistories(entries)
	for index := range entries {
		if entry := &entries[index]; entry.page != nil {
			entry.observation.Window, entry.observation.HasValue = entry.page.Window, entry.observation.IsPresent
			b.shard.checkObservation(entry.offset, entry.observation, b.source, b.findings)
		}
	}
	b.count = 0
	yieldThread()
}

func (b *observationBatch) prefetchHistories(entries []batchEntry) {
	for index := range entries {
		entry := &entries[index]
		if entry.history = nil; entry.page != nil {
			entry.history = b.shard.histories[entry.offset].Load()
		}
	}
	var writes [observationBatchSize]*checker.Operation
	for index := range entries {
		if history := entries[index].history; history != nil {
			writes[index] = history.firstWrite.Load()
		}
	}
	for _, write := range writes {
		if write != nil {
			b.prefetchSum += write.Start + int64(write.Version)
		}
	}
}
