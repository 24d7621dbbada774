// Package raftlog stores the Raft logs of all groups on a node in one sequence of log files,
// so that one write and one sync make the changes of every group durable.
//
// Changes are encoded as records into an in-memory batch, and Sync writes the batch to the newest
// log file. A batch is written only after the one before it is durable, so a replay can tell a torn
// last batch, which is normal, from damage to an earlier one. An index in memory locates every
// entry. Space is freed a whole log file at a time, oldest first, and the files are reused.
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
	"math"
	"slices"
	"sync/atomic"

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
	// MaxArchivedFiles bounds the released log files that stay open for followers. 0 is no limit.
	MaxArchivedFiles int
	// CacheSize bounds the memory of cached entries. Unsynced entries are cached beyond it.
	CacheSize int64
	Logger    *slog.Logger
}

// Log holds the Raft logs of one node.
type Log struct {
	hasLostBatches bool
	retainedSize   int64
	// neededSize is how many of the newest bytes RetainEntries has found in use.
	neededSize int64
	groups     map[GroupID]*Group
	// archivedFiles precedes logFiles, in sequence order. The allocator closes them.
	archivedFiles    []*logFile
	maxArchivedFiles int
	archivedSize     atomic.Int64
	// logFiles is in sequence order and never empty. The last one receives new batches.
	logFiles  []*logFile
	cache     entryCache
	writer    *writer
	allocator *allocator
	// isNextRequested is set once the allocator has been asked for the next log file.
	isNextRequested bool
	expiry          *expiry
	// reclaimAddress is the end of the log at the last reclamation.
	reclaimAddress int64
}

// Open replays the log in options.Directory, or creates it. Everything that it replays is
// durable. Damage before the last batch is an ErrCorrupt.
func Open(options Options) (*Log, error) {
	files := directory{fs: cmp.Or(options.FS, vfs.Default), path: options.Directory}
	l := &Log{
		retainedSize:     cmp.Or(options.RetainedSize, DefaultRetainedSize),
		maxArchivedFiles: cmp.Or(options.MaxArchivedFiles, math.MaxInt),
		groups:           map[GroupID]*Group{},
		cache:            entryCache{capacity: cmp.Or(options.CacheSize, DefaultCacheSize)},
	}
	end, err := l.replayLog(files)
	var leftoverSequences []uint64
	if err == nil {
		leftoverSequences, err = files.listSequences(spareSuffix)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log in %s: %w", files.path, err), closeFiles(l.logFiles))
	}
	l.expiry = &expiry{firstFileSequence: l.logFiles[0].sequence, lastFileSequence: l.getLastFile().sequence}
	l.reclaimAddress = end.address
	l.allocator = startAllocator(files, l.expiry, leftoverSequences, l.retainedSize, cmp.Or(options.Logger, slog.Default()))
	l.writer = newWriter(l.getLastFile(), end, l.allocator, files.openWrittenFile())
	return l, nil
}

// Close syncs what is buffered and closes the files. No other call may be in progress.
func (l *Log) Close() error {
	finishWrites := l.writer.seal
	if l.hasLostBatches {
		// An empty batch would overwrite that proof, which the caller may not have recorded yet.
		finishWrites = l.writer.sync
	}
	err := finishWrites()
	return errors.Join(err, l.allocator.stop(), l.writer.written.close(), closeFiles(l.writer.listUnreleased()), closeFiles(l.logFiles))
}

// HasLostBatches reports whether Open found proof that the last synced batches are missing or damaged.
// The log is then a valid earlier one, as on a restored disk.
func (l *Log) HasLostBatches() bool { return l.hasLostBatches }

// ForgetLostBatches lets Close overwrite that proof, once the caller has recorded it. The next Open would otherwise find it again.
func (l *Log) ForgetLostBatches() { l.hasLostBatches = false }

// FindGroup returns the log of id, or nil if it is not stored.
func (l *Log) FindGroup(id GroupID) *Group {
	if group := l.groups[id]; group != nil && group.IsStored() {
		return group
	}
	return nil
}

// ListGroups returns the IDs of all replayed or opened groups, in order.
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

// GetSize returns the bytes of the log files that a restart would replay.
func (l *Log) GetSize() int64 { return l.writer.endAddress - l.logFiles[0].startAddress }

// GetStartAddress returns a number that increases whenever a log file is released.
func (l *Log) GetStartAddress() int64 { return l.logFiles[0].startAddress }

func (l *Log) getLastFile() *logFile { return l.logFiles[len(l.logFiles)-1] }

// findFile returns the log file that holds address.
func (l *Log) findFile(address int64) *logFile {
	files := l.logFiles
	if address < l.GetStartAddress() {
		files = l.archivedFiles
	}
	index, isStart := slices.BinarySearchFunc(files, address, func(s *logFile, address int64) int {
		return cmp.Compare(s.startAddress, address)
	})
	if !isStart {
		index--
	}
	return files[index]
}

// rotateIfFull asks for the next log file when the last is half full, and switches to it when the
// last is full. Until the next is ready the last one grows, so appends never wait for it.
func (l *Log) rotateIfFull() {
	last := l.getLastFile()
	usedSize := l.writer.endAddress - last.startAddress
	if usedSize >= last.capacity/2 {
		// Files grow with the log, so that a nearly idle node uses little disk.
		l.requestNextFile(l.GetSize())
	}
	if usedSize >= last.capacity-last.capacity/32 {
		l.rotateIfReady()
	}
}

// requestNextFile asks for a log file of about twice expectedSize, unless one is requested.
func (l *Log) requestNextFile(expectedSize int64) {
	if l.isNextRequested {
		return
	}
	l.isNextRequested = true
	capacity := roundUpToBlock(min(max(2*expectedSize, initialFileCapacity), l.retainedSize/8, maxFileCapacity))
	l.allocator.requests <- fileRequest{sequence: l.getLastFile().sequence + 1, capacity: capacity}
}

// rotateIfReady switches to the next log file, if that is prepared.
func (l *Log) rotateIfReady() {
	select {
	case next := <-l.allocator.prepared:
		l.isNextRequested = false
		l.logFiles = append(l.logFiles, next)
		l.writer.rotate(next)
	default:
	}
}
