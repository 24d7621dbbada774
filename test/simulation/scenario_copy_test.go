package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/simulation/simdisk"
)

const (
	copyRoundCount    = 3
	copyRoundDuration = 7 * time.Second
	copyClientTimeout = 20 * time.Second
	// lateRequestTime lets the delayed requests arrive, and the resumed processes run a few rounds.
	lateRequestTime = 5 * time.Second
)

// destinationFaults leaves out the faults that outlast their round, and those after which a lost write is not the lock's fault.
var destinationFaults = []string{
	"crash", "crash of all", "graceful restart", "pause", "slow step", "old disk", "empty disk", "failed syncs", "network partition", "connection resets",
}

func init() {
	scenarios["copy to a locked destination"] = (*injector).checkLockedCopy
	requireScenario("copy to a locked destination")
}

// lockedCopy runs `copy --follow` from the cluster of the run to a second one, which has faults of its
// own. Its checks use only what clients read and are told:
//   - While the copy holds the lock, no other writer and no other copy succeeds.
//   - The copy succeeds only after the source is read-only, and the destination then equals the source.
//   - After the cut-over, no process of the copy and no delayed request changes the destination.
type lockedCopy struct {
	source, destination *simulation
	job                 *copyJob
	// images holds earlier states of the destination, each with one disk for each machine.
	images [][]*simdisk.Disk
	// isRestored is true from a restore until the end of the next round. An image can hold a member whose disk was lost before it was taken.
	isRestored bool
}

func (i *injector) checkLockedCopy() error {
	destination := i.newSecondCluster("destination", destinationFaults)
	defer i.stopSecondCluster(destination)
	if err := destination.initCluster(); err != nil {
		return err
	}
	directory := filepath.Join(i.checkpointDirectory, fmt.Sprint(i.workload.readClock()))
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	c := &lockedCopy{source: i.simulation, destination: destination, job: &copyJob{source: i.simulation, destination: destination, directory: directory}}
	c.takeImage()
	c.job.startProcess(c.job.newCheckpointPath())
	defer c.job.stop()
	for range copyRoundCount {
		if err := c.runRound(); err != nil {
			return err
		}
		if i.random.IntN(3) == 0 {
			c.restoreImage()
		} else {
			c.takeImage()
		}
	}
	if err := cmp.Or(c.delayLockChange(), c.deliverOutdatedWrites()); err != nil {
		return err
	}
	return c.checkCutOver()
}

func (c *lockedCopy) takeImage() {
	var image []*simdisk.Disk
	for _, m := range c.destination.machines {
		image = append(image, m.copyDisk())
	}
	c.images = append(c.images, image)
}

// restoreImage rolls every disk back, which no node can notice. Later images belong to the abandoned history.
func (c *lockedCopy) restoreImage() {
	s := c.destination
	c.images = c.images[:1+s.random.IntN(len(c.images))]
	s.logger.Info("FAULT restore of every disk", "image", len(c.images)-1)
	s.count("copy destinations restored")
	c.isRestored = true
	s.invariants.Stop()
	for index, m := range s.machines {
		m.cutPower()
		m.replaceDisk(c.images[len(c.images)-1][index])
	}
	s.invariants.Restart()
	for _, m := range s.machines {
		m.start()
	}
	s.admin.Close()
	s.admin = s.newAdmin(fmt.Sprint("admin", s.workload.readClock()), s.machines...)
}

func (c *lockedCopy) newClient(s *simulation, role string) *kvclient.Client {
	return newInternalClient(s, s.network.StartHost(fmt.Sprint(role, s.workload.readClock())))
}

// waitUntil reruns the copy whenever it exits, until condition holds.
func (c *lockedCopy) waitUntil(description string, condition func() bool) error {
	for startTime := time.Now(); !condition(); time.Sleep(500 * time.Millisecond) {
		if c.isRestored && time.Since(startTime) > copyClientTimeout {
			c.destination.endPermittedWaits()
		}
		if time.Since(startTime) > recoveryTimeout {
			return fmt.Errorf("timed out after %v waiting until %s", recoveryTimeout, description)
		}
		if err := c.job.restartIfExited(); err != nil {
			return err
		}
	}
	return nil
}

func (c *lockedCopy) runRound() error {
	s, stranger := c.destination, c.newClient(c.destination, "stranger")
	defer stranger.Close()
	err := c.waitUntil("the copy has locked the destination", func() bool {
		locks, _, err := stranger.FetchLocks(s.t.Context(), position.All())
		return err == nil && !slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return !lock.IsHeld() })
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), copyRoundDuration)
	defer cancel()
	var actors errgroup.Group
	actors.Go(func() error { return c.runCopyFaults(ctx) })
	actors.Go(func() error { return c.runStrangerWrites(ctx, stranger) })
	actors.Go(func() error { return c.runOtherCopy(ctx) })
	var background sync.WaitGroup
	background.Go(func() { c.writeSource(ctx) })
	background.Go(func() { s.runAdministrator(ctx, min(s.config.AdminInterval, time.Second)) })
	s.injectFaults(ctx)
	background.Wait()
	if err := actors.Wait(); err != nil {
		return err
	}
	if c.job.hasSucceeded() {
		return errors.New("the copy succeeded while its source took writes")
	}
	c.isRestored = false
	return s.waitUntilHealthy(recoveryTimeout, s.endPermittedWaits)
}

func (c *lockedCopy) writeSource(ctx context.Context) {
	w := c.source.workload
	for sleep(ctx, drawDuration(w.random, 100*time.Millisecond)) {
		// The write outlasts ctx, or it could apply after the source has been compared. The history has its outcome.
		_ = w.writeBatch(w.t.Context(), w.clients[0], []string{pick(w.random, w.churnKeys...)}, checker.Put, checker.Put, checker.Delete)
	}
}

func (c *lockedCopy) runCopyFaults(ctx context.Context) error {
	for sleep(ctx, drawDuration(c.destination.random, 3*time.Second)) {
		if err := cmp.Or(c.job.restartIfExited(), c.job.injectFault(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (c *lockedCopy) runStrangerWrites(ctx context.Context, stranger *kvclient.Client) error {
	s := c.destination
	for sleep(ctx, drawDuration(s.random, 200*time.Millisecond)) {
		key := []byte(pick(s.random, slices.Concat(c.source.workload.stableKeys, c.source.workload.churnKeys)...))
		mutation := pick(s.random, kvclient.Mutation{Key: key, Value: []byte("stranger")}, kvclient.Mutation{Key: key, Delete: true})
		_, err := stranger.Batch(ctx, []kvclient.Mutation{mutation})
		if err == nil {
			return fmt.Errorf("the locked destination accepted another client's write of %q", key)
		}
		if errors.Is(err, kvclient.ErrPermissionDenied) {
			s.count("writes refused by a lock")
		}
	}
	return nil
}

// runOtherCopy starts a copy with a new checkpoint. The destination must refuse it, unless it is unavailable.
func (c *lockedCopy) runOtherCopy(ctx context.Context) error {
	if !sleep(ctx, drawDuration(c.destination.random, copyRoundDuration)) {
		return nil
	}
	source, destination := c.newClient(c.source, "other-copy"), c.newClient(c.destination, "other-copy")
	defer source.Close()
	defer destination.Close()
	options := copyjob.CopyOptions{CheckpointPath: filepath.Join(c.job.directory, fmt.Sprint("other", c.source.workload.readClock())), Overwrite: true, Workers: 1}
	if _, err := copyjob.Copy(ctx, source, destination, options); err == nil {
		return errors.New("a copy with a new checkpoint succeeded on the locked destination")
	}
	return nil
}

// delayLockChange leaves the request with which a process takes the lock in flight, until after the cut-over.
func (c *lockedCopy) delayLockChange() error {
	if err := cmp.Or(c.waitUntilEqual(), c.job.startSuccessor()); err != nil {
		return err
	}
	delayed := c.job.getLatest()
	delayed.destinationNetwork.holdFrom(copyJobName)
	if err := c.waitUntil("the process takes the lock", func() bool { return delayed.destinationNetwork.isHolding() || delayed.hasExited() }); err != nil {
		return err
	}
	return c.job.startSuccessor()
}

// deliverOutdatedWrites lets the requests of a process arrive after its successor has copied newer values, which nothing writes again.
func (c *lockedCopy) deliverOutdatedWrites() error {
	if err := c.waitUntilEqual(); err != nil {
		return err
	}
	delayed, w := c.job.getLatest(), c.source.workload
	delayed.destinationNetwork.holdFrom("")
	for range 2 {
		if err := w.writeBatch(w.t.Context(), w.clients[0], w.churnKeys, checker.Put); err != nil {
			return fmt.Errorf("write to the source: %w", err)
		}
		time.Sleep(time.Second)
	}
	if err := cmp.Or(c.job.startSuccessor(), c.waitUntilEqual()); err != nil {
		return err
	}
	delayed.resume()
	time.Sleep(time.Second)
	return nil
}

func (c *lockedCopy) waitUntilEqual() error {
	expected, err := c.readRecords(c.source)
	if err != nil {
		return err
	}
	var difference error
	err = c.waitUntil("the copy has caught up", func() bool {
		difference = c.compareDestination(expected, "while the source is idle")
		return difference == nil
	})
	return errors.Join(err, difference)
}

func (c *lockedCopy) checkCutOver() error {
	ctx := c.source.t.Context()
	if err := c.source.admin.SetSetting(ctx, "read-only", "on"); err != nil {
		return fmt.Errorf("make the source read-only: %w", err)
	}
	if err := c.waitUntil("the copy succeeds", c.job.hasSucceeded); err != nil {
		return err
	}
	expected, err := c.readRecords(c.source)
	if err != nil {
		return err
	}
	if err := c.compareDestination(expected, "after the copy succeeded"); err != nil {
		return err
	}
	if err := c.writeAsNewOwner(expected); err != nil {
		return err
	}
	// A process that still follows the source would copy these writes.
	if err := c.source.admin.SetSetting(ctx, "read-only", "off"); err != nil {
		return fmt.Errorf("make the source writable: %w", err)
	}
	c.job.resumeAll()
	// Cron still runs the command, with an outdated checkpoint or with none.
	c.job.isOverwriting = false
	c.job.startProcess(pick(c.source.random, c.job.processes...).checkpointPath)
	c.job.startProcess(c.job.newCheckpointPath())
	writeCtx, cancel := context.WithTimeout(ctx, lateRequestTime)
	defer cancel()
	c.writeSource(writeCtx)
	if err := c.compareDestination(expected, "after the cut-over"); err != nil {
		return err
	}
	if err := c.writeAsNewOwner(expected); err != nil {
		return err
	}
	return c.destination.compareReplicas()
}

// writeAsNewOwner changes every key in the destination and in expected. A process that was still starting
// may lock the destination once more, but must then finish.
func (c *lockedCopy) writeAsNewOwner(expected map[string]string) error {
	s, w, owner := c.destination, c.source.workload, c.newClient(c.destination, "owner")
	defer owner.Close()
	var mutations []kvclient.Mutation
	for _, key := range slices.Concat(w.stableKeys, w.churnKeys) {
		if _, isPresent := expected[key]; isPresent && s.random.IntN(2) == 0 {
			mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Delete: true})
			delete(expected, key)
		} else {
			expected[key] = "new owner"
			mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(expected[key])})
		}
	}
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(time.Second) {
		_, err := owner.Batch(s.t.Context(), mutations)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("write to the destination after the copy succeeded: %w", err)
		}
	}
}

func (c *lockedCopy) readRecords(s *simulation) (map[string]string, error) {
	reader, records := c.newClient(s, "reader"), map[string]string{}
	defer reader.Close()
	for record, err := range reader.Scan(s.t.Context(), kvclient.ScanOptions{}) {
		if err != nil {
			return nil, fmt.Errorf("scan: %w", err)
		}
		records[string(record.Key)] = string(record.Value)
	}
	return records, nil
}

func (c *lockedCopy) compareDestination(expected map[string]string, phase string) error {
	actual, err := c.readRecords(c.destination)
	if err != nil {
		return err
	}
	for _, key := range slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(expected)), maps.Keys(actual)))) {
		actualValue, isPresent := actual[key]
		expectedValue, isExpected := expected[key]
		if isPresent != isExpected || actualValue != expectedValue {
			return fmt.Errorf("%s, the destination has %.20q for %q (present: %t); expected %.20q (present: %t)",
				phase, actualValue, key, isPresent, expectedValue, isExpected)
		}
	}
	return nil
}
