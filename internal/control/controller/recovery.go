package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// A recovery of the system partition can lose changes that were published, and that nodes still hold.

// recoveryNodeIDGap exceeds the number of joins that a recovery can lose.
const recoveryNodeIDGap = 1000

// recoveryRecord describes the last recovery that a controller has handled.
type recoveryRecord struct {
	epoch uint64
	// lastNodeID is the highest ID that a lost join may have taken.
	lastNodeID uint64
	// jobLossTimeMs is the Unix time up to which updates of job records may be lost, or 0.
	jobLossTimeMs int64
}

func decodeRecoveryRecord(records []page.Record) (decoded recoveryRecord, err error) {
	for _, record := range records {
		if string(record.Key) != recoveryKey {
			continue
		}
		// An earlier build wrote no third field.
		if _, err := fmt.Sscan(string(record.Value)+" 0", &decoded.epoch, &decoded.lastNodeID, &decoded.jobLossTimeMs); err != nil {
			return decoded, fmt.Errorf("system record %q: %w", record.Key, err)
		}
	}
	return decoded, nil
}

// hasKeptEveryWrite reports whether each recovery of the system partition since handled had a quorum present.
func hasKeptEveryWrite(config Config, handled recoveryRecord) bool {
	descriptor := config.Router.Table.GetRoute(pb.SystemPartitionID).GetPartition()
	if descriptor.GetRecoveryEpoch() != config.Store.GetSystemRecoveryEpoch() || descriptor.GetLastRecovery().GetQuorum() != pb.Quorum_QUORUM_PRESENT {
		return false
	}
	return !slices.ContainsFunc(descriptor.Recoveries, func(record *pb.RecoveryRecord) bool {
		return record.Timeline<<pb.TimelineEpochBits > handled.epoch && record.Quorum != pb.Quorum_QUORUM_PRESENT
	})
}

func writeRecoveryRecord(ctx context.Context, config Config, record recoveryRecord) error {
	mutation := &pb.Mutation{Key: []byte(recoveryKey), Value: fmt.Append(nil, record.epoch, record.lastNodeID, record.jobLossTimeMs)}
	if err := config.Store.WriteSystem(ctx, config.Term, []*pb.Mutation{mutation}); err != nil {
		return fmt.Errorf("record the recovery at epoch %d: %w", record.epoch, err)
	}
	return nil
}

// reconcileDirectories returns every node and setting, from the newer of stored and host. A setting
// without a value is empty, so the result also overwrites the lost changes on a node that is down.
func reconcileDirectories(stored *pb.DirectoryUpdate, host *directory.Table) *pb.DirectoryUpdate {
	merged, hostCopy := directory.New(), host.Export()
	for _, definition := range setting.List() {
		merged.Apply(&pb.DirectoryUpdate{Settings: map[string]string{definition.Name: ""}})
	}
	for _, source := range []*pb.DirectoryUpdate{stored, hostCopy} {
		merged.Apply(&pb.DirectoryUpdate{Version: source.Version, Nodes: source.Nodes, Settings: source.Settings})
	}
	return merged.Export()
}
