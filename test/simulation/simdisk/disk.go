// Package simdisk is an in-memory vfs.FS with the page cache of Linux, and injectable faults.
//
// Unlike vfs.MemFS, it keeps unsynced writes unsynced when a process is killed, so a later power loss
// still drops them. A failed sync marks its pages clean: they stay readable, no later sync stores
// them, and they are lost when they leave the cache. As on XFS, a file's stored size grows only with a stored page.
package simdisk

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
)

// Disk is a file system and its page cache. Its methods are safe for concurrent use.
type Disk struct {
	mu     sync.Mutex
	random *rand.Rand
	root   *inode
	// foreignSize is the part of totalSize that other programs occupy.
	totalSize, foreignSize int64
	shouldFailSync         func(path string, dirtyPageCount int) bool
	lockedPaths            map[string]bool
}

// New returns an empty disk. random must be safe for concurrent use if anything else uses it.
func New(totalSize int64, random *rand.Rand) *Disk {
	return &Disk{random: random, root: newDirectory(), totalSize: totalSize, lockedPaths: map[string]bool{}}
}

// CloneWithCache returns the disk that the next process finds if the current one is killed now.
func (d *Disk) CloneWithCache() *Disk {
	return d.clone(func(source *inode) *inode {
		return &inode{
			versions: slices.Clone(source.versions), cached: slices.Clone(source.cached), stored: slices.Clone(source.stored),
			dirtyPages: maps.Clone(source.dirtyPages),
		}
	})
}

// CloneAfterPowerLoss returns the disk after a reboot. Each dirty page survives with probability
// keptShare. So does each unsynced change of a directory, if the earlier ones do.
func (d *Disk) CloneAfterPowerLoss(keptShare float64) *Disk {
	isKept := func() bool { return d.random.Float64() < keptShare }
	return d.clone(func(source *inode) *inode {
		if source.isDirectory() {
			index := 0
			for index+1 < len(source.versions) && isKept() {
				index++
			}
			return &inode{versions: []entries{source.versions[index]}}
		}
		file := &inode{cached: source.cached, stored: slices.Clone(source.stored), dirtyPages: maps.Clone(source.dirtyPages)}
		file.writeBack(isKept)
		file.cached = slices.Clone(file.stored)
		return file
	})
}

// clone applies copyInode once to each inode, so that hard links stay links.
func (d *Disk) clone(copyInode func(*inode) *inode) *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	copies := map[*inode]*inode{}
	var copyTree func(*inode) *inode
	copyTree = func(source *inode) *inode {
		if copies[source] != nil {
			return copies[source]
		}
		target := copyInode(source)
		copies[source], target.modTime = target, source.modTime
		for index, version := range target.versions {
			target.versions[index] = entries{}
			for name, child := range version {
				target.versions[index][name] = copyTree(child)
			}
		}
		return target
	}
	clone := New(d.totalSize, d.random)
	clone.root, clone.foreignSize = copyTree(d.root), d.foreignSize
	return clone
}

// SetSyncFault selects the file syncs that fail with EIO. shouldFail must not block, and nil ends the fault.
func (d *Disk) SetSyncFault(shouldFail func(path string, dirtyPageCount int) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shouldFailSync = shouldFail
}

// Fill lets other programs occupy all but freeSize bytes. A write past those fails with ENOSPC.
func (d *Disk) Fill(freeSize int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.foreignSize += d.getFreeSizeLocked() - freeSize
}

// ReleaseSpace undoes Fill.
func (d *Disk) ReleaseSpace() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.foreignSize = 0
}

func (d *Disk) getFreeSizeLocked() int64 {
	return max(0, d.totalSize-d.foreignSize-d.root.sumSizes())
}

// EvictCleanPages makes later reads return what is stored, except in dirty pages.
func (d *Disk) EvictCleanPages() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.root.visitFiles("/", func(_ string, file *inode) { file.evictCleanPages() })
}

// FlipRandomBit damages a file under directory, in the cache too. It returns an empty path if no
// file has any stored byte.
func (d *Disk) FlipRandomBit(directory string) (filePath string, offset int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string]*inode{}
	d.root.visitFiles("/", func(filePath string, file *inode) {
		if strings.HasPrefix(filePath, path.Clean(directory)+"/") && len(file.stored) > 0 {
			files[filePath] = file
		}
	})
	if len(files) == 0 {
		return "", 0
	}
	filePath = slices.Sorted(maps.Keys(files))[d.random.IntN(len(files))]
	file, mask := files[filePath], byte(1)<<d.random.IntN(8)
	offset = d.random.IntN(len(file.stored))
	file.stored[offset] ^= mask
	file.cached[offset] ^= mask
	return filePath, offset
}
