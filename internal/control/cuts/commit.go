package cuts

import (
	"context"
	"fmt"
	"maps"
	"slices"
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
	// doneSignal is closed when the changes are durable, and the nodes that answer have them.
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
	// missedNodeIDs may lack the latest leases.
	var missedNodeIDs []uint64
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
			missedNodeIDs, surveyTime = c.fanOut.listMemberIDs(), time.Now()
		}
		sentCount := len(missedNodeIDs)
		if sentCount > 0 {
			var answers []*pb.CutStepResult
			if answers, missedNodeIDs = c.sendLeases(ctx, leases, missedNodeIDs); isSurvey {
				c.deleteLostCuts(leases, answers, missedNodeIDs)
			}
		}
		close(changes.doneSignal)
		_ = wakeup.Sleep(ctx, time.Duration(sentCount)*commitSpacingPerNode) // The loop checks the context.
	}
	return ctx.Err()
}

// sendLeases also returns the members among nodeIDs that have not confirmed them.
func (c *Coordinator) sendLeases(ctx context.Context, leases *pb.CutLeases, nodeIDs []uint64) (answers []*pb.CutStepResult, missedNodeIDs []uint64) {
	step := &pb.CutStep{Kind: pb.CutStep_KIND_SET_LEASES, Leases: leases}
	answers, _ = separateFailures(c.fanOut.run(ctx, step, c.fanOut.omitDownNodes(nodeIDs), leaseTimeout))
	hasAnswered := map[uint64]bool{}
	for _, answer := range answers {
		hasAnswered[answer.NodeId] = true
	}
	return answers, slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool {
		return hasAnswered[nodeID] || c.config.Router.Table.GetNode(nodeID).IsRemoved()
	})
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
	return &pb.CutLeases{
		ControllerVersion: c.config.ControllerVersion, Sequence: c.leaseSequence, TimeMs: time.Now().UnixMilli(), Cuts: append(c.listLocked(), c.attempted...),
	}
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
