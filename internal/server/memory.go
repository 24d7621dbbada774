package server

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// MinMemory is the smallest Config.Memory.
	MinMemory        = 128 << 20
	maxDefaultMemory = 4 << 30
)

// memoryPlan divides Config.Memory. The rest is for requests, connections, Raft state and garbage.
type memoryPlan struct {
	storage, logCache, pages, gateway int64
}

func planMemory(total int64) memoryPlan {
	return memoryPlan{
		storage:  total / 4,
		logCache: min(total/32, 8<<20),
		pages:    min(total/16, 32<<20),
		gateway:  min(total/16, 32<<20),
	}
}

// GetDefaultMemory returns half of the memory of the machine or of the process's cgroup, within
// MinMemory and 4 GiB. The other half is left to the page cache, from which scans are served.
func GetDefaultMemory() int64 {
	available := uint64(2 * maxDefaultMemory)
	for _, getLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if limit, err := getLimit(); err == nil {
			available = min(available, limit)
		}
	}
	return max(int64(available/2), MinMemory)
}

// ConfigureRuntime tunes the Go runtime for a process that runs one node with Config.Memory equal
// to memory. It leaves alone each setting that its environment variable sets.
func ConfigureRuntime(memory int64) {
	limitProcessorsToQuota()
	growDescriptorTable()
	if os.Getenv("GOMEMLIMIT") == "" {
		// The executable's own pages are outside the runtime's accounts.
		const executableSize = 32 << 20
		limit := memory - executableSize
		if isStorageOffHeap {
			limit -= planMemory(memory).storage
		}
		debug.SetMemoryLimit(limit)
	}
}
