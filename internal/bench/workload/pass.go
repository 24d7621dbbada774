package workload

import (
	"fmt"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// pass accumulates the pages of one scan, and makes the checks that need no history.
type pass struct {
	name       string
	parameters *Parameters
	layout     Layout
	clock      clock

	mutex       sync.Mutex
	pages       []checker.Page
	returned    bitmap
	rewritten   []Rewritten // By shard.
	findings    Findings
	pageLatency Histogram
}

func newPass(name string, parameters *Parameters, layout Layout, clock clock) *pass {
	return &pass{
		name: name, parameters: parameters, layout: layout, clock: clock,
		returned:  make(bitmap, layout.shardCount*layout.shardSize/bitsPerWord),
		rewritten: make([]Rewritten, layout.shardCount),
	}
}

// addPage verifies and counts the records of page, except those of listings. It is safe for concurrent use.
func (p *pass) addPage(page *kvclient.Page) (recordCount int) {
	window := checker.Window{Start: int64(page.RequestTime.Sub(p.clock.origin)), End: p.clock.read()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.parameters.IsUnordered {
		p.pageLatency.Record(time.Duration(window.End - window.Start))
		p.pages = append(p.pages, checker.Page{Window: window, Interval: page.Interval})
		p.checkOrder(page)
	}
	for index := range page.Records {
		if record := &page.Records[index]; !isListedKey(record.Key) {
			p.addRecord(record)
			recordCount++
		}
	}
	return recordCount
}

func (p *pass) checkOrder(page *kvclient.Page) {
	var previousHash uint64
	for index := range page.Records {
		key := page.Records[index].Key
		hash := position.HashKey(key)
		// Between the first and the last record, the order implies the bounds.
		isEdge := index == 0 || index == len(page.Records)-1
		isDescending := hash < previousHash || (hash == previousHash && index > 0 && string(key) < string(page.Records[index-1].Key))
		if isDescending || (isEdge && !page.Interval.ContainsKey(hash, key)) {
			p.report(checker.Misplaced, key, fmt.Sprintf("record %d of page %v", index, page.Interval))
		}
		previousHash = hash
	}
}

func (p *pass) addRecord(record *kvclient.Record) {
	index, ok := photo.ParseKey(record.Key)
	if !ok || index >= uint64(len(p.returned)*bitsPerWord) {
		if isInDeletedRun(record.Key) {
			p.report(checker.Resurrected, record.Key, "the key was deleted before the scan")
		} else if ok || !p.parameters.HasForeignKeys {
			p.report(checker.Corrupt, record.Key, "no writer produced the key")
		}
		return
	}
	if p.returned.contains(int(index)) {
		p.report(checker.Repeated, record.Key, "the key was returned before")
		return
	}
	p.returned.add(int(index))
	revision, ok := parseRevision(record, index)
	if !ok {
		p.findings.add(describeCorruption(record, p.name))
	} else if revision != 0 {
		rewritten := &p.rewritten[int(index)/p.layout.shardSize]
		rewritten.Offsets = append(rewritten.Offsets, uint32(int(index)%p.layout.shardSize))
		rewritten.Revisions = append(rewritten.Revisions, revision)
		rewritten.Versions = append(rewritten.Versions, record.Version)
	}
}

func (p *pass) report(rule checker.Rule, key []byte, detail string) {
	p.findings.add(checker.Violation{Rule: rule, Key: string(key), Detail: p.name + ": " + detail})
}

// finish checks that the pages tile interval, and returns the part of the pass in each shard.
func (p *pass) finish(interval position.Interval, isComplete bool) []*ShardPass {
	if p.parameters.IsUnordered && isComplete {
		// The whole pass counts as one page that may be arbitrarily stale.
		p.pages = []checker.Page{{Window: checker.Window{Start: int64(-24 * time.Hour), End: p.clock.read()}, Interval: position.All()}}
	}
	for _, violation := range checker.CheckTiling(interval, p.pages, !isComplete) {
		p.report(violation.Rule, nil, violation.Detail)
	}
	bounds := make([]PageBounds, len(p.pages))
	for index, page := range p.pages {
		bounds[index] = PageBounds{Window: page.Window, Start: page.Interval.Start.Encode(), End: page.Interval.End.Encode()}
	}
	parts := make([]*ShardPass, p.layout.shardCount)
	wordCount := p.layout.shardSize / bitsPerWord
	for shard := range parts {
		parts[shard] = &ShardPass{Name: p.name, Pages: bounds, Returned: p.returned[shard*wordCount:][:wordCount], Rewritten: p.rewritten[shard]}
	}
	return parts
}
