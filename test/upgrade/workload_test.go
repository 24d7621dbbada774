package upgrade

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

const (
	stableKeyCount = 1500
	churnKeyCount  = 100
)

// workload writes, reads, scans, splits and moves through the Go client and the command line of
// each build, and records the history. Any failed read, write or scan fails the test.
type workload struct {
	t       *testing.T
	cluster *testcluster.Cluster
	clock   atomic.Int64
	// stepCounts holds the number of completed steps of each actor.
	stepCounts map[string]*atomic.Int64
	stop       func()

	mu      sync.Mutex
	history checker.History
	scans   []checker.Scan
}

// errSkipped marks a step that did nothing, and may be tried again.
var errSkipped = errors.New("the step was skipped")

func startWorkload(t *testing.T, cluster *testcluster.Cluster, builds ...build) *workload {
	w := &workload{t: t, cluster: cluster, stepCounts: map[string]*atomic.Int64{}, history: checker.History{}}
	require.NoError(t, w.putBatch(testcluster.MakeKeys("stable", stableKeyCount)))
	ctx, cancel := context.WithCancel(t.Context())
	var actors sync.WaitGroup
	w.stop = func() {
		cancel()
		actors.Wait()
	}
	t.Cleanup(w.stop)
	startActor := func(name string, interval time.Duration, step func() error) {
		stepCount := new(atomic.Int64)
		w.stepCounts[name] = stepCount
		actors.Go(func() {
			for wakeup.Sleep(ctx, interval) == nil {
				err := step()
				switch {
				case errors.Is(err, errSkipped):
					t.Logf("%s: %v", name, err)
				case t.Context().Err() != nil || !assert.NoError(t, err, name):
					return
				default:
					stepCount.Add(1)
				}
			}
		})
	}
	for index := range 3 {
		startActor(fmt.Sprint("Go client ", index), 5*time.Millisecond, w.runOperation)
	}
	startActor("Go scan", 200*time.Millisecond, w.scanWithClient)
	for _, b := range builds {
		startActor(b.name+" put", 50*time.Millisecond, func() error { return w.putWithCommand(b) })
		startActor(b.name+" scan", 200*time.Millisecond, func() error { return w.scanWithCommand(b) })
		startActor(b.name+" split", time.Second, func() error { return w.changePartition(b, "split") })
		startActor(b.name+" move", 100*time.Millisecond, func() error { return w.changePartition(b, "move") })
	}
	return w
}

// waitForProgress returns when every actor has completed another step.
func (w *workload) waitForProgress() {
	w.t.Helper()
	startCounts := map[string]int64{}
	for name, stepCount := range w.stepCounts {
		startCounts[name] = stepCount.Load()
	}
	for name, stepCount := range w.stepCounts {
		testcluster.WaitUntil(w.t, name+" succeeds", func() bool {
			require.False(w.t, w.t.Failed(), "an actor has failed")
			return stepCount.Load() > startCounts[name]
		})
	}
}

// checkHistory stops the actors, and checks their calls together with one last scan.
func (w *workload) checkHistory() {
	w.t.Helper()
	w.stop()
	require.NoError(w.t, w.scanWithClient())
	require.Empty(w.t, checker.Check(w.history, w.scans))
}

func pickChurnKey() string { return fmt.Sprint("churn", rand.N(churnKeyCount)) }

// beginPut returns a value that no other put has.
func (w *workload) beginPut() (checker.Operation, []byte) {
	start := w.clock.Add(1)
	value := fmt.Appendf(nil, "%d:%s", start, strings.Repeat("v", rand.N(2000)))
	return checker.Operation{Kind: checker.Put, Outcome: checker.Succeeded, ValueID: checker.HashValue(value), Window: checker.Window{Start: start}}, value
}

func (w *workload) recordOperation(key string, operation checker.Operation) {
	operation.End = w.clock.Add(1)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.history[key] = append(w.history[key], operation)
}

func (w *workload) runOperation() (err error) {
	ctx, key := w.t.Context(), pickChurnKey()
	operation, value := w.beginPut()
	switch rand.N(5) {
	case 0:
		operation.Kind, operation.ValueID = checker.Delete, 0
		err = w.cluster.Client.Delete(ctx, []byte(key))
	case 1, 2:
		var record client.Record
		record, err = w.cluster.Client.Get(ctx, []byte(key))
		operation.Kind, operation.ValueID, operation.Version = checker.Get, checker.HashValue(record.Value), record.Version
		if errors.Is(err, client.ErrNotFound) {
			operation.Outcome, err = checker.NotFound, nil
		}
	default:
		operation.Version, err = w.cluster.Client.Put(ctx, []byte(key), value)
	}
	w.recordOperation(key, operation)
	return err
}

func (w *workload) putBatch(keys []string) error {
	operations, mutations := make([]checker.Operation, len(keys)), make([]client.Mutation, len(keys))
	for index, key := range keys {
		mutations[index].Key = []byte(key)
		operations[index], mutations[index].Value = w.beginPut()
	}
	result, err := w.cluster.Client.Batch(w.t.Context(), mutations)
	if err != nil {
		return err
	}
	for index, operation := range operations {
		operation.Version = result.Versions[index]
		w.recordOperation(keys[index], operation)
	}
	return nil
}

func (w *workload) putWithCommand(b build) error {
	key := pickChurnKey()
	operation, value := w.beginPut()
	output, err := runCommand(b.newCommand(w.t, w.cluster, "put", key, string(value)))
	if err != nil {
		return err
	}
	operation.Version, err = strconv.ParseUint(strings.TrimSpace(string(output.stdout)), 10, 64)
	w.recordOperation(key, operation)
	return err
}

func (w *workload) scanWithClient() error {
	start := w.clock.Add(1)
	var records []checker.Record
	for record, err := range w.cluster.Client.Scan(w.t.Context(), client.ScanOptions{PageRecords: 200}) {
		if err != nil {
			return err
		}
		records = append(records, convertRecord(record))
	}
	w.recordScan("Go", start, records)
	return nil
}

func (w *workload) scanWithCommand(b build) error {
	start := w.clock.Add(1)
	output, err := runCommand(b.newCommand(w.t, w.cluster, "scan"))
	if err != nil {
		return err
	}
	parsedRecords, err := testcluster.ParseRecords(output.stdout)
	var records []checker.Record
	for _, record := range parsedRecords {
		records = append(records, convertRecord(record))
	}
	w.recordScan(b.name, start, records)
	return err
}

func convertRecord(record client.Record) checker.Record {
	return checker.Record{Key: string(record.Key), ValueID: checker.HashValue(record.Value), Version: record.Version}
}

// recordScan records a whole scan as one page, since the command line shows no page boundaries.
func (w *workload) recordScan(source string, start int64, records []checker.Record) {
	page := checker.Page{Window: checker.Window{Start: start, End: w.clock.Add(1)}, Interval: position.All(), Records: records}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.scans = append(w.scans, checker.Scan{Name: fmt.Sprint(source, " scan ", start), Interval: position.All(), Pages: []checker.Page{page}})
}

// changePartition splits or moves a random partition. The cluster may refuse while a node is down or
// another change runs, so waitForProgress requires a success after each restart instead.
func (w *workload) changePartition(b build, action string) error {
	partitions, err := w.cluster.Admin.ListPartitions(w.t.Context())
	if err != nil {
		return err
	}
	partition := partitions[rand.N(len(partitions))]
	arguments := []string{"partition", action, fmt.Sprint(partition.ID)}
	if action == "move" {
		toNodeID := uint64(1)
		for slices.Contains(partition.Replicas, toNodeID) {
			toNodeID++
		}
		arguments = append(arguments, "--from", fmt.Sprint(partition.Replicas[rand.N(len(partition.Replicas))]), "--to", fmt.Sprint(toNodeID))
	}
	if _, err := runCommand(b.newCommand(w.t, w.cluster, arguments...)); err != nil {
		return errors.Join(errSkipped, err)
	}
	return nil
}
