package promises

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
)

const (
	// Of the keyCount keys that are loaded, mutableKeyCount are written again. The others are stable.
	keyCount, mutableKeyCount = 12_000, 6000
	hotKeyCount               = 64
	pointWorkerCount          = 24
	scannerCount              = 4
	// The keys with runPrefix start absent, so that nodes can store runs of them as files.
	runPrefix               = "{run}/"
	runCount, recordsPerRun = 40, 100
	// callTimeout outlasts a failover, so that most calls in progress during one have a known outcome.
	callTimeout = 4 * time.Second
	errorDelay  = 20 * time.Millisecond
)

var prefixes = []string{"{t1}", "{t2}/1", "{t3", "{", "photo/1", "\x00", "none", runPrefix}

// listKeyNames mixes plain keys, tags with hundreds of equal hashes, malformed tags, bytes that
// need escaping, and keys that are prefixes of each other.
func listKeyNames() (keys []string) {
	formats := []string{"photo/%d", "{t1}/%d", "photo/%d\x00", "{t2}/%d", "{}%d", "\x00\xff/../ +?#%%%d", "{t3%d}/x",
		"photo/%d\x00\x00", "{t3/%d", "%d/" + strings.Repeat("k", 200)}
	for i := range keyCount {
		keys = append(keys, fmt.Sprintf(formats[i%len(formats)], i/len(formats)))
	}
	for i := range runCount * recordsPerRun {
		keys = append(keys, fmt.Sprint(runPrefix, i))
	}
	return append(keys, "{t1}", "t1", "{t1}/"+strings.Repeat("\xff", client.MaxKeySize-len("{t1}/")))
}

type workload struct {
	*history
	clusterID string
	// stores holds the stores of each interface.
	stores    [][]store
	goClients []*client.Client
	// runKeys is in position order, and disjoint from mutableKeys.
	mutableKeys, runKeys []*keyHistory
	// uptimeLossTime is faultInProgress, or the clock at the end of the last fault that has rebooted a node or changed its disk.
	uptimeLossTime atomic.Int64
}

const faultInProgress = math.MaxInt64

// isRollbackExplained reports whether err is a possible loss, by a reboot or a recovery, that a fault since start can have caused.
// No fault loses a write, so a certain loss is never explained.
func (w *workload) isRollbackExplained(err error, start time.Duration) bool {
	return errors.Is(err, client.ErrRolledBack) && !strings.Contains(err.Error(), "its versions went back") && w.uptimeLossTime.Load() > int64(start)
}

func pickRandom[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func (w *workload) pickStore() store { return pickRandom(pickRandom(w.stores...)...) }

func sleepFor(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// newValue returns a value that is empty, or unique and partly compressible.
func (w *workload) newValue() []byte {
	size := pickRandom(0, 16, 16, 100, 100, 300, 300, 1000, 1000, 2000)
	if rand.N(2000) == 0 {
		size = 16 + rand.N(client.MaxValueSize/4)
	}
	if rand.N(500) == 0 {
		size = pickRandom(16<<10, 16<<10+1) // Nodes store these two sizes in different kinds of blocks.
	}
	value := make([]byte, 0, size)
	for len(value) < size {
		value = append(value, pickRandom(`"owner":`, `"album":`, "null,", "true,", "7")...)
	}
	value = value[:size]
	for offset := 0; offset+8 <= size; offset += 8 + offset/2 {
		binary.BigEndian.PutUint64(value[offset:], rand.Uint64())
	}
	if size > 0 {
		binary.BigEndian.PutUint64(value, uint64(w.readClock()))
	}
	return value
}

func (w *workload) newMutation(k *keyHistory, deleteShare float64) mutation {
	if rand.Float64() < deleteShare {
		return mutation{Key: k.key, Delete: true}
	}
	return mutation{Key: k.key, Value: w.newValue()}
}

// newCallContext abandons one call in 200 at about the time of its commit.
func newCallContext(ctx context.Context) (context.Context, context.CancelFunc) {
	if rand.N(200) == 0 {
		return context.WithTimeout(ctx, rand.N(5*time.Millisecond))
	}
	return context.WithTimeout(ctx, callTimeout)
}

// classifyOutcome counts a call, and reports an error that the documentation does not allow for it.
func (w *workload) classifyOutcome(s store, call string, err error) outcome {
	result := outcomeUnknown
	switch {
	case err == nil || (call == "get" && errors.Is(err, errNotFound)):
		result = outcomeOK
	case call == "conditional write" && errors.Is(err, errConditionFailed):
		result = outcomeConditionFailed
	case errors.Is(err, errNoEffect):
		result = outcomeNoEffect
	case !errors.Is(err, errOutcomeUnknown):
		w.reportViolation("a valid %s over %s failed at %s with an error that is not retryable: %v", call, s.getName(), w.readClock(), err)
	}
	w.addCount(fmt.Sprintf("%s %s %s", s.getName(), call, result), 1)
	return result
}

func newWrite(m mutation, version uint64, result outcome, start, end time.Duration) operation {
	if m.Delete {
		return operation{kind: kindDelete, keyState: keyState{version: version}, outcome: result, start: start, end: end}
	}
	return operation{kind: kindPut, keyState: keyState{true, hashValue(m.Value), version}, outcome: result, start: start, end: end}
}

func (w *workload) readKey(ctx context.Context, s store, k *keyHistory) outcome {
	start := w.readClock()
	r, err := s.getRecord(ctx, k.key)
	read := operation{kind: kindRead, start: start, end: w.readClock(), outcome: w.classifyOutcome(s, "get", err)}
	if err == nil {
		read.keyState = keyState{true, hashValue(r.Value), r.Version}
	}
	if read.outcome == outcomeOK {
		k.recordOperation(read)
	}
	return read.outcome
}

func (w *workload) writeKey(ctx context.Context, s store, k *keyHistory) outcome {
	call, c := "write", pickRandom(condition{}, condition{}, condition{ifAbsent: true}, condition{ifVersion: k.getLastVersion()})
	if c != (condition{}) {
		call = "conditional write"
	}
	m, start := w.newMutation(k, 0.25), w.readClock()
	version, err := s.writeKey(ctx, m, c)
	write := newWrite(m, version, w.classifyOutcome(s, call, err), start, w.readClock())
	write.condition = c
	k.recordOperation(write)
	return write.outcome
}

// writeBatch records only the last mutation of a key that occurs twice in keys.
func (w *workload) writeBatch(ctx context.Context, s store, keys []*keyHistory, deleteShare float64) outcome {
	mutations := mapSlice(keys, func(k *keyHistory) mutation { return w.newMutation(k, deleteShare) })
	start := w.readClock()
	versions, err := s.writeBatch(ctx, mutations)
	end, result := w.readClock(), w.classifyOutcome(s, "batch", err)
	if len(versions) == 0 {
		versions = make([]uint64, len(keys))
	}
	isRecorded := map[*keyHistory]bool{}
	for i, k := range slices.Backward(keys) {
		if !isRecorded[k] {
			isRecorded[k] = true
			k.recordOperation(newWrite(mutations[i], versions[i], result, start, end))
		}
	}
	return result
}

// writeRun puts all or most keys of an interval with PutRun, and then writes one of them alone.
func (w *workload) writeRun(ctx context.Context) {
	const randomSize = 300
	ctx, cancel := newCallContext(ctx)
	defer cancel()
	s, keys := goStore{pickRandom(w.goClients...)}, w.runKeys[rand.N(runCount)*recordsPerRun:][:recordsPerRun]
	if rand.N(2) == 0 {
		// The records of the omitted keys stay in the run's interval.
		keys = slices.DeleteFunc(slices.Clone(keys), func(*keyHistory) bool { return rand.N(10) == 0 })
	}
	var run client.Run
	mutations := mapSlice(keys, func(k *keyHistory) mutation {
		value := append(binary.BigEndian.AppendUint64(nil, uint64(w.readClock())), make([]byte, randomSize)...)
		_, _ = cryptorand.Read(value[timestampSize:])
		if rand.N(4) == 0 {
			value = w.newValue()
		}
		run.Add(k.key, value)
		return mutation{Key: k.key, Value: value}
	})
	options, start := pickRandom(nil, []client.WriteOption{client.IfAbsent()}), w.readClock()
	response, err := s.PutRun(ctx, &run, position.Interval{Start: keys[0].position, End: keys[len(keys)-1].position.Successor()}, options...)
	end, result := w.readClock(), w.classifyOutcome(s, "run", classifyGoError(err))
	for i, k := range keys {
		write := newWrite(mutations[i], 0, result, start, end)
		write.ifAbsent = len(options) > 0
		if err == nil {
			write.version = response.Versions[i]
			if write.version == 0 {
				write.outcome = outcomeConditionFailed
			}
		}
		k.recordOperation(write)
	}
	w.writeKey(ctx, w.pickStore(), pickRandom(keys...))
}

func (w *workload) callOnce(ctx context.Context) outcome {
	ctx, cancel := newCallContext(ctx)
	defer cancel()
	s, k := w.pickStore(), pickRandom(w.mutableKeys[:pickRandom(hotKeyCount, len(w.mutableKeys))]...)
	switch draw := rand.N(100); {
	case draw < 5:
		return w.readKey(ctx, s, pickRandom(w.keys...))
	case draw < 40:
		return w.readKey(ctx, s, k)
	case draw < 98:
		return w.writeKey(ctx, s, k)
	}
	keys := make([]*keyHistory, pickRandom(2, 2, 10, 10, 10, 50, 50, 200, 200, 2000))
	for i := range keys {
		keys[i] = pickRandom(w.mutableKeys[hotKeyCount:]...)
	}
	return w.writeBatch(ctx, s, keys, pickRandom(0, 0.25))
}

func drawScanOptions() scanOptions {
	options := scanOptions{
		segmentCount: pickRandom[uint64](1, 1, 3, 40), keysOnly: rand.N(4) == 0,
		limit: pickRandom(0, 0, 0, 300, 50), maxBytes: pickRandom(0, 0, 0, 300<<10, 20<<10),
	}
	if rand.N(3) == 0 {
		options.prefix, options.segmentCount = []byte(pickRandom(prefixes...)), 1
	}
	options.segmentIndex = rand.N(options.segmentCount)
	if options.segmentCount == 40 {
		options.limit = pickRandom(1, 2, 7)
	}
	return options
}

// scanInOrder sends each token to a random interface and node, and reports whether the scan finished.
func (w *workload) scanInOrder(ctx context.Context, options scanOptions) bool {
	var intervals []position.Interval
	for token, from := "", options.getSegment().Start; ctx.Err() == nil; {
		callContext, cancel := newCallContext(ctx)
		s, start := w.pickStore(), w.readClock()
		response, err := s.readPage(callContext, token, options)
		cancel()
		if w.classifyOutcome(s, "page", err) != outcomeOK {
			sleepFor(ctx, errorDelay)
			continue
		}
		next, err := position.ParseToken(response.NextToken)
		if err != nil || response.ClusterID != w.clusterID {
			w.reportViolation("a page over %s has next_token %q (%v) and cluster_id %q", s.getName(), response.NextToken, err, response.ClusterID)
			return false
		}
		page := scanPage{position.Interval{Start: from, End: next}, response.Records, response.Done, start}
		w.recordPage(page, options)
		intervals, token, from = append(intervals, page.interval), response.NextToken, next
		if page.isDone {
			w.checkCoverage(intervals, options)
			w.addCount("ordered scans", 1)
			return true
		}
	}
	return false
}

// scanInParallel interrupts a parallel scan at random, and resumes it from its stored checkpoint on
// any client, as docs/go-client.md describes for exactly-once output.
func (w *workload) scanInParallel(ctx context.Context, options scanOptions) {
	var mu sync.Mutex
	var intervals []position.Interval
	var stored []byte
	for start := w.readClock(); ctx.Err() == nil; {
		parallel := client.ParallelOptions{ScanOptions: options.buildGoOptions(), Workers: 1 + rand.N(6)}
		if stored != nil {
			if err := json.Unmarshal(stored, &parallel.Checkpoint); err != nil {
				w.reportViolation("decode the checkpoint %s: %v", stored, err)
				return
			}
			intervals = slices.DeleteFunc(intervals, position.NewSet(parallel.Checkpoint.Unread...).Overlaps)
		}
		s := goStore{pickRandom(w.goClients...)}
		err := s.ScanParallel(ctx, parallel, func(_ context.Context, page *client.Page) (err error) {
			w.recordPage(scanPage{interval: page.Interval, records: mapSlice(page.Records, convertGoRecord), start: page.RequestTime.Sub(w.origin)}, options)
			mu.Lock()
			defer mu.Unlock()
			intervals = append(intervals, page.Interval)
			if stored == nil || rand.N(2) == 0 {
				stored, err = json.Marshal(page.Checkpoint())
			}
			if err == nil && rand.N(20) == 0 {
				return context.Canceled
			}
			return err
		})
		if rollback, isRollback := errors.AsType[*client.RollbackError](err); isRollback && w.isRollbackExplained(err, start) {
			w.addCount("parallel scans that report a possible loss", 1)
			if stored, err = json.Marshal(rollback.Checkpoint); err == nil {
				continue
			}
		}
		if w.classifyOutcome(s, "parallel scan", classifyGoError(err)) == outcomeOK {
			w.checkCoverage(intervals, options)
			return
		}
	}
}

// startLoad runs the callers and the scanners until the returned function is called.
func (w *workload) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	for range pointWorkerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				if result := w.callOnce(ctx); result == outcomeUnknown || result == outcomeNoEffect {
					sleepFor(ctx, errorDelay)
				}
			}
		})
	}
	workers.Go(func() {
		for ; ctx.Err() == nil; sleepFor(ctx, 500*time.Millisecond) {
			w.writeRun(ctx)
		}
	})
	workers.Go(func() { w.followChanges(ctx) })
	for range scannerCount {
		workers.Go(func() {
			for ; ctx.Err() == nil; sleepFor(ctx, 50*time.Millisecond) {
				if rand.N(2) == 0 {
					w.scanInOrder(ctx, drawScanOptions())
				} else {
					w.scanInParallel(ctx, drawScanOptions())
				}
			}
		})
	}
	return func() {
		cancel()
		workers.Wait()
	}
}
