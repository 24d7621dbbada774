package simulation

import (
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/telwick/telwick/test/simulation/simdisk"
)

const dataDirectory = "/data"

// diskFault makes a share of a process's disk operations fail, or its syncs slow.
type diskFault struct {
	readErrorShare, writeErrorShare float64
	stallEnd                        time.Time
	syncDelay                       time.Duration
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
				time.Sleep(max(fault.syncDelay, time.Until(fault.stallEnd)))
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

// copyDisk returns an image of the disk, as a volume snapshot takes it.
func (m *machine) copyDisk() *simdisk.Disk {
	image := m.disk.CloneAfterPowerLoss(0)
	image.ReleaseSpace()
	return image
}

func (m *machine) newEmptyDisk() *simdisk.Disk {
	return simdisk.New(pick[int64](m.simulation.random, 1, 1, 4)<<30, m.simulation.random)
}

// replaceDisk gives a stopped machine a copy of image.
func (m *machine) replaceDisk(image *simdisk.Disk) {
	m.disk = image.CloneWithCache()
	m.distrustDisk()
}

// distrustDisk states that the machine's node may lose data through no fault of its own.
func (m *machine) distrustDisk() {
	m.diskID = m.simulation.lastDiskID.Add(1)
	m.maySetDataAside.Store(true)
}
