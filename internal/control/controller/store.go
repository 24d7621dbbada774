package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// The system partition holds one record for each node, route and setting, some decimal numbers and the feature levels.
const (
	formatKey          = "format"
	versionKey         = "version"
	featureLevelsKey   = "feature-levels"
	leaseMembershipKey = "lease-membership"
	// recoveryKey holds a recoveryRecord. A cluster has none until its system partition has a recovery.
	recoveryKey   = "recovery"
	nodePrefix    = "node/"
	routePrefix   = "route/"
	settingPrefix = "setting/"
	// barrierKey is never stored. Deleting it is a write that changes nothing.
	barrierKey = "barrier"

	formatVersion = 1
)

// EncodeDirectory returns the mutations that store update in the system partition. The result
// is deterministic, because each first voter computes it by itself.
func EncodeDirectory(update *pb.DirectoryUpdate) ([]*pb.Mutation, error) {
	// The version goes first: a controller that finds a part of an update must also find that its
	// version was never published.
	mutations := []*pb.Mutation{
		{Key: []byte(versionKey), Value: strconv.AppendUint(nil, update.Version, 10)},
		{Key: []byte(formatKey), Value: strconv.AppendUint(nil, formatVersion, 10)},
	}
	// An update that raises no level has none.
	if update.FeatureLevels.GetRequired() > 0 {
		mutations = append(mutations, &pb.Mutation{Key: []byte(featureLevelsKey), Value: pb.Marshal(update.FeatureLevels)})
	}
	suffix := pb.Marshal(&pb.StoredVersion{Version: update.Version})
	appendMessage := func(prefix string, id uint64, message proto.Message) error {
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
		mutations = append(mutations, &pb.Mutation{Key: strconv.AppendUint([]byte(prefix), id, 10), Value: append(value, suffix...)})
		return err
	}
	for _, record := range update.Nodes {
		if err := appendMessage(nodePrefix, record.Id, record); err != nil {
			return nil, fmt.Errorf("encode node %d: %w", record.Id, err)
		}
	}
	for _, route := range update.Routes {
		if err := appendMessage(routePrefix, route.Partition.PartitionId, route); err != nil {
			return nil, fmt.Errorf("encode partition %d: %w", route.Partition.PartitionId, err)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(update.Settings)) {
		mutations = append(mutations, &pb.Mutation{Key: []byte(settingPrefix + name), Value: []byte(update.Settings[name])})
	}
	// This goes last: a controller that finds the membership of a timeline takes its absent nodes for lost.
	for _, membership := range update.LeaseMemberships {
		mutations = append(mutations, &pb.Mutation{Key: []byte(leaseMembershipKey), Value: pb.Marshal(membership)})
	}
	return mutations, nil
}

// writeDirectory stores update with as many writes as the request limits need.
func writeDirectory(ctx context.Context, config Config, update *pb.DirectoryUpdate) error {
	mutations, err := EncodeDirectory(update)
	if err != nil {
		return err
	}
	if err := writeMutations(ctx, config, mutations); err != nil {
		return fmt.Errorf("write directory version %d: %w", update.Version, err)
	}
	return nil
}

func deleteRoutes(ctx context.Context, config Config, partitionIDs []uint64) error {
	var mutations []*pb.Mutation
	for _, partitionID := range partitionIDs {
		mutations = append(mutations, &pb.Mutation{Key: strconv.AppendUint([]byte(routePrefix), partitionID, 10), Delete: true})
	}
	return writeMutations(ctx, config, mutations)
}

func writeMutations(ctx context.Context, config Config, mutations []*pb.Mutation) error {
	for len(mutations) > 0 {
		count, size := 0, 0
		for ; count < min(len(mutations), limits.MaxBatchMutations) && size < limits.MaxWriteRequestSize/2; count++ {
			if size += len(mutations[count].Key) + len(mutations[count].Value); count > 0 && size > limits.MaxWriteRequestSize {
				break // A large record of a job follows the heads of its segments.
			}
		}
		if err := config.Store.WriteSystem(ctx, config.Term, mutations[:count]); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	return nil
}

// decodeDirectory is the inverse of EncodeDirectory. It also returns the part that a holder of
// knownVersion lacks. It ignores records with unknown keys.
func decodeDirectory(records []page.Record, knownVersion uint64) (whole, missing *pb.DirectoryUpdate, err error) {
	whole, missing = &pb.DirectoryUpdate{Settings: map[string]string{}}, &pb.DirectoryUpdate{}
	for _, record := range records {
		nodeCount, routeCount := len(whole.Nodes), len(whole.Routes)
		version, err := decodeRecord(whole, string(record.Key), record.Value)
		if err != nil {
			return nil, nil, fmt.Errorf("system record %q: %w", record.Key, err)
		}
		if version > knownVersion || knownVersion == 0 {
			missing.Nodes = append(missing.Nodes, whole.Nodes[nodeCount:]...)
			missing.Routes = append(missing.Routes, whole.Routes[routeCount:]...)
		}
	}
	missing.Settings, missing.FeatureLevels, missing.LeaseMemberships = whole.Settings, whole.FeatureLevels, whole.LeaseMemberships
	return whole, missing, nil
}

// decodeRecord adds a record to update and, for a node or route, returns the version that wrote it.
func decodeRecord(update *pb.DirectoryUpdate, key string, value []byte) (version uint64, err error) {
	decodeMessage := func(message proto.Message) (uint64, error) {
		stored, options := &pb.StoredVersion{}, proto.UnmarshalOptions{DiscardUnknown: true}
		err := errors.Join(options.Unmarshal(value, message), options.Unmarshal(value, stored))
		return stored.Version, err
	}
	switch {
	case key == formatKey && string(value) != strconv.Itoa(formatVersion):
		err = fmt.Errorf("the directory has format version %q, and this build reads version %d; upgrade this node", value, formatVersion)
	case key == versionKey:
		update.Version, err = strconv.ParseUint(string(value), 10, 64)
	case key == featureLevelsKey:
		update.FeatureLevels = &pb.FeatureLevels{}
		err = proto.Unmarshal(value, update.FeatureLevels)
	case key == leaseMembershipKey:
		update.LeaseMemberships = []*pb.LeaseMembership{{}}
		err = proto.Unmarshal(value, update.LeaseMemberships[0])
	case strings.HasPrefix(key, nodePrefix):
		record := &pb.NodeRecord{}
		update.Nodes = append(update.Nodes, record)
		version, err = decodeMessage(record)
	case strings.HasPrefix(key, routePrefix):
		route := &pb.Route{}
		update.Routes = append(update.Routes, route)
		version, err = decodeMessage(route)
		if err == nil && route.Partition.Interval().IsEmpty() {
			err = fmt.Errorf("partition %d has no valid bounds", route.Partition.GetPartitionId())
		}
	case strings.HasPrefix(key, settingPrefix):
		update.Settings[strings.TrimPrefix(key, settingPrefix)] = string(value)
	}
	return version, err
}

// writeBarrier commits a write without effect. Success shows that config.Term was still current, and that
// all earlier writes are applied.
func writeBarrier(ctx context.Context, config Config) error {
	return config.Store.WriteSystem(ctx, config.Term, []*pb.Mutation{{Key: []byte(barrierKey), Delete: true}})
}
