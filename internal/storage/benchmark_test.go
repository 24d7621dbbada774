package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/position"
)

const benchmarkRecordCount = 200_000

// putPhotos writes every stride-th photo record.
func putPhotos(b *testing.B, engine *Engine, stride, revision uint64) {
	batch := engine.NewBatch()
	var key, value []byte
	for index := uint64(0); index < benchmarkRecordCount; index += stride {
		key, value = photo.AppendKey(key[:0], index), photo.AppendValue(value[:0], index, revision)
		batch.Put(KeyspaceData, position.HashKey(key), key, value, revision<<32+index)
		if index/stride%100 == 0 {
			require.NoError(b, batch.Commit())
		}
	}
	require.NoError(b, batch.Commit())
}

// BenchmarkReads times the server's side of reads, without the network, with 2% of the records in deltas.
func BenchmarkReads(b *testing.B) {
	engine, err := Open(Options{Directory: b.TempDir()})
	require.NoError(b, err)
	defer engine.Close()
	putPhotos(b, engine, 1, 1)
	moveToFiles(b, engine)
	// Maintenance would merge the deltas.
	engine.compactor.lock.Lock()
	defer engine.compactor.lock.Unlock()
	putPhotos(b, engine, 50, 2)

	var key []byte
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, benchmarkRecordCount-1)
	for name, pickIndex := range map[string]func() uint64{"uniform": func() uint64 { return rand.Uint64N(benchmarkRecordCount) }, "zipf": zipf.Uint64} {
		b.Run("Get/"+name, func(b *testing.B) {
			for b.Loop() {
				key = photo.AppendKey(key[:0], pickIndex())
				_, _, err := engine.Get(KeyspaceData, position.HashKey(key), key)
				require.NoError(b, err)
			}
		})
	}
	b.Run("GetVersion", func(b *testing.B) {
		batch := engine.NewBatch()
		for b.Loop() {
			key = photo.AppendKey(key[:0], rand.Uint64N(benchmarkRecordCount))
			_, err := batch.GetVersion(KeyspaceData, position.HashKey(key), key)
			require.NoError(b, err)
		}
	})
	benchmarkPages(b, engine)
	for _, text := range []string{`"legal_hold":true`, `"id":1`, `"legal_hold":false`} {
		b.Run("Contains/"+text, func(b *testing.B) {
			for b.Loop() {
				_, err := scanPages(b, engine, position.All(), PageOptions{Contains: []byte(text)})
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/benchmarkRecordCount, "ns/examined")
		})
	}
}

// BenchmarkAgedPages has 1/8 of the records in deltas, so that nearly every block needs a splice.
func BenchmarkAgedPages(b *testing.B) {
	engine, err := Open(Options{Directory: b.TempDir()})
	require.NoError(b, err)
	defer engine.Close()
	putPhotos(b, engine, 1, 1)
	moveToFiles(b, engine)
	engine.compactor.lock.Lock()
	defer engine.compactor.lock.Unlock()
	putPhotos(b, engine, 8, 2)
	for _, cacheSize := range []int64{128 << 10, 128 << 20} {
		engine.reader.splices = newSpliceCache(cacheSize)
		b.Run(fmt.Sprintf("cacheKiB=%d", cacheSize>>10), func(b *testing.B) { benchmarkPages(b, engine) })
	}
}

func benchmarkPages(b *testing.B, engine *Engine) {
	for _, options := range []PageOptions{{}, {KeysOnly: true}, {MaxRecords: 10}, {MaxRecords: 100}, {MaxRecords: 1000}} {
		b.Run(fmt.Sprintf("Page/keysOnly=%t/maxRecords=%d", options.KeysOnly, options.MaxRecords), func(b *testing.B) {
			options.KnownCodes = describeKnownCodes(mergeTables(b, engine))
			recordCount, span := 0, allData
			for b.Loop() {
				view, err := engine.OpenView(span)
				require.NoError(b, err)
				body, next, err := view.ReadPage(options)
				require.NoError(b, err)
				require.NoError(b, view.Close())
				recordCount += body.RecordCount()
				body.Release()
				span.Interval.Start = next
				if next.IsEnd() {
					span = allData
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(recordCount), "ns/record")
		})
	}
}

// BenchmarkEstimateSize times the estimates of 16 partitions during a bulk load.
func BenchmarkEstimateSize(b *testing.B) {
	const partitionCount, roundCount = 16, 20
	var elapsed time.Duration
	for b.Loop() {
		engine, err := Open(Options{Directory: b.TempDir()})
		require.NoError(b, err)
		engine.compactor.lock.Lock()
		batch, value := engine.NewBatch(), make([]byte, 1000)
		for index := uint64(1); index <= benchmarkRecordCount; index++ {
			key := photo.AppendKey(nil, index)
			batch.Put(KeyspaceData, position.HashKey(key), key, value, index)
			require.NoError(b, batch.Commit())
			start := time.Now()
			for i := uint64(0); i < partitionCount && index%(benchmarkRecordCount/roundCount) == 0; i++ {
				_, err := engine.EstimateSize(Span{Keyspace: KeyspaceData, Interval: position.Segment(i, partitionCount)})
				require.NoError(b, err)
			}
			elapsed += time.Since(start)
		}
		engine.compactor.lock.Unlock()
		require.NoError(b, engine.Close())
	}
	b.ReportMetric(float64(elapsed)/float64(b.N*benchmarkRecordCount), "ns/record")
}

func BenchmarkRewrite(b *testing.B) {
	engine, err := Open(Options{Directory: b.TempDir()})
	require.NoError(b, err)
	defer engine.Close()
	putPhotos(b, engine, 1, 1)
	moveToFiles(b, engine)
	for b.Loop() {
		putPhotos(b, engine, 1000, 2)
		moveToFiles(b, engine)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*benchmarkRecordCount), "ns/record")
}
