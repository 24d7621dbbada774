package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/mirror"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
)

const (
	maxCutInterval = 3 * time.Second
	// maxCutStepDelay exceeds the usual timeout of a pause.
	maxCutStepDelay = 400 * time.Millisecond
)

func init() {
	scenarios["cuts during delays, splits and transfers"] = (*injector).checkDisturbedCuts
	requiredCounters = append(requiredCounters, "complete scans of cuts", "lost cuts", "change scans of cuts", "telwick_cut_pause_timeouts_total")
}

// runCuts makes cuts, and reads each of them at once, later, and as the changes since the cut before it.
func (w *workload) runCuts(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	var follower cutFollower
	for sleep(ctx, drawDuration(w.random, maxCutInterval)) {
		prefix := pick(w.random, "", "", "", "{t0}")
		cut, err := w.createCut(ctx, pick(w.random, w.clients...), prefix)
		if w.checkCutError(ctx, err); err != nil {
			continue
		}
		w.checkCutError(ctx, w.scanCut(ctx, pick(w.random, w.clients...), cut))
		if prefix == "" {
			w.checkCutError(ctx, follower.readChanges(ctx, w, cut))
		}
		readers.Go(func() {
			if sleep(ctx, drawDuration(w.random, faultDuration/2)) {
				w.checkCutError(ctx, w.scanCut(ctx, pick(w.random, w.clients...), cut))
				w.checkCutError(ctx, pick(w.random, w.clients...).DeleteCut(ctx, cut.id))
			}
		})
	}
}

// checkCutError is checkError for a call that faults can also end with a lost cut.
func (w *workload) checkCutError(ctx context.Context, err error) {
	if errors.Is(err, client.ErrCutLost) {
		w.count("lost cuts")
	} else if !errors.Is(err, kvclient.ErrCutsUnsupported) {
		w.checkError(ctx, err)
	}
}

// recordedCut is the element index of workload.cuts.
type recordedCut struct {
	id, prefix string
	index      int
}

func (w *workload) createCut(ctx context.Context, c *client.Client, prefix string) (recordedCut, error) {
	start := w.readClock()
	cut, err := c.CreateCut(ctx, client.CutOptions{TTL: faultDuration, Prefix: []byte(prefix)})
	window := checker.Window{Start: start, End: w.readClock()}
	w.logger.Info("cut", "id", cut.ID, "prefix", prefix, "window", window, "error", err)
	if err != nil {
		w.count("cuts failed")
		return recordedCut{}, err
	}
	w.count("cuts made")
	w.historyMu.Lock()
	defer w.historyMu.Unlock()
	w.cuts = append(w.cuts, checker.Cut{Window: window})
	return recordedCut{id: cut.ID, prefix: prefix, index: len(w.cuts) - 1}, nil
}

func (w *workload) beginCutScan(cut recordedCut) *scanRecorder {
	r := w.beginScan(client.ScanOptions{Prefix: []byte(cut.prefix)})
	r.scan.Name += " of cut " + cut.id
	return r
}

// finishCutScan is scanRecorder.finish for a scan of cut.
func (w *workload) finishCutScan(r *scanRecorder, cut recordedCut, counterName string, err error) error {
	r.scan.IsPartial = err != nil
	if err == nil {
		w.count(counterName)
		r.checkLedgersOfCut()
	}
	w.historyMu.Lock()
	defer w.historyMu.Unlock()
	w.cuts[cut.index].Scans = append(w.cuts[cut.index].Scans, r.scan)
	return err
}

func (w *workload) scanCut(ctx context.Context, c *client.Client, cut recordedCut) error {
	r := w.beginCutScan(cut)
	options := client.ScanOptions{Prefix: []byte(cut.prefix), Cut: cut.id, PageRecords: pick(w.random, 10, 50, 0)}
	err := c.ScanParallel(ctx, client.ParallelOptions{ScanOptions: options, Workers: 1 + w.random.IntN(4)}, func(_ context.Context, page *client.Page) error {
		r.addPage(page)
		return nil
	})
	return w.finishCutScan(r, cut, "complete scans of cuts", err)
}

// cutFollower is a mirror that goes from cut to cut.
type cutFollower struct {
	records mirror.Mirror
	since   client.Watermarks
}

func (f *cutFollower) readChanges(ctx context.Context, w *workload, cut recordedCut) (err error) {
	r := w.beginCutScan(cut)
	f.since, err = pick(w.random, w.clients...).ScanChanges(ctx, client.ChangeOptions{Since: f.since, Cut: cut.id}, func(_ context.Context, page *client.ChangePage) error {
		r.addPage(&client.Page{Interval: page.Interval, RequestTime: page.RequestTime, Records: f.records.ApplyPage(page)})
		return nil
	})
	return w.finishCutScan(r, cut, "change scans of cuts", err)
}

// checkHistory returns the violations in everything that the clients have sent and received.
func (w *workload) checkHistory() []checker.Violation {
	scans, violations := checker.ReduceCuts(w.history, w.cuts)
	return append(violations, checker.Check(w.history, slices.Concat(w.scans, scans))...)
}

// delayCutStep runs on a node before its pause or its resumption.
func (p *process) delayCutStep(m *machine, point testhook.Point) {
	s := p.simulation
	if disturb := s.disturbCutStep.Load(); disturb != nil {
		(*disturb)(m, point)
	} else if s.random.IntN(8) == 0 && !s.isTimed.Load() {
		time.Sleep(drawDuration(s.random, min(s.config.MaxPointDelay, maxCutStepDelay)))
	}
}

// checkDisturbedCuts holds the steps of one node for each attempt, while writes arrive and the node's leaderships
// change. Any attempt may fail, and none may give a wrong cut. An undisturbed cut must then succeed.
func (i *injector) checkDisturbedCuts() error {
	const attemptCount = 8
	ctx, w := i.t.Context(), i.workload
	i.isTimed.Store(true)
	// The pauses of stores with a short purge-after would outlast their cuts.
	if err := i.admin.SetSetting(ctx, "purge-after", "24h"); err != nil {
		return fmt.Errorf("set purge-after: %w", err)
	}
	c := w.newClient(verifierHost, client.DefaultTimeout, i.machines...)
	defer c.Close()
	for range attemptCount {
		status, err := i.admin.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("get the status: %w", err)
		}
		cut, err := i.createDisturbedCut(ctx, c, status)
		if err == nil {
			err = w.scanCut(ctx, c, cut)
		}
		if err != nil {
			return fmt.Errorf("a cut without a fault of any node: %w", err)
		}
	}
	return i.admin.SetSetting(ctx, "purge-after", i.config.Settings["purge-after"])
}

// createDisturbedCut disturbs only the first attempt that reaches the leader of a random partition.
func (i *injector) createDisturbedCut(ctx context.Context, c *client.Client, status *admin.Status) (recordedCut, error) {
	var writers sync.WaitGroup
	defer writers.Wait()
	writeCtx, stopWrites := context.WithCancel(ctx)
	defer stopWrites()
	partition, action := pick(i.random, status.Partitions...), pick(i.random, "delay", "delay the pause", "split", "transfer")
	i.logger.Info("FAULT cut: "+action, "partition", partition.ID, "leader", partition.Leader)
	hasPaused, hasResumed := make(chan struct{}, 1), make(chan struct{}, 1)
	i.disturbCutStep.Store(new(func(m *machine, point testhook.Point) {
		switch {
		case m.findNode(status).ID != partition.Leader:
		case point == testhook.BeforeCutPause && trySend(hasPaused):
			if action == "delay the pause" {
				time.Sleep(maxCutStepDelay)
			}
		case point == testhook.BeforeCutResume && trySend(hasResumed):
			i.changeLeadership(ctx, partition, action)
			time.Sleep(maxCutStepDelay)
		}
	}))
	defer i.disturbCutStep.Store(nil)
	writers.Go(func() { i.workload.putAtFixedRate(writeCtx, c) })
	return i.workload.createCut(ctx, c, "")
}

func trySend(signal chan<- struct{}) bool {
	select {
	case signal <- struct{}{}:
		return true
	default:
		return false
	}
}

// changeLeadership gives the leader of partition a replica that it leads in a later term. Any request may fail.
func (i *injector) changeLeadership(ctx context.Context, partition admin.Partition, action string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	switch action {
	case "split":
		_, _ = i.admin.SplitPartition(ctx, partition.ID)
	case "transfer":
		_ = i.admin.TransferLeader(ctx, partition.ID, partition.Replicas[(slices.Index(partition.Replicas, partition.Leader)+1)%len(partition.Replicas)])
		sleep(ctx, maxCutStepDelay/2)
		_ = i.admin.TransferLeader(ctx, partition.ID, partition.Leader)
	}
}

// putAtFixedRate waits for no reply, so that a paused partition does not keep writes from the others. It stops sending when ctx ends.
func (w *workload) putAtFixedRate(ctx context.Context, c *client.Client) {
	const interval, maxPutCount = 15 * time.Millisecond, 150
	var puts sync.WaitGroup
	defer puts.Wait()
	for index := 0; index < maxPutCount && sleep(ctx, interval); index++ {
		puts.Go(func() {
			w.checkError(w.t.Context(), w.write(w.t.Context(), c, fmt.Sprint("cut", index%50), checker.Operation{Kind: checker.Put}))
		})
	}
}
