package simulation

import (
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const dataDirectory = "/data"

// diskFault makes a share of a process's disk operations fail or stall.
type diskFault struct {
	readErrorShare, writeErrorShare float64
	stallEnd                        time.Time
}

// lockingFS keeps Lock apart from cloneDisk. MemFS.Lock takes a read lock twice, and so deadlocks
// with a concurrent CrashClone.
type lockingFS struct {
	vfs.FS
	cloneMu *sync.Mutex
}

func (fs lockingFS) Lock(name string) (io.Closer, error) {
	fs.cloneMu.Lock()
	defer fs.cloneMu.Unlock()
	return fs.FS.Lock(name)
}

func (m *machine) cloneDisk(config vfs.CrashCloneCfg) *vfs.MemFS {
	m.cloneMu.Lock()
	defer m.cloneMu.Unlock()
	return m.disk.CrashClone(config)
}

func (p *process) wrapDisk(disk vfs.FS) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if p.isKilled.Load() || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		s, fault := p.simulation, p.diskFault.Load()
		if canDelay(operation) {
			time.Sleep(drawDuration(s.random, s.config.MaxDiskDelay))
			p.waitWhilePaused()
			if fault != nil {
				time.Sleep(time.Until(fault.stallEnd))
			}
		}
		if fault == nil {
			return nil
		}
		share := fault.writeErrorShare
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			share = fault.readErrorShare
		}
		if s.random.Float64() >= share {
			return nil
		}
		s.logger.Debug("FAULT disk error", "operation", operation.Kind, "path", operation.Path)
		s.count("disk errors")
		return syscall.EIO
	}))
}

// canDelay selects syncs, except those of Pebble's own bookkeeping. Other operations can run under
// a sync.Mutex, and virtual time stands still while a goroutine waits for one.
func canDelay(operation errorfs.Op) bool {
	isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	return isSync && (!strings.Contains(operation.Path, "/pebble") || path.Ext(operation.Path) == ".sst")
}

// listFiles returns the non-empty files under directory, in order.
func listFiles(disk *vfs.MemFS, directory string) (paths []string) {
	names, _ := disk.List(directory)
	slices.Sort(names)
	for _, name := range names {
		child := path.Join(directory, name)
		if info, err := disk.Stat(child); err == nil && info.IsDir() {
			paths = append(paths, listFiles(disk, child)...)
		} else if err == nil && info.Size() > 0 {
			paths = append(paths, child)
		}
	}
	return paths
}

// corruptFile flips one bit of a random file, if there is one.
func (m *machine) corruptFile() error {
	s := m.simulation
	paths := listFiles(m.disk, dataDirectory+"/v1")
	if len(paths) == 0 {
		return nil
	}
	name := pick(s.random, paths...)
	file, err := m.disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	offset, content := s.random.Int64N(info.Size()), make([]byte, 1)
	if _, err := file.ReadAt(content, offset); err != nil {
		return err
	}
	content[0] ^= 1 << s.random.IntN(8)
	s.logger.Info("FAULT bit flip", "host", m.name, "path", name, "offset", offset, "size", info.Size())
	if _, err := file.WriteAt(content, offset); err != nil {
		return err
	}
	return file.Sync()
}
