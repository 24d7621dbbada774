// Package cuts makes consistent states of the cluster, and keeps their records. See docs/cuts.md.
//
// A Coordinator runs in the controller. An attempt has these steps, each of which is one fan-out:
//
//  1. Prepare: the nodes get the leases of the new cuts, and say what they lead and whether they have room.
//  2. Pause: the leaders stop proposing writes. The moment at which all have replied is the decision.
//  3. Resume: each node that replied before the decision logs the cut where it has led throughout, and goes on.
//  4. List the pins, until two of three voters, or three of five, have each position. Only then is the cut stored and returned.
//
// Invariant: in every log that has the cut's entry, the earlier entries were created before the decision, and the
// later ones after it. A deposed leader, a split or a timeout can leave an interval without a pin, which fails the
// attempt, but cannot make a pin wrong. Pause IDs and cut IDs are never used twice, so attempts never mix,
// and no node is sent a pause twice.
package cuts

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/position"
)

const (
	// KeyPrefix starts the key of each pb.Cut in the system partition. The directory does not include them.
	// By itself, it is the key of an empty record which says that the cluster has had a cut.
	KeyPrefix = "cut/"
	// maxCutCount bounds the stored cuts together with the requests that wait.
	maxCutCount = 256
	// maxSharedCutCount is how many shared cuts remain beside those that a client has renewed.
	maxSharedCutCount = 6
)

// Config configures a Coordinator.
type Config struct {
	// ControllerVersion exceeds that of every earlier controller.
	ControllerVersion uint64
	// Write applies mutations to the system partition if the controller's term is still current. Without any, it checks only that.
	Write func(ctx context.Context, mutations []*pb.Mutation) error
	// Router holds the host's copy of the directory.
	Router *rpc.Router
	Clock  *clusterclock.Estimate
	Logger *slog.Logger
}

// Coordinator is safe for concurrent use. Its request methods need a concurrent Run.
type Coordinator struct {
	config                      Config
	fanOut                      *fanOut
	attemptSignal, commitSignal wakeup.Signal
	stoppedSignal               chan struct{}

	mutex sync.Mutex
	// clock is that of the times in cuts and attempted.
	clock clusterclock.Clock
	// cuts holds immutable records by ID.
	cuts map[uint64]*pb.Cut
	// attempted holds the cuts of the attempt in progress, which have only leases.
	attempted     []*pb.Cut
	waiting       []*request
	leaseSequence uint64
	// confirmedSequences holds the latest leaseSequence that each node has confirmed.
	confirmedSequences map[uint64]uint64
	uncommitted        *changeSet
}

// request is a call of Create.
type request struct {
	*pb.CutRequest
	interval position.Interval
	// ctx ends when the caller has left.
	ctx context.Context
	// cut or err is set before done is closed.
	cut  *pb.Cut
	err  error
	done chan struct{}
	// changes stores cut, unless that existed before.
	changes *changeSet
}

func (r *request) isShared() bool { return r.MaxSharedAgeMs > 0 }

func (r *request) finish(cut *pb.Cut, err error) {
	r.cut, r.err = cut, err
	close(r.done)
}

// Load returns the coordinator for the records of the system partition.
func Load(config Config, records []page.Record) (*Coordinator, error) {
	c := &Coordinator{
		config: config, fanOut: newFanOut(config.Router), cuts: map[uint64]*pb.Cut{}, confirmedSequences: map[uint64]uint64{}, uncommitted: newChangeSet(),
		attemptSignal: wakeup.NewSignal(), commitSignal: wakeup.NewSignal(), stoppedSignal: make(chan struct{}),
	}
	c.clock, _ = config.Clock.Get()
	for _, record := range records {
		if string(record.Key) == KeyPrefix {
			// The last controller may have stopped before every node had its leases.
			c.uncommitted.changesLeases = true
		} else if strings.HasPrefix(string(record.Key), KeyPrefix) {
			cut := &pb.Cut{}
			if err := proto.Unmarshal(record.Value, cut); err != nil {
				return nil, fmt.Errorf("system record %q: %w", record.Key, err)
			}
			c.cuts[cut.Id] = cut
		}
	}
	return c, nil
}

// Run works until ctx ends or a write fails, after which the coordinator is unusable.
func (c *Coordinator) Run(ctx context.Context) error {
	defer close(c.stoppedSignal)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.runCommits(ctx) })
	group.Go(func() error { return c.runAttempts(ctx) })
	return group.Wait()
}

func (c *Coordinator) checkFeatureLevel() error {
	if err := feature.Level(c.config.Router.Table.GetFeatureLevels().GetActive()).Require(feature.Level2, "a cut"); err != nil {
		return pb.NewCutError(pb.CutFailure_CUT_FAILURE_UNSUPPORTED, "%v", err)
	}
	return nil
}

// Create returns a cut that holds every write that was acknowledged before the call, or a recent shared one. It makes one attempt.
func (c *Coordinator) Create(ctx context.Context, received *pb.CutRequest) (cut *pb.Cut, err error) {
	r := &request{CutRequest: received, interval: pb.DecodeRange(received.Range), ctx: ctx, done: make(chan struct{})}
	if r.interval.IsEmpty() || r.TtlMs <= 0 {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "a cut has the range %v and the TTL %d ms; neither may be empty", r.interval, r.TtlMs)
	}
	if err := cmp.Or(c.checkFeatureLevel(), c.addRequest(r)); err != nil {
		return nil, err
	}
	if err := c.waitFor(ctx, r.done); err != nil || r.err != nil {
		return nil, cmp.Or(err, r.err)
	}
	if r.changes != nil {
		return r.cut, c.waitFor(ctx, r.changes.doneSignal)
	}
	return r.cut, c.commit(ctx, func() {})
}

func (c *Coordinator) addRequest(r *request) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if existing := c.findExistingLocked(r); existing != nil {
		r.finish(existing, nil)
		return nil
	}
	// Shared requests add one cut together, and their number has the bound of the node's calls.
	count := len(c.cuts) + len(c.attempted)
	for _, other := range c.waiting {
		if !other.isShared() {
			count++
		}
	}
	if count >= maxCutCount {
		return pb.NewCutError(pb.CutFailure_CUT_FAILURE_NO_ROOM, "the cluster has the limit of %d cuts; see `telwick cut list`", maxCutCount)
	}
	c.waiting = append(c.waiting, r)
	c.attemptSignal.Notify()
	return nil
}

// findExistingLocked returns the latest cut that answers r, or nil.
func (c *Coordinator) findExistingLocked(r *request) *pb.Cut {
	for _, cut := range slices.Backward(c.listLocked()) {
		isRecent := cut.IsShared && r.isShared() && c.getTimeMsLocked()-cut.TimeMs < r.MaxSharedAgeMs && cut.ComputeUnreleased().Covers(r.interval)
		if isRecent || (r.RequestId != 0 && cut.RequestId == r.RequestId) {
			return cut
		}
	}
	return nil
}

// listLocked returns the cuts that have not expired, oldest first.
func (c *Coordinator) listLocked() []*pb.Cut {
	c.updateClockLocked()
	for id, cut := range c.cuts {
		if c.limitExpiry(cut, cut.ExpiryTimeMs) <= c.getTimeMsLocked() {
			c.setLocked(id, nil)
		}
	}
	return slices.SortedFunc(maps.Values(c.cuts), func(a, b *pb.Cut) int {
		return cmp.Or(cmp.Compare(getCreationTimeMs(a), getCreationTimeMs(b)), cmp.Compare(a.Id, b.Id))
	})
}

// limitExpiry applies the setting max-cut-age, which the stores enforce too.
func (c *Coordinator) limitExpiry(cut *pb.Cut, expiryTimeMs int64) int64 {
	return min(expiryTimeMs, getCreationTimeMs(cut)+setting.GetMaxCutAge(c.config.Router.Table).Milliseconds())
}

// computeExpiryLocked returns the expiry time of cut if it lasts ttlMs from now.
func (c *Coordinator) computeExpiryLocked(cut *pb.Cut, ttlMs int64) int64 {
	return c.limitExpiry(cut, c.getTimeMsLocked()+min(ttlMs, setting.GetMaxCutAge(c.config.Router.Table).Milliseconds()))
}

// List returns the cuts, oldest first.
func (c *Coordinator) List(ctx context.Context) (*pb.CutList, error) {
	list := &pb.CutList{}
	err := c.commit(ctx, func() {
		for _, cut := range c.listLocked() {
			list.Cuts = append(list.Cuts, omitReleased(cut))
		}
	})
	return list, err
}

func omitReleased(cut *pb.Cut) *pb.Cut {
	cut = proto.CloneOf(cut)
	cut.Released = nil
	return cut
}

// Update returns a cut once update is durable and the nodes that answer promptly have it. It refuses a cut that does not exist.
func (c *Coordinator) Update(ctx context.Context, update *pb.CutUpdate) (cut *pb.Cut, err error) {
	if err := c.checkFeatureLevel(); err != nil {
		return nil, err
	}
	// A refusal commits too, so that a deposed controller gives none.
	err = c.commit(ctx, func() {
		c.listLocked()
		if cut = c.cuts[update.CutId]; cut != nil && (update.TtlMs > 0 || len(update.Released) > 0 || update.Deletes) {
			cut = c.updateLocked(proto.CloneOf(cut), update)
		}
	})
	switch {
	case err != nil:
		return nil, err
	case cut == nil:
		return nil, pb.NewCutError(pb.CutFailure_CUT_FAILURE_LOST, "cut %s has expired, was deleted or never existed", pb.FormatCutID(update.CutId))
	}
	return omitReleased(cut), nil
}

func (c *Coordinator) updateLocked(cut *pb.Cut, update *pb.CutUpdate) *pb.Cut {
	if update.TtlMs > 0 {
		// Other users of a shared cut rely on its expiry time.
		expiryTimeMs := c.computeExpiryLocked(cut, update.TtlMs)
		if !cut.IsShared || expiryTimeMs > cut.ExpiryTimeMs {
			cut.ExpiryTimeMs, cut.IsRenewed = expiryTimeMs, true
		}
	}
	cut.Released = pb.EncodeReleasedSet(pb.DecodeSet(slices.Concat(cut.Released, update.Released)))
	if update.Deletes || cut.ComputeUnreleased().IsEmpty() {
		c.setLocked(cut.Id, nil)
	} else {
		c.setLocked(cut.Id, cut)
	}
	return cut
}

// addLocked stores a new cut, and deletes the shared ones that it supersedes.
func (c *Coordinator) addLocked(added *pb.Cut) {
	c.setLocked(added.Id, added)
	sharedCount := 0
	for _, cut := range slices.Backward(c.listLocked()) {
		if cut.IsShared && bytes.Equal(cut.Range, added.Range) {
			if sharedCount++; sharedCount > maxSharedCutCount && !cut.IsRenewed {
				c.setLocked(cut.Id, nil)
			}
		}
	}
}

// evictSharedLocked deletes the shared cut that expires first. That spares one which a slow reader keeps renewing.
func (c *Coordinator) evictSharedLocked() {
	if shared := slices.DeleteFunc(c.listLocked(), func(cut *pb.Cut) bool { return !cut.IsShared }); len(shared) > 0 {
		c.setLocked(slices.MinFunc(shared, func(a, b *pb.Cut) int { return cmp.Compare(a.ExpiryTimeMs, b.ExpiryTimeMs) }).Id, nil)
	}
}

func (c *Coordinator) waitFor(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-c.stoppedSignal:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the controller has stopped")
	case <-ctx.Done():
		return ctx.Err()
	}
}
