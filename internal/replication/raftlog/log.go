// Package raftlog stores the Raft logs of all groups on a node in one sequence of segment files,
// so that one write and one sync make the changes of every group durable.
//
// Changes are encoded as records into an in-memory batch, and Sync writes the batch to the newest
// segment. A batch is written only after the one before it is durable, so recovery can tell a torn
// last batch, which is normal, from damage to an earlier one. An index in memory locates every
// entry. Space is freed a whole segment at a time, oldest first, and the files are reused.
//
// Sync is called from one goroutine. Unless they say otherwise, all other methods are called from
// one other goroutine, the event loop, and never write to the disk.
package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks damage to data that had been synced.
var ErrCorrupt = errors.New("raft log is corrupt")

// Defaults for the Options that are 0.
const (
	DefaultRetainedSize = 128 << 20
	DefaultCacheSize    = 8 << 20
)

// GroupID names one replica's log.
type GroupID struct{ PartitionID, ReplicaID uint64 }

// Options configures a Log. Only Directory is required.
type Options struct {
	FS        vfs.FS
	Directory string
	// RetainedSize is how many of the newest bytes are kept for lagging followers.
	RetainedSize int64
	// CacheSize bounds the memory of cached entries. Unsynced entries are cached beyond it.
	CacheSize int64
	Logger    *slog.Logger
}

// Log holds the Raft logs of one node.
type Log struct {
	retainedSize int64
	groups       map[GroupID]*Group
	// segments is in sequence order and never empty. The last one receives new batches.
	segments  []*segment
	cache     entryCache
	writer    *writer
	allocator *allocator
	// isNextRequested is set once the allocator has been asked for the next segment.
	isNextRequested bool
	expiry          *expiry
	// reclaimAddress is the end of the log at the last reclamation.
	reclaimAddress int64
}

// Open recovers the log in options.Directory, or creates it. Everything that it recovers is
// durable. Damage before the last batch is an ErrCorrupt.
func Open(options Options) (*Log, error) {
	files := directory{fs: cmp.Or(options.FS, vfs.Default), path: options.Directory}
	l := &Log{
		retainedSize: cmp.Or(options.RetainedSize, DefaultRetainedSize),
		groups:       map[GroupID]*Group{},
		cache:        entryCache{capacity: cmp.Or(options.CacheSize, DefaultCacheSize)},
	}
	end, err := l.recoverSegments(files)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log in %s: %w", files.path, err), closeSegments(l.segments))
	}
	l.expiry = &expiry{firstFileSequence: l.segments[0].sequence, lastFileSequence: l.getLastSegment().sequence}
	l.reclaimAddress = end.address
	l.allocator = startAllocator(files, l.expiry, l.retainedSize, cmp.Or(options.Logger, slog.Default()))
	l.writer = newWriter(l.getLastSegment(), end, l.allocator)
	return l, nil
}

// Close syncs what is buffered and closes the files. No other call may be in progress.
func (l *Log) Close() error {
	err := l.writer.seal()
	return errors.Join(err, l.allocator.stop(), closeSegments(l.writer.listUnreleased()), closeSegments(l.segments))
}

// ListGroups returns the IDs of all recovered or opened groups, in order.
func (l *Log) ListGroups() []GroupID {
	return slices.SortedFunc(maps.Keys(l.groups), func(a, b GroupID) int {
		return cmp.Or(cmp.Compare(a.PartitionID, b.PartitionID), cmp.Compare(a.ReplicaID, b.ReplicaID))
	})
}

// OpenGroup returns the log of id. A new group is empty, with FirstIndex 1 and LastIndex 0, and
// is stored from its first change on.
func (l *Log) OpenGroup(id GroupID) *Group {
	group := l.groups[id]
	if group == nil {
		group = &Group{log: l, id: id}
		l.groups[id] = group
	}
	return group
}

// Sync makes all earlier changes durable. It does no I/O if there are none. An error is permanent.
func (l *Log) Sync() error { return l.writer.sync() }

// GetUnsyncedSize returns the bytes that wait for Sync. Only the caller can bound them, by
// refusing proposals and messages while the disk is slow.
func (l *Log) GetUnsyncedSize() int64 { return l.writer.endAddress - l.writer.syncedAddress.Load() }

// GetSize returns the bytes of all segments that are in use.
func (l *Log) GetSize() int64 { return l.writer.endAddress - l.segments[0].startAddress }

// GetStartAddress returns a number that increases whenever a segment is released.
func (l *Log) GetStartAddress() int64 { return l.segments[0].startAddress }

func (l *Log) getLastSegment() *segment { return l.segments[len(l.segments)-1] }

// findSegment returns the segment that holds address.
func (l *Log) findSegment(address int64) *segment {
	index, isStart := slices.BinarySearchFunc(l.segments, address, func(s *segment, address int64) int {
		return cmp.Compare(s.startAddress, address)
	})
	if !isStart {
		index--
	}
	return l.segments[index]
}

// rotateIfFull asks for the next segment when the last is half full, and switches to it when the
// last is full. Until the next is ready the last one grows, so appends never wait for it.
func (l *Log) rotateIfFull() {
	last := l.getLastSegment()
	usedSize := l.writer.endAddress - last.startAddress
	if usedSize >= last.capacity/2 {
		// Segments grow with the log, so that a nearly idle node uses little disk.
		l.requestNextSegment(l.GetSize())
	}
	if usedSize >= last.capacity-last.capacity/32 {
		l.rotateIfReady()
	}
}

// requestNextSegment asks for a segment of about twice expectedSize, unless one is requested.
func (l *Log) requestNextSegment(expectedSize int64) {
	if l.isNextRequested {
		return
	}
	l.isNextRequested = true
	capacity := roundUpToBlock(min(max(2*expectedSize, initialSegmentCapacity), l.retainedSize/8, maxSegmentCapacity))
	l.allocator.requests <- segmentRequest{sequence: l.getLastSegment().sequence + 1, capacity: capacity}
}

// rotateIfReady switches to the next segment, if that is prepared.
func (l *Log) rotateIfReady() {
	select {
	case next := <-l.allocator.prepared:
		l.isNextRequested = false
		l.segments = append(l.segments, next)
		l.writer.rotate(next)
	default:
	}
}
