package cuts

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// leaseTimeout bounds the wait for a node that is silent and not yet listed as down.
	leaseTimeout = 500 * time.Millisecond
	// leaseRetryInterval separates the attempts to reach the nodes that have missed their leases.
	leaseRetryInterval = 2 * time.Second
	// While cuts exist, all nodes get their leases at least every surveyInterval. Their answers reveal the lost cuts.
	surveyInterval = 10 * time.Second
	// attemptLeaseDuration covers an attempt and its commit. It frees the pins of one whose controller has stopped.
	attemptLeaseDuration = 20 * time.Second
	// commitSpacingPerNode spaces the commits that change leases, since each costs a message to every node.
	commitSpacingPerNode = 500 * time.Microsecond
)

// changeSet holds the changes of one commit.
type changeSet struct {
	// A nil cut is a deletion.
	cuts                     map[uint64]*pb.Cut
	changesLeases, isAwaited bool
	// doneSignal is closed when the changes are durable, and the nodes that answer promptly have them.
	doneSignal chan struct{}
}

func newChangeSet() *changeSet {
	return &changeSet{cuts: map[uint64]*pb.Cut{}, doneSignal: make(chan struct{})}
}

// setLocked deletes the record if cut is nil.
func (c *Coordinator) setLocked(id uint64, cut *pb.Cut) {
	if c.cuts[id] = cut; cut == nil {
		delete(c.cuts, id)
	}
	c.uncommitted.cuts[id], c.uncommitted.changesLeases = cut, true
	c.commitSignal.Notify()
}

// commit runs change under the mutex, and waits until every change so far is done.
func (c *Coordinator) commit(ctx context.Context, change func()) error {
	c.mutex.Lock()
	change()
	changes := c.uncommitted
	changes.isAwaited = true
	c.mutex.Unlock()
	c.commitSignal.Notify()
	return c.waitFor(ctx, changes.doneSignal)
}

func (c *Coordinator) runCommits(ctx context.Context) error {
	var senders sync.WaitGroup
	defer senders.Wait()
	// Each node needs the leases of surveySequence, or later ones.
	var surveySequence uint64
	var surveyTime time.Time
	for c.commitSignal.Notify(); c.commitSignal.Wait(ctx, leaseRetryInterval) == nil; {
		c.mutex.Lock()
		leases, changes := c.buildLeasesLocked(), c.uncommitted
		c.uncommitted = newChangeSet()
		c.mutex.Unlock()
		if len(changes.cuts) > 0 || changes.isAwaited {
			if err := c.config.Write(ctx, encodeChanges(changes.cuts)); err != nil {
				return fmt.Errorf("write the records of cuts: %w", err)
			}
		}
		isSurvey := changes.changesLeases || (len(leases.Cuts) > 0 && time.Since(surveyTime) >= surveyInterval)
		if isSurvey {
			surveySequence, surveyTime = leases.Sequence, time.Now()
		}
		nodeIDs := c.listUnconfirmedNodes(surveySequence)
		// The answer of a slow node delays neither this commit nor the next.
		signalDone := sync.OnceFunc(func() { close(changes.doneSignal) })
		senders.Go(func() {
			defer signalDone()
			if answers := c.sendLeases(ctx, leases, nodeIDs, signalDone); isSurvey {
				c.deleteLostCuts(leases, answers, omitNodes(nodeIDs, answers))
			}
		})
		<-changes.doneSignal
		_ = wakeup.Sleep(ctx, time.Duration(len(nodeIDs))*commitSpacingPerNode) // The loop checks the context.
	}
	return ctx.Err()
}

// listUnconfirmedNodes returns the members that may lack the leases of sequence.
func (c *Coordinator) listUnconfirmedNodes(sequence uint64) []uint64 {
	memberIDs := c.fanOut.listMemberIDs()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(memberIDs, func(nodeID uint64) bool { return c.confirmedSequences[nodeID] >= sequence })
}

// sendLeases calls onPromptAnswers while only slow nodes are missing.
func (c *Coordinator) sendLeases(ctx context.Context, leases *pb.CutLeases, nodeIDs []uint64, onPromptAnswers func()) []*pb.CutStepResult {
	if len(nodeIDs) == 0 {
		return nil
	}
	step := &pb.CutStep{Kind: pb.CutStep_KIND_SET_LEASES, Leases: leases}
	confirm := func(results []*pb.CutStepResult) []*pb.CutStepResult {
		answers, _ := separateFailures(results)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, answer := range answers {
			c.confirmedSequences[answer.NodeId] = max(c.confirmedSequences[answer.NodeId], leases.Sequence)
		}
		return answers
	}
	return confirm(c.fanOut.newRouting().runUntil(ctx, step, c.fanOut.omitDownNodes(nodeIDs), leaseTimeout, func(results []*pb.CutStepResult) bool {
		confirm(results)
		onPromptAnswers()
		return false
	}))
}

// deleteLostCuts deletes the cuts among leases of which no node has a pin. One node that is down does not delay that:
// every partition serves without it, so the readers of such a cut already get the error for a lost one.
func (c *Coordinator) deleteLostCuts(leases *pb.CutLeases, answers []*pb.CutStepResult, missedNodeIDs []uint64) {
	if len(missedNodeIDs) > 1 || len(c.fanOut.omitDownNodes(missedNodeIDs)) > 0 {
		return
	}
	isPinned := map[uint64]bool{}
	for _, answer := range answers {
		for _, pauseID := range answer.PinnedPauseIds {
			isPinned[pauseID] = true
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cut := range leases.Cuts {
		// The pins of an attempt may follow the answers.
		if cut.TimeMs != 0 && !isPinned[cut.PauseId] && c.cuts[cut.Id] != nil {
			c.config.Logger.Info("deleted a cut of which no node has a pin", "cut", pb.FormatCutID(cut.Id))
			c.setLocked(cut.Id, nil)
		}
	}
}

func (c *Coordinator) buildLeasesLocked() *pb.CutLeases {
	c.leaseSequence++
	cuts := c.listLocked() // It may step the clock.
	return &pb.CutLeases{ControllerVersion: c.config.ControllerVersion, Sequence: c.leaseSequence, TimeMs: c.getTimeMsLocked(), Cuts: append(cuts, c.attempted...)}
}

func encodeChanges(cuts map[uint64]*pb.Cut) (mutations []*pb.Mutation) {
	if len(cuts) > 0 {
		mutations = append(mutations, &pb.Mutation{Key: []byte(KeyPrefix)})
	}
	for _, id := range slices.Sorted(maps.Keys(cuts)) {
		mutation := &pb.Mutation{Key: []byte(KeyPrefix + pb.FormatCutID(id)), Delete: cuts[id] == nil}
		if !mutation.Delete {
			mutation.Value = pb.Marshal(cuts[id])
		}
		mutations = append(mutations, mutation)
	}
	return mutations
}
