//go:build linux

package storage

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

// The flags of BenchmarkAging.
var (
	agingRecordCount    = flag.Int("aging-records", 2_000_000, "records in the store")
	agingMemoryMiB      = flag.Int64("aging-memory", 512, "Options.MemorySize in MiB, which is a quarter of --memory")
	agingWriteRate      = flag.Int("aging-rate", 7500, "applied writes in a second of virtual time")
	agingWarmUp         = flag.Float64("aging-warm-up", 0.5, "writes for each record before the measurement")
	agingLength         = flag.Float64("aging-length", 0.5, "writes for each record during the measurement")
	agingScanRatio      = flag.Float64("aging-scans", 37.0/3, "records scanned for each applied write, in the third of the store that the node leads")
	agingIsSkewed       = flag.Bool("aging-zipf", false, "draw keys from a Zipf distribution with the exponent 1.01")
	agingIsRandom       = flag.Bool("aging-random", false, "store incompressible values")
	agingCacheDirectory = flag.String("aging-cache", "", "a `DIRECTORY` on the file system of $TMPDIR that keeps the loaded store between runs")
	agingProfilePath    = flag.String("aging-profile", "", "a `FILE` for a CPU profile of the measurement")
)

// agingLoad drives one store in virtual time. Each step applies a second's writes, builds its pages, and
// runs the maintainer until nothing is due, so the costs are those of a node that keeps up.
type agingLoad struct {
	b          *testing.B
	model      *photoModel
	fs         *blockCountingFS
	engine     *Engine
	maintainer *maintainer
	random     *rand.Rand
	pickIndex  func() uint64
	// unread is the rest of the current scan, and knownCodes the symbols that its client has.
	unread     Span
	knownCodes map[symbols.ID]symbols.Set
	agingTotals
}

// agingTotals is what one call of runSteps has measured. Durations are CPU times.
type agingTotals struct {
	writeCount, scannedCount, wireBytes int
	applyTime, pageTime, maintainTime   time.Duration
	sampleCount, maxDeltaCount          int
	diskBytesSum, maxDiskBytes          int64
	maxResidentBytes                    int
}

// BenchmarkAging overwrites the records of a loaded store, reports the cost of an applied write in the
// steady state, and verifies every record after a restart. Run it with -benchtime 1x, and for
// max-rss-MiB with MALLOC_ARENA_MAX=1 and MALLOC_MMAP_THRESHOLD_=524288, which a server sets by itself.
func BenchmarkAging(b *testing.B) {
	l := &agingLoad{b: b, model: newPhotoModel(*agingRecordCount, !*agingIsRandom), fs: &blockCountingFS{FS: vfs.Default}, random: rand.New(rand.NewPCG(1, 2))}
	l.pickIndex = l.pickUniformIndex
	if *agingIsSkewed {
		l.pickIndex = rand.NewZipf(l.random, 1.01, 1, uint64(*agingRecordCount-1)).Uint64
	}
	options := Options{FS: l.fs, Directory: b.TempDir(), MemorySize: *agingMemoryMiB << 20}
	if *agingCacheDirectory == "" {
		l.model.createStore(b, options)
	} else {
		l.model.cloneCachedStore(b, *agingCacheDirectory, options)
	}
	debug.FreeOSMemory()
	loadedBytes := measureDiskBytes(options.Directory)
	l.openEngine(options)
	defer func() { require.NoError(b, l.engine.Close()) }()

	l.runSteps(*agingWarmUp)
	l.measureWrites()
	b.ReportMetric(float64(l.diskBytesSum)/float64(l.sampleCount)/float64(loadedBytes), "mean-disk/loaded")
	b.ReportMetric(float64(l.maxDiskBytes)/float64(loadedBytes), "max-disk/loaded")
	b.ReportMetric(float64(l.maxDeltaCount), "max-deltas")
	b.ReportMetric(float64(l.maxResidentBytes>>20), "max-rss-MiB")
	l.measureGets("cpu-µs/get")

	require.NoError(b, errors.Join(l.engine.Flush(), l.engine.Close()))
	l.openEngine(options)
	l.maintainer.runDueSteps()
	l.measureGets("restarted-cpu-µs/get")
	l.model.requireAllRecords(b, l.engine)
}

func (l *agingLoad) pickUniformIndex() uint64 { return l.random.Uint64N(uint64(*agingRecordCount)) }

func (l *agingLoad) openEngine(options Options) {
	l.engine, l.maintainer = openWithoutMaintenance(l.b, options, float64(*agingWriteRate*(photo.KeySize+len(l.model.values[0]))))
}

func readCPUClock(clockID int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clockID, &now) // Linux has both CPU clocks.
	return time.Duration(now.Nano())
}

func measureThreadTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start := readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	return readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID) - start
}

func (l *agingLoad) runSteps(writesPerRecord float64) {
	const sampleCount = 200
	l.agingTotals = agingTotals{}
	stepCount := int(writesPerRecord * float64(*agingRecordCount) / float64(*agingWriteRate))
	for step := range stepCount {
		l.applyTime += measureThreadTime(l.applyWrites)
		l.pageTime += measureThreadTime(l.buildPages)
		l.maintainTime += measureThreadTime(l.maintainer.runDueSteps)
		l.waitForPebble()
		if step%max(stepCount/sampleCount, 1) == 0 {
			l.sampleState()
		}
	}
}

func (l *agingLoad) applyWrites() {
	const batchSize, replicaCount = 4, 48
	batch, keys := l.engine.NewBatch(), make([][]byte, batchSize)
	for range *agingWriteRate / batchSize {
		for i := range keys {
			index := l.pickIndex()
			keys[i] = photo.AppendKey(keys[i][:0], index)
			l.model.overwriteRecord(batch, index, keys[i])
		}
		batch.SetMetadata(1+l.random.Uint64N(replicaCount), "applied", keys[0])
		if err := batch.Commit(); err != nil {
			l.b.Fatal(err)
		}
		l.writeCount += batchSize
	}
}

// buildPages builds pages of the first third of the order, and does not send them.
func (l *agingLoad) buildPages() {
	for float64(l.scannedCount) < *agingScanRatio*float64(l.writeCount) {
		if l.unread.Interval.IsEmpty() {
			l.startScan()
		}
		view, err := l.engine.OpenView(l.unread)
		require.NoError(l.b, err)
		body, next, err := view.ReadPage(PageOptions{KnownCodes: l.knownCodes})
		require.NoError(l.b, errors.Join(err, view.Close()))
		l.scannedCount, l.wireBytes, l.unread.Interval.Start = l.scannedCount+body.RecordCount(), l.wireBytes+body.Size(), next
		body.Release()
	}
}

func (l *agingLoad) startScan() {
	l.unread, l.knownCodes = Span{Keyspace: KeyspaceData, Interval: position.Segment(0, 3)}, map[symbols.ID]symbols.Set{}
	for _, table := range listTables(l.b, l.engine) {
		if table != nil {
			known, codes := l.knownCodes[table.ID()], table.Codes()
			known.AddAll(&codes)
			l.knownCodes[table.ID()] = known
		}
	}
}

// waitForPebble gives flushes and compactions the time that they would have at the real rate.
func (l *agingLoad) waitForPebble() {
	for {
		metrics := l.engine.deltas.GetMetrics()
		if metrics.Compact.NumInProgress+metrics.Flush.NumInProgress == 0 {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (l *agingLoad) sampleState() {
	diskBytes := measureDiskBytes(l.engine.options.Directory)
	l.sampleCount, l.diskBytesSum, l.maxDiskBytes = l.sampleCount+1, l.diskBytesSum+diskBytes, max(l.maxDiskBytes, diskBytes)
	for _, s := range l.engine.table.listSegments(allData) {
		l.maxDeltaCount = max(l.maxDeltaCount, len(s.sealed)+1)
	}
	statm, err := os.ReadFile("/proc/self/statm")
	require.NoError(l.b, err)
	var virtualPages, residentPages int
	_, err = fmt.Sscan(string(statm), &virtualPages, &residentPages)
	require.NoError(l.b, err)
	l.maxResidentBytes = max(l.maxResidentBytes, residentPages*os.Getpagesize())
}

// readCounters returns totals since the start of the process, by the unit of their share of a write.
func (l *agingLoad) readCounters() map[string]float64 {
	tables, blockBytes := l.engine.deltas.GetMetrics(), float64(l.fs.writtenBytes.Load())
	var flushedBytes, compactedBytes float64
	for _, level := range tables.Levels {
		flushedBytes, compactedBytes = flushedBytes+float64(level.TableBytesFlushed), compactedBytes+float64(level.TableBytesCompacted)
	}
	return map[string]float64{
		"cpu-µs/write": float64(readCPUClock(unix.CLOCK_PROCESS_CPUTIME_ID).Microseconds()), "B/write": flushedBytes + compactedBytes + blockBytes,
		"flushed-B/write": flushedBytes, "compacted-B/write": compactedBytes, "rewritten-B/write": blockBytes,
	}
}

func (l *agingLoad) measureWrites() {
	if *agingProfilePath != "" {
		file, err := os.Create(*agingProfilePath)
		require.NoError(l.b, err)
		defer file.Close()
		require.NoError(l.b, pprof.StartCPUProfile(file))
		defer pprof.StopCPUProfile()
	}
	before := l.readCounters()
	l.runSteps(*agingLength)
	writeCount := float64(l.writeCount)
	for unit, value := range l.readCounters() {
		l.b.ReportMetric((value-before[unit])/writeCount, unit)
	}
	l.b.ReportMetric(0, "ns/op")
	l.b.ReportMetric(float64(l.applyTime.Microseconds())/writeCount, "apply-µs/write")
	l.b.ReportMetric(float64(l.maintainTime.Microseconds())/writeCount, "maintain-µs/write")
	if l.scannedCount > 0 {
		l.b.ReportMetric(float64(l.pageTime)/float64(l.scannedCount), "page-ns/record")
		l.b.ReportMetric(float64(l.wireBytes)/float64(l.scannedCount), "wire-B/record")
	}
}

// measureGets reports the CPU time of a uniform get, once the indexes are loaded.
func (l *agingLoad) measureGets(unit string) {
	const getCount = 20_000
	var key []byte
	getRecords := func() {
		for range getCount {
			index := l.pickUniformIndex()
			key = photo.AppendKey(key[:0], index)
			value, version, err := l.engine.Get(KeyspaceData, position.HashKey(key), key)
			if err != nil {
				l.b.Fatal(err)
			}
			l.model.requireRecord(l.b, index, value, version)
		}
	}
	getRecords()
	l.b.ReportMetric(float64(measureThreadTime(getRecords).Microseconds())/getCount, unit)
}
