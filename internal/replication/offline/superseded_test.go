package offline

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

func writeGroupLog(log *raftlog.Log, partitionID, resetIndex uint64, commands ...*pb.Command) {
	group := log.OpenGroup(raftlog.GroupID{PartitionID: partitionID, ReplicaID: 1})
	group.Reset(resetIndex, 5, nil)
	for offset, command := range commands {
		group.Append(nil, []*raftpb.Entry{{Index: new(resetIndex + 1 + uint64(offset)), Term: new(uint64(6)), Data: pb.Marshal(command)}})
	}
}

func TestWritesBeforeASplitDoNotOverwriteALaterSnapshotOfTheRightSide(t *testing.T) {
	const initialIndex, snapshotIndex = 10, 50
	var positions []position.Position
	for index := range 6 {
		positions = append(positions, position.OfKey(fmt.Append(nil, "key", index)))
	}
	slices.SortFunc(positions, position.Position.Compare)
	puts, run := &pb.WriteRequest{Sequence: 1, IssuedAt: 1}, block.Run{}
	for index, at := range positions {
		puts.Mutations = append(puts.Mutations, &pb.Mutation{Key: []byte(at.Key()), Value: []byte("logged"), Ordinal: uint32(index)})
		run.Add([]byte(at.Key()), []byte("logged"))
	}
	deletion := &pb.WriteRequest{Sequence: 2, IssuedAt: 1, Mutations: []*pb.Mutation{{Key: []byte(positions[4].Key()), Delete: true}}}
	newSplit := func(index int, rightID uint64) *pb.Command {
		return &pb.Command{Split: &pb.Split{Position: positions[index].Encode(), RightPartitionId: rightID}}
	}
	for name, request := range map[string]*pb.WriteRequest{"puts": puts, "run": {Sequence: 1, IssuedAt: 1, Run: &pb.Run{
		Start: position.Start().Encode(), End: position.End().Encode(), Blocks: run.Encode(), RecordCount: uint32(len(positions)),
	}}} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			log, err := raftlog.Open(raftlog.Options{FS: fs, Directory: "log"})
			require.NoError(t, err)
			// The partitions start at the indexes 0, 1, 2 and 3 of positions, in the order 2, 5, 3, 4. Only 4 gets a snapshot.
			writeGroupLog(log, 2, initialIndex, &pb.Command{Writes: []*pb.WriteRequest{request}}, &pb.Command{Writes: []*pb.WriteRequest{deletion}},
				newSplit(2, 3), newSplit(1, 5))
			writeGroupLog(log, 3, initialIndex, newSplit(3, 4))
			writeGroupLog(log, 4, snapshotIndex)
			writeGroupLog(log, 5, initialIndex)
			require.NoError(t, errors.Join(log.Sync(), log.Close()))
			engine, err := storage.Open(storage.Options{FS: fs, Directory: "store"})
			require.NoError(t, err)
			defer engine.Close()
			batch := engine.NewBatch()
			for _, at := range positions[:5] {
				batch.Put(storage.KeyspaceData, at.Hash(), []byte(at.Key()), []byte("stored"), 1)
			}
			require.NoError(t, batch.Commit())

			r := replayer{Copy: Copy{Engine: engine}, reportProblem: func(err error) { require.ErrorContains(t, err, "the state that precedes the log") }}
			r.logs = raftlog.Salvage(fs, "log", r.reportProblem)
			require.NoError(t, r.replayLogs(t.Context(), nil, true))
			var values []string
			for _, at := range positions {
				value, _, err := engine.Get(storage.KeyspaceData, at.Hash(), []byte(at.Key()))
				require.NoError(t, err)
				values = append(values, string(value))
			}
			require.Equal(t, []string{"logged", "logged", "logged", "stored", "stored", "logged"}, values)
		})
	}
}
