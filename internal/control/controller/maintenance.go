package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// StartMaintenance starts the maintenance of a zone, or sets its end anew. The result holds only that setting, and a version that has it.
func (c *Controller) StartMaintenance(ctx context.Context, request *pb.MaintenanceRequest) (*pb.DirectoryUpdate, error) {
	duration := time.Duration(request.DurationMs) * time.Millisecond
	if err := setting.ValidateMaintenance(request.Zone, duration); err != nil {
		return nil, err
	}
	next := setting.Maintenance{Zone: request.Zone, EndTime: c.config.Clock.Now().Add(duration + time.Second - 1).Truncate(time.Second)}
	err := c.commit(ctx, func() error {
		if err := feature.Level(c.table.GetFeatureLevels().GetActive()).Require(feature.Level2, "the maintenance of a zone"); err != nil {
			return err
		}
		if zones := c.listZonesLocked(); !slices.Contains(zones, request.Zone) {
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "no node has the zone %q; the zones are %q", request.Zone, zones)
		}
		current := c.expireMaintenanceLocked()
		if current.Zone != "" && current.Zone != request.Zone {
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "zone %q is in maintenance until %s, and only one zone can be; run `telwick cluster maintenance stop` first",
				current.Zone, current.EndTime.Format(time.RFC3339))
		}
		// An extension is never refused, since the zone's nodes may already be down.
		if count := c.countQuorumLossesLocked(request.Zone); count > 0 && current.Zone == "" {
			return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "%d partitions have no quorum outside zone %q, and would stop with its nodes; "+
				"restart one node at a time, after `telwick node ok-to-stop ID`", count, request.Zone)
		}
		c.storeSettingLocked(setting.MaintenanceName, next.Format())
		c.config.Logger.Info("a maintenance started", "zone", next.Zone, "end_time", next.EndTime)
		return nil
	})
	return &pb.DirectoryUpdate{Version: c.config.Router.Table.GetVersion(), Settings: map[string]string{setting.MaintenanceName: next.Format()}}, err
}

// StopMaintenance ends the maintenance of any zone.
func (c *Controller) StopMaintenance(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	return &pb.Empty{}, c.commit(ctx, func() error {
		c.endMaintenanceLocked()
		return nil
	})
}

func (c *Controller) endMaintenanceLocked() {
	if zone := setting.GetMaintenance(c.table).Zone; zone != "" {
		c.config.Logger.Info("a maintenance ended", "zone", zone)
	}
	c.storeSettingLocked(setting.MaintenanceName, "")
}

// expireMaintenanceLocked ends a maintenance whose time is over, and returns the one that remains.
func (c *Controller) expireMaintenanceLocked() setting.Maintenance {
	if current := setting.GetMaintenance(c.table); current.Zone == "" || c.config.Clock.Now().Before(current.EndTime) {
		return current
	}
	c.endMaintenanceLocked()
	return setting.Maintenance{}
}

// countQuorumLossesLocked counts the partitions whose voters outside zone are no quorum, even if all of them run.
func (c *Controller) countQuorumLossesLocked(zone string) (count int) {
	isOutside := func(member *pb.Member) bool {
		node := c.nodes[member.NodeId]
		return node == nil || node.record.Zone != zone
	}
	for _, partition := range c.partitions {
		if !partition.route.GetPartition().HasQuorum(isOutside) {
			count++
		}
	}
	return count
}

func (c *Controller) listZonesLocked() []string {
	zones := map[string]bool{}
	for _, node := range c.nodes {
		if !node.record.IsRemoved() && node.record.Zone != "" {
			zones[node.record.Zone] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}
