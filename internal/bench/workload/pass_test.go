package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// BenchmarkVerifyPass measures both halves of the verification, with one key in 20 rewritten.
func BenchmarkVerifyPass(b *testing.B) {
	const keyCount, pageRecords = 200_000, 500
	parameters, layout, clock := &Parameters{KeyCount: keyCount}, NewLayout(keyCount, 1), clock{origin: time.Now()}
	shard, records := newShard(layout, 0, clock), map[string]kvclient.Record{}
	for offset := range keyCount {
		var write checker.Operation
		if offset%20 == 0 {
			write = shard.beginWrite(offset, checker.Put, false)
		}
		key := shard.formatKey(offset)
		records[string(key)] = kvclient.Record{Key: key, Value: parameters.generateValue(uint64(offset), write.ValueID)}
	}
	var pages []*kvclient.Page
	for chunk := range slices.Chunk(selectRecords(records, position.All()), pageRecords) {
		interval := position.All()
		if len(pages) > 0 {
			interval.Start = position.OfKey(chunk[0].Key)
			pages[len(pages)-1].Interval.End = interval.Start
		}
		pages = append(pages, &kvclient.Page{Interval: interval, Records: chunk, RequestTime: time.Now()})
	}
	buffer := make([]byte, 0, 2048*pageRecords)
	var scannerTime, writerTime time.Duration
	for b.Loop() {
		current := newPass("pass", parameters, layout, clock)
		for _, page := range pages {
			decoded := copyPage(page, buffer)
			start := time.Now()
			current.addPage(decoded)
			scannerTime += time.Since(start)
		}
		start := time.Now()
		findings, err := shard.checkPass(current.finish(position.All(), true)[0])
		writerTime += time.Since(start)
		require.NoError(b, err)
		require.Empty(b, append(findings.Examples, current.findings.Examples...))
	}
	b.ReportMetric(float64(scannerTime)/float64(b.N*keyCount), "scanner-ns/record")
	b.ReportMetric(float64(writerTime)/float64(b.N*keyCount), "writer-ns/record")
}

// copyPage leaves the records adjacent in buffer and in the CPU's cache, as decoding does.
func copyPage(page *kvclient.Page, buffer []byte) *kvclient.Page {
	copied := &kvclient.Page{Interval: page.Interval, RequestTime: page.RequestTime}
	for _, record := range page.Records {
		start := len(buffer)
		buffer = append(append(buffer, record.Key...), record.Value...)
		copied.Records = append(copied.Records, kvclient.Record{Key: buffer[start:][:len(record.Key)], Value: buffer[start+len(record.Key):]})
	}
	return copied
}
