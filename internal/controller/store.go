package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/limits"
	"github.com/telwick/telwick/internal/page"
	"github.com/telwick/telwick/internal/pb"
)

// The system partition holds one record for each node, route and setting, and two decimal numbers.
const (
	formatKey     = "format"
	versionKey    = "version"
	nodePrefix    = "node/"
	routePrefix   = "route/"
	settingPrefix = "setting/"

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
	appendMessage := func(prefix string, id uint64, message proto.Message) error {
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
		mutations = append(mutations, &pb.Mutation{Key: strconv.AppendUint([]byte(prefix), id, 10), Value: value})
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
	return mutations, nil
}

// writeDirectory stores update with as many writes as the request limits need.
func writeDirectory(ctx context.Context, config Config, update *pb.DirectoryUpdate) error {
	mutations, err := EncodeDirectory(update)
	if err != nil {
		return err
	}
	for len(mutations) > 0 {
		count, size := 0, 0
		for ; count < min(len(mutations), limits.MaxBatchMutations) && size < limits.MaxWriteRequestSize/2; count++ {
			size += len(mutations[count].Key) + len(mutations[count].Value)
		}
		if err := config.Store.WriteSystem(ctx, config.Term, mutations[:count]); err != nil {
			return fmt.Errorf("write directory version %d: %w", update.Version, err)
		}
		mutations = mutations[count:]
	}
	return nil
}

// decodeDirectory is the inverse of EncodeDirectory. It ignores records with unknown keys.
func decodeDirectory(records []page.Record) (*pb.DirectoryUpdate, error) {
	update := &pb.DirectoryUpdate{Settings: map[string]string{}}
	for _, record := range records {
		if err := decodeRecord(update, string(record.Key), record.Value); err != nil {
			return nil, fmt.Errorf("system record %q: %w", record.Key, err)
		}
	}
	return update, nil
}

func decodeRecord(update *pb.DirectoryUpdate, key string, value []byte) (err error) {
	switch {
	case key == formatKey && string(value) != strconv.Itoa(formatVersion):
		err = fmt.Errorf("the directory has format version %q, and this build reads version %d; upgrade this node", value, formatVersion)
	case key == versionKey:
		update.Version, err = strconv.ParseUint(string(value), 10, 64)
	case strings.HasPrefix(key, nodePrefix):
		record := &pb.NodeRecord{}
		update.Nodes, err = append(update.Nodes, record), proto.Unmarshal(value, record)
	case strings.HasPrefix(key, routePrefix):
		route := &pb.Route{}
		update.Routes, err = append(update.Routes, route), proto.Unmarshal(value, route)
		if err == nil && route.Partition.Interval().IsEmpty() {
			err = fmt.Errorf("partition %d has no valid bounds", route.Partition.GetPartitionId())
		}
	case strings.HasPrefix(key, settingPrefix):
		update.Settings[strings.TrimPrefix(key, settingPrefix)] = string(value)
	}
	return err
}
