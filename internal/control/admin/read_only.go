package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const readOnlyRoundDelay = 200 * time.Millisecond

// readOnlyChange is one command that sets read-only mode.
//
// Of overlapping commands, the one with the last generation wins. A command confirms its generation between
// reading a partition's epoch and changing the mode at that epoch, and every such change starts a new epoch.
// So its change applies before that of a later command, or never.
type readOnlyChange struct {
	*Client
	isReadOnly bool
	generation uint64
	// remaining holds the positions whose partitions have not applied the mode.
	remaining *position.Set
}

// setReadOnly orders its steps so that the setting is on only while every partition enforces it.
func (c *Client) setReadOnly(ctx context.Context, request *pb.SettingRequest) error {
	change := &readOnlyChange{Client: c, isReadOnly: strings.EqualFold(request.Value, "on"), remaining: position.NewSet(position.All())}
	if err := c.run(ctx, change.claimGeneration); err != nil {
		return err
	}
	storeSetting := func() error {
		request.ReadOnlyGeneration = change.generation
		return c.storeSetting(ctx, request)
	}
	if !change.isReadOnly {
		if err := storeSetting(); err != nil {
			return err
		}
	}
	err := change.setPartitions(ctx)
	if err == nil {
		err = storeSetting()
	}
	if err != nil {
		return fmt.Errorf("some partitions may have changed their mode, so check `telwick cluster status`, and repeat the command or reverse it: %w", err)
	}
	return nil
}

// claimGeneration obtains or confirms r.generation. It fails without a system quorum, which the reverse command would need.
func (r *readOnlyChange) claimGeneration(o *operation) error {
	response, err := queryController(o, wire.MethodClaimReadOnly, &pb.ReadOnlyGeneration{Generation: r.generation})
	r.generation = response.GetGeneration()
	return err
}

// setPartitions commits the mode in the log of every data partition, those that split off meanwhile
// included. So it binds every later leader, even one that is cut off now.
func (r *readOnlyChange) setPartitions(ctx context.Context) error {
	for progressTime := time.Now(); ; {
		previous := r.remaining.Intervals()
		partitionErr, err := r.runRound(ctx)
		switch {
		case err != nil || r.remaining.IsEmpty():
			return err
		case !slices.Equal(previous, r.remaining.Intervals()):
			progressTime = time.Now()
		case time.Since(progressTime) > r.config.Timeout:
			return newPendingError("no progress for %s: %v", r.config.Timeout, partitionErr)
		}
		if err := wakeup.Sleep(ctx, readOnlyRoundDelay); err != nil {
			return err
		}
	}
}

// runRound tries each remaining partition once, so that an unavailable one does not hold back the others.
// partitionErr is a failure that the next round may overcome.
func (r *readOnlyChange) runRound(ctx context.Context) (partitionErr, err error) {
	partitions, err := r.ListPartitions(ctx)
	if err == nil {
		err = r.runWithTimeout(ctx, r.claimGeneration)
	}
	if err != nil {
		return nil, err
	}
	for _, partition := range partitions {
		if partition.IsAbandoned() { // It refuses writes in either mode.
			r.remaining.Remove(position.Interval{Start: partition.Start, End: partition.End})
		}
	}
	partitions = slices.DeleteFunc(partitions, func(partition Partition) bool {
		return !r.remaining.Overlaps(position.Interval{Start: partition.Start, End: partition.End})
	})
	routes, errs := rpc.CallEach(partitions, func(partition Partition) (route *pb.Route, err error) {
		err = r.runWithTimeout(ctx, func(o *operation) error {
			request := &pb.ReadOnlyRequest{PartitionId: partition.ID, Epoch: partition.Epoch, IsReadOnly: r.isReadOnly}
			route, err = rpc.CallLeader(o.ctx, o.router, partition.ID, wire.MethodSetReadOnly, request)
			return err
		})
		return route, err
	})
	for index, err := range errs {
		if err == nil {
			r.remaining.Remove(routes[index].Partition.Interval())
			continue
		}
		if pb.HasCode(err, pb.Code_CODE_PERMISSION_DENIED) {
			return nil, err
		}
		partitionErr = cmp.Or(partitionErr, fmt.Errorf("partition %d: %w", partitions[index].ID, err))
	}
	return partitionErr, nil
}
