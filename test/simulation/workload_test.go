package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/kvclient"
)

const workersPerClient = 3

var clientHosts = []string{"client1", "client2", "client3"}

// workload drives real clients and records what they sent and received.
type workload struct {
	*simulation
	clients []*client.Client
	// stableKeys are written once. Half of all keys share a few tags, and so have equal hashes.
	stableKeys, churnKeys []string
	// clock orders the starts and ends of all calls, also within one instant of virtual time.
	clock atomic.Int64

	historyMu sync.Mutex
	history   checker.History
	scans     []checker.Scan
	cuts      []checker.Cut
	// ticks holds the first value of clock in each instant of virtual time.
	ticks        []tick
	seenVersions map[string]uint64

	ledgers  ledgers
	heldTags [heldTagCount]heldTag
}

type tick struct {
	time  time.Time
	clock int64
}

func newWorkload(s *simulation) *workload {
	w := &workload{simulation: s, history: checker.History{}, seenVersions: map[string]uint64{}}
	w.stableKeys, w.churnKeys = w.generateKeys("s", s.config.StableKeyCount), w.generateKeys("c", s.config.ChurnKeyCount)
	w.connectClients()
	return w
}

func (w *workload) connectClients() {
	w.clients = nil
	for _, host := range clientHosts {
		w.clients = append(w.clients, w.newClient(host, w.config.ClientTimeout, w.machines...))
	}
}

func (w *workload) generateKeys(suffix string, count int) (keys []string) {
	for index := range count {
		if index%2 == 0 {
			keys = append(keys, fmt.Sprintf("{t%d}/%d%s", w.random.IntN(w.config.TagCount), index, suffix))
		} else {
			keys = append(keys, fmt.Sprintf("k%d%s", index, suffix))
		}
	}
	return keys
}

func (w *workload) newClient(host string, timeout time.Duration, machines ...*machine) *client.Client {
	c, err := client.New(client.Config{Endpoints: listEndpoints(machines), ClusterID: w.clusterID, Network: w.network.StartHost(host), Timeout: timeout})
	if err != nil {
		w.t.Fatal(err)
	}
	return c
}

func (w *workload) close() {
	for _, c := range w.clients {
		_ = c.Close()
	}
}

func (w *workload) readClock() int64 {
	w.historyMu.Lock()
	defer w.historyMu.Unlock()
	value := w.clock.Add(1)
	if now := time.Now(); len(w.ticks) == 0 || w.ticks[len(w.ticks)-1].time.Before(now) {
		w.ticks = append(w.ticks, tick{now, value})
	}
	return value
}

// findClock returns a clock value that precedes everything at or after instant, which is in the past.
func (w *workload) findClock(instant time.Time) int64 {
	w.historyMu.Lock()
	defer w.historyMu.Unlock()
	index, _ := slices.BinarySearchFunc(w.ticks, instant, func(t tick, instant time.Time) int { return t.time.Compare(instant) })
	return w.ticks[index].clock
}

func (w *workload) start(ctx context.Context, actors *sync.WaitGroup) {
	for index, c := range w.clients {
		actors.Go(func() { w.runTransfers(ctx, c, index) })
		w.startOperations(ctx, actors, c, w.config.MaxThinkTime)
		actors.Go(func() { w.runScans(ctx, c) })
	}
	w.startHolds(ctx, actors)
	actors.Go(func() { w.runBulkLoad(ctx) })
	actors.Go(func() { w.runCuts(ctx) })
	actors.Go(func() { w.runLedgerSplits(ctx) })
	for _, thinkTimeFactor := range []int{4, 60} {
		actors.Go(func() { w.runChangeScans(ctx, thinkTimeFactor) })
	}
}

func (w *workload) startOperations(ctx context.Context, actors *sync.WaitGroup, c *client.Client, maxThinkTime time.Duration) {
	for range workersPerClient {
		actors.Go(func() {
			for sleep(ctx, drawDuration(w.random, maxThinkTime)) {
				w.runOperation(ctx, c)
			}
		})
	}
}

func (w *workload) runOperation(ctx context.Context, c *client.Client) {
	if w.random.IntN(20) == 0 {
		// A caller that gives up leaves its request in flight.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, drawDuration(w.random, 4*w.config.Network.MaxDelay))
		defer cancel()
	}
	key := pick(w.random, w.churnKeys...)
	w.historyMu.Lock()
	seenVersion := w.seenVersions[key]
	w.historyMu.Unlock()
	var err error
	switch choice := w.random.IntN(20); {
	case choice < 1:
		err = w.get(ctx, c, pick(w.random, w.stableKeys...))
	case choice < 7:
		err = w.get(ctx, c, key)
	case choice < 11:
		err = w.write(ctx, c, key, checker.Operation{Kind: checker.Put})
	case choice < 13:
		err = w.write(ctx, c, key, checker.Operation{Kind: checker.Put, IfAbsent: true})
	case choice < 15:
		err = w.write(ctx, c, key, checker.Operation{Kind: checker.Put, IfVersion: seenVersion})
	case choice < 18:
		err = w.write(ctx, c, key, checker.Operation{Kind: checker.Delete, IfVersion: pick(w.random, 0, seenVersion)})
	default:
		keys := []string{key, pick(w.random, w.churnKeys...), pick(w.random, w.churnKeys...), pick(w.random, w.churnKeys...)}
		err = w.writeBatch(ctx, c, slices.Compact(slices.Sorted(slices.Values(keys))), checker.Put, checker.Put, checker.Delete)
	}
	w.checkError(ctx, err)
}

// checkError reports an error that faults cannot explain.
func (w *workload) checkError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !client.IsRetryable(err) && !errors.Is(err, kvclient.ErrMayAddTwice) {
		w.reportFailure("a valid call got an error that is not retryable: %v", err)
	}
}

// generateValue returns a value that no other put has.
func (w *workload) generateValue() []byte {
	value := fmt.Appendf(nil, "%d:", w.readClock())
	size := w.random.IntN(100)
	if w.random.IntN(30) == 0 {
		size = w.random.IntN(w.config.MaxValueSize)
	}
	if w.config.HasTextValues {
		for len(value) < size {
			value = append(value, pick(w.random, `"owner":`, `"album":`, "null,", "true,", "7")...)
		}
		return value
	}
	return append(value, slices.Repeat([]byte{byte(w.random.Uint32())}, size)...)
}

func (w *workload) get(ctx context.Context, c *client.Client, key string) error {
	operation := checker.Operation{Kind: checker.Get, Window: checker.Window{Start: w.readClock()}}
	record, err := c.Get(ctx, []byte(key))
	if err == nil {
		operation.Outcome, operation.ValueID, operation.Version = checker.Succeeded, checker.HashValue(record.Value), record.Version
	} else if errors.Is(err, client.ErrNotFound) {
		operation.Outcome, err = checker.NotFound, nil
	}
	w.record(key, operation, err)
	return err
}

func (w *workload) write(ctx context.Context, c *client.Client, key string, operation checker.Operation) (err error) {
	var options []client.WriteOption
	if operation.IfAbsent {
		options = append(options, client.IfAbsent())
	} else if operation.IfVersion != 0 {
		options = append(options, client.IfVersion(operation.IfVersion))
	}
	operation.Start = w.readClock()
	if operation.Kind == checker.Put {
		value := w.generateValue()
		operation.ValueID = checker.HashValue(value)
		operation.Version, err = c.Put(ctx, []byte(key), value, options...)
	} else {
		err = c.Delete(ctx, []byte(key), options...)
	}
	operation.Outcome = classifyWrite(err)
	if operation.Outcome == checker.ConditionFailed {
		err = nil
	}
	w.record(key, operation, err)
	return err
}

// writeBatch writes distinct keys, each with one of kinds.
func (w *workload) writeBatch(ctx context.Context, c *client.Client, keys []string, kinds ...checker.Kind) error {
	mutations, operations := make([]client.Mutation, len(keys)), make([]checker.Operation, len(keys))
	start := w.readClock()
	for index, key := range keys {
		operations[index] = checker.Operation{Kind: pick(w.random, kinds...), Window: checker.Window{Start: start}}
		mutations[index] = client.Mutation{Key: []byte(key), Delete: operations[index].Kind == checker.Delete}
		if !mutations[index].Delete {
			mutations[index].Value = w.generateValue()
			operations[index].ValueID = checker.HashValue(mutations[index].Value)
		}
	}
	result, err := c.Batch(ctx, mutations)
	for index, operation := range operations {
		operation.Outcome = classifyWrite(err)
		if err == nil && operation.Kind == checker.Put {
			operation.Version = result.Versions[index]
		}
		w.record(keys[index], operation, err)
	}
	return err
}

func classifyWrite(err error) checker.Outcome {
	switch {
	case err == nil:
		return checker.Succeeded
	case errors.Is(err, client.ErrOutcomeUnknown):
		return checker.Unknown
	case errors.Is(err, client.ErrConditionFailed):
		return checker.ConditionFailed
	}
	return checker.Rejected
}

func (w *workload) record(key string, operation checker.Operation, err error) {
	operation.End = w.readClock()
	w.logger.Debug("operation", "key", key, "result", operation, "error", err)
	if err == nil {
		w.count("operations answered")
	} else {
		w.count("operations failed")
	}
	w.historyMu.Lock()
	defer w.historyMu.Unlock()
	w.history[key] = append(w.history[key], operation)
	w.seenVersions[key] = max(w.seenVersions[key], operation.Version)
}

func (w *workload) loadKeys(ctx context.Context) error {
	c := w.newClient("loader", client.DefaultTimeout, w.machines...)
	defer c.Close()
	return w.writeBatch(ctx, c, w.stableKeys, checker.Put)
}

// writeEveryKey repeats the write only where a leader with a wrong clock may refuse to deduplicate a
// retry: see docs/guarantees.md. timeout covers all attempts.
func (w *workload) writeEveryKey(ctx context.Context, c *client.Client, timeout time.Duration) error {
	w.timedCallCount.Add(1)
	defer w.timedCallCount.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := w.writeBatch(ctx, c, slices.Concat(w.stableKeys, w.churnKeys), checker.Put)
		if !w.isRefusedForWrongClock(ctx, err) {
			return err
		}
	}
}

// isRefusedForWrongClock reports whether a leader with a wrong clock may have caused err, and ctx permits another attempt.
func (w *workload) isRefusedForWrongClock(ctx context.Context, err error) bool {
	return ctx.Err() == nil && errors.Is(err, client.ErrOutcomeUnknown) && slices.ContainsFunc(w.machines, (*machine).hasWrongClock)
}

// checkEveryKey requires that, without faults, a new client and an old one can scan everything and
// write to every partition. The checker then compares the scans with the history.
func (w *workload) checkEveryKey(ctx context.Context) error {
	c := w.newClient(verifierHost, client.DefaultTimeout, w.machines...)
	defer c.Close()
	if err := w.scanInParallel(ctx, c, client.ScanOptions{}); err != nil {
		return fmt.Errorf("scan: %w", err)
	}
	if err := w.checkTransferCounters(ctx, c); err != nil {
		return fmt.Errorf("read the counters of transfers: %w", err)
	}
	if err := w.checkLastHolds(ctx, c); err != nil {
		return fmt.Errorf("check the last holds: %w", err)
	}
	if err := w.writeEveryKey(ctx, c, client.DefaultTimeout); err != nil {
		return fmt.Errorf("write every key: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := w.scanInOrder(ctx, client.ScanOptions{}); err != nil {
		return fmt.Errorf("scan with the clients that saw the faults: %w", err)
	}
	return nil
}
