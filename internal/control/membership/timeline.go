package membership

import (
	"context"
	"log/slog"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// checkTimeline refuses a peer outside the local timeline. A peer of an earlier one must give up its identity, also
// if it was present at the recovery and has since been restored. A node that has yet to enter a timeline dials no peer.
func checkTimeline(local *pb.Timeline, remote *pb.Identity) error {
	if remote.TimelineId == local.GetId() {
		return nil
	}
	refusal := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d is in timeline %d, and this node in timeline %d, which is not the same",
		remote.NodeId, remote.TimelineNumber, local.GetNumber())
	if remote.TimelineNumber < local.GetNumber() {
		refusal.Code, refusal.LostNodeId = pb.Code_CODE_PERMISSION_DENIED, remote.NodeId
	}
	return refusal
}

// Exclude refuses every node outside presentNodeIDs, which is sorted, until EndExclusion. Meanwhile the node confirms
// no change of the lease membership, so the excluded nodes cannot leave the one with membershipIndex behind.
// It fails if the node has already stored a later one.
func (m *Member) Exclude(presentNodeIDs []uint64, membershipIndex uint64) (err error) {
	m.identity.Inspect(func(state *pb.MemberState) {
		if state.LeaseMembership.GetIndex() > membershipIndex {
			err = pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the lease's membership has changed from index %d to %d", membershipIndex, state.LeaseMembership.Index)
			return
		}
		m.peers.restrict(presentNodeIDs)
	})
	return err
}

// ExcludeAll is Exclude without a present node. Before Join, it also makes that skip the check-in.
func (m *Member) ExcludeAll() { m.peers.restrict([]uint64{}) }

// EndExclusion admits every node again.
func (m *Member) EndExclusion() {
	m.peers.restrict(nil)
	m.memberships.updateSignal.Notify()
}

// AdoptTimeline enters the timeline of a committed change. It must precede Join, and may be repeated after a crash.
func (m *Member) AdoptTimeline(change *pb.TimelineChange) error {
	// Every present node has stored the level as required, together with the change.
	levels := &pb.FeatureLevels{Required: uint32(feature.Level2), Active: uint32(feature.Level2)}
	err := m.identity.Update(func(state *pb.MemberState) error {
		state.Timeline, state.LeaseMembership, state.FeatureLevels = change.Timeline, change.LeaseMembership, state.FeatureLevels.Merge(levels)
		state.BootstrapConfig = nil // An initial member that has yet to bootstrap would do so in timeline 0.
		if change.Reference.CreatesCluster() {
			state.ClusterId, state.ClusterName = change.Reference.NextClusterId, ""
		}
		return nil
	})
	if err != nil {
		return err
	}
	m.hasAdoptedTimeline = true
	if change.Directory != nil {
		m.relay.Apply(change.Directory)
	}
	m.relay.Table.SetClusterID(m.identity.GetClusterID())
	m.relay.Table.Apply(&pb.DirectoryUpdate{Routes: change.Plan.ListRoutes(), LeaseMemberships: []*pb.LeaseMembership{change.LeaseMembership}})
	for nodeID, address := range change.Addresses {
		m.relay.Addresses.Learn(nodeID, address)
	}
	return m.relay.Save()
}

// membershipSaver copies the directory's lease membership to the identity file, whose index the node then reports.
type membershipSaver struct {
	identity     *identity.Store
	table        *directory.Table
	peers        *peerRegistry
	logger       *slog.Logger
	updateSignal wakeup.Signal
}

// newMembershipSaver also gives table the stored membership, which the saved directory may lack.
func newMembershipSaver(store *identity.Store, table *directory.Table, peers *peerRegistry, logger *slog.Logger) *membershipSaver {
	if stored := store.GetState().LeaseMembership; stored != nil {
		table.Apply(&pb.DirectoryUpdate{LeaseMemberships: []*pb.LeaseMembership{stored}})
	}
	return &membershipSaver{identity: store, table: table, peers: peers, logger: logger, updateSignal: wakeup.NewSignal()}
}

func (s *membershipSaver) run(ctx context.Context) {
	for ctx.Err() == nil {
		if err := s.identity.Update(s.copyMembership); err != nil {
			s.logger.Warn("cannot save the lease's membership", "error", err)
			_ = wakeup.Sleep(ctx, saveRetryDelay) // The loop's condition checks ctx.
			continue
		}
		select {
		case <-s.updateSignal:
		case <-ctx.Done():
		}
	}
}

func (s *membershipSaver) copyMembership(state *pb.MemberState) error {
	if newest := s.table.GetLeaseMembership(); newest.Compare(state.LeaseMembership) > 0 && !s.peers.isRestricted() {
		state.LeaseMembership = newest
	}
	return nil
}
