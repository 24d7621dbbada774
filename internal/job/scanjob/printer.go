package scanjob

import (
	"sync"
	"sync/atomic"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// maxQueuedChunkCount bounds the chunks that are being encoded or wait to be written.
	maxQueuedChunkCount = 8
	// recordOverhead is about the size of an encoded record without its key and value.
	recordOverhead = 64
)

// chunk holds all records of an interval.
type chunk struct {
	records  []kvclient.Record
	interval position.Interval
	// size estimates the encoded bytes.
	size int
}

// format is an encoding of the output.
type format interface {
	// getChunkSize returns the size at which a chunk ends.
	getChunkSize() int
	// encode is called concurrently. Its result, which does not refer to the records, writes the chunk.
	encode(chunk) (write func() error)
	// finish ends the output, unless a write has failed.
	finish(isComplete bool) error
}

// printer counts records and prints them, for concurrent callers. It encodes chunks of records in parallel,
// and writes them in the order of each call.
type printer struct {
	// format is nil if records are only counted.
	format format
	count  atomic.Int64
	// Each element of chunks receives the result of one call of format.encode.
	chunks chan chan func() error
	// done is closed when the writer ends, and err is set before.
	done chan struct{}
	err  error
}

// startPrinter returns a printer that the caller must finish.
func startPrinter(format format) *printer {
	p := &printer{format: format, chunks: make(chan chan func() error, maxQueuedChunkCount), done: make(chan struct{})}
	go func() {
		defer close(p.done)
		for encoded := range p.chunks {
			write := <-encoded
			if p.err = write(); p.err != nil {
				return
			}
		}
	}()
	return p
}

// printRecords takes all records of interval, and does not refer to them after it returns.
func (p *printer) printRecords(records []kvclient.Record, interval position.Interval) error {
	p.count.Add(int64(len(records)))
	var encoders sync.WaitGroup
	defer encoders.Wait()
	for p.format != nil && !interval.IsEmpty() {
		count, size := 0, 0
		for maxSize := p.format.getChunkSize(); count < len(records) && size < maxSize; count++ {
			size += len(records[count].Key) + len(records[count].Value) + recordOverhead
		}
		encoded, selected := make(chan func() error, 1), chunk{records[:count], findFirstPart(interval, records, count), size}
		select {
		case p.chunks <- encoded:
		case <-p.done:
			return p.err
		}
		encoders.Go(func() { encoded <- p.format.encode(selected) })
		records, interval.Start = records[count:], selected.interval.End
	}
	return nil
}

// findFirstPart returns the part of interval that holds the first count of its records. count is 0 only without records.
func findFirstPart(interval position.Interval, records []kvclient.Record, count int) position.Interval {
	if count < len(records) {
		interval.End = position.FindSeparator(position.OfKey(records[count-1].Key), position.OfKey(records[count].Key))
	}
	return interval
}

// finish waits until every record is written, and ends the output.
func (p *printer) finish(isComplete bool) error {
	close(p.chunks)
	<-p.done
	if p.err != nil || p.format == nil {
		return p.err
	}
	return p.format.finish(isComplete)
}
