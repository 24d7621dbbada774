// Package identity stores which cluster and node a data directory belongs to, and orders the
// processes that use one identity.
package identity

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const identityFileName = "identity"

// DirectoryFileName names the node's copy of the cluster's directory, a pb.DirectoryUpdate.
const DirectoryFileName = "directory"

// Config configures a Store.
type Config struct {
	FS vfs.FS
	// Directory holds the identity file.
	Directory string
	// Address and HTTPAddress are the advertised addresses.
	Address, HTTPAddress, Zone, Rack string
	// MarkLevel, unless it is nil, is called before a higher required feature level is stored.
	MarkLevel func(feature.Level) error
	// Hooks is nil outside simulations.
	Hooks *testhook.Hooks
}

// Store is the identity file and its content. It is safe for concurrent use.
type Store struct {
	config         Config
	incarnation    uint64
	supportedLevel uint32
	// state is replaced, never modified.
	state atomic.Pointer[pb.MemberState]
	// lock is held from reading state to storing its successor.
	lock   chanlock.Lock
	inodes inodeReserve
}

// Open loads the identity file, and creates it at the first start.
func Open(config Config) (*Store, error) {
	s := &Store{config: config, supportedLevel: config.Hooks.LimitFeatureLevel(uint32(feature.Newest)), lock: chanlock.New()}
	s.inodes.fs, s.inodes.directory = config.FS, config.Directory
	state := &pb.MemberState{}
	err := s.ReadFile(identityFileName, state)
	if errors.Is(err, fs.ErrNotExist) {
		state.StoreId = rand.Uint64()
		err = s.createIdentityFile(state)
	}
	s.state.Store(state)
	s.incarnation = generateIncarnation(state.Incarnation, time.Now())
	return s, err
}

// Exists reports whether directory holds an identity file, intact or not.
func Exists(fileSystem vfs.FS, directory string) (bool, error) {
	_, err := fileSystem.Stat(fileSystem.PathJoin(directory, identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (s *Store) createIdentityFile(state *pb.MemberState) error {
	if err := durable.CreateDirectory(s.config.FS, s.config.Directory); err != nil {
		return err
	}
	return s.writeIdentityFile(state)
}

// GetState returns the saved state, which the caller must not modify. It never waits.
func (s *Store) GetState() *pb.MemberState { return s.state.Load() }

// GetNodeID returns 0 before the node has joined.
func (s *Store) GetNodeID() uint64 { return s.GetState().NodeId }

// GetClusterID returns "" before the node has joined.
func (s *Store) GetClusterID() string { return s.GetState().ClusterId }

// GetClusterName returns "" before the node has joined. A cluster that was created without a name has its ID as its name.
func (s *Store) GetClusterName() string {
	state := s.GetState()
	return cmp.Or(state.ClusterName, state.ClusterId)
}

// IsEvicted reports whether a node was absent from a recovery, or declared lost with --force by an earlier release.
func (s *Store) IsEvicted(nodeID uint64) bool {
	state := s.GetState()
	isFinalLoss := func(forced *pb.ForcedLoss) bool { return forced.NodeId == nodeID && !forced.IsProvisional }
	return state.Timeline.HasEvicted(nodeID) || slices.Contains(state.LostNodeIds, nodeID) || slices.ContainsFunc(state.ForcedLosses, isFinalLoss)
}

// GetIncarnation returns the number that orders this opening of the data among the node's processes.
func (s *Store) GetIncarnation() uint64 { return s.incarnation }

// ObserveIncarnation makes the next Open choose a higher incarnation than the given one.
func (s *Store) ObserveIncarnation(incarnation uint64) error {
	return s.Update(func(state *pb.MemberState) error {
		state.Incarnation = max(state.Incarnation, incarnation)
		return nil
	})
}

// GetAddress returns the advertised address.
func (s *Store) GetAddress() string { return s.config.Address }

// DescribeNode returns the node's record as the node itself knows it.
func (s *Store) DescribeNode() *pb.NodeRecord {
	state := s.GetState()
	return &pb.NodeRecord{
		Id: state.NodeId, Address: s.config.Address, HttpAddress: s.config.HTTPAddress, Zone: s.config.Zone, Rack: s.config.Rack, StoreId: state.StoreId,
		SupportedFeatureLevel: s.supportedLevel,
	}
}

// Inspect calls inspect while no Update is in progress.
func (s *Store) Inspect(inspect func(*pb.MemberState)) {
	s.lock.Lock()
	defer s.lock.Unlock()
	inspect(s.GetState())
}

// Update calls update on a copy of the state and, unless it fails, saves and stores the copy.
func (s *Store) Update(update func(*pb.MemberState) error) error {
	s.lock.Lock()
	defer s.lock.Unlock()
	state := proto.CloneOf(s.GetState())
	if err := update(state); err != nil || proto.Equal(state, s.GetState()) {
		return err
	}
	if err := s.writeIdentityFile(state); err != nil {
		return err
	}
	s.state.Store(state)
	return nil
}
