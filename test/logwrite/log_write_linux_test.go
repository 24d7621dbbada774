package logwrite

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/blockingio"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// refusalArgument makes the test binary execute its further arguments without io_uring.
const refusalArgument = "refuse-io-uring"

// namespaceVariable is set in the environment after executeInMountNamespace.
const namespaceVariable = "TELWICK_TEST_HAS_MOUNT_NAMESPACE"

func TestMain(m *testing.M) {
	if len(os.Args) > 2 && os.Args[1] == refusalArgument {
		log.Fatal(executeWithoutRing(os.Args[2:]))
	}
	if os.Getenv(namespaceVariable) == "" {
		_ = executeInMountNamespace() // Without the privilege, mountDisk skips each test.
	}
	os.Exit(testcluster.Main(m))
}

// executeInMountNamespace restarts the test binary with private mounts. A process that copied a shared namespace,
// such as a browser's sandbox, would keep the disks mounted. It returns only after an error.
func executeInMountNamespace() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // After an error, the thread ends together with its namespace.
		err := unix.Unshare(unix.CLONE_NEWNS)
		if err == nil {
			err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
		}
		executable, pathErr := os.Executable()
		if err = errors.Join(err, pathErr); err == nil {
			err = unix.Exec(executable, os.Args, append(os.Environ(), namespaceVariable+"=1"))
		}
		result <- err
	}()
	return <-result
}

// executeWithoutRing refuses io_uring_setup as the default seccomp profile of Docker does. It returns only after an error.
func executeWithoutRing(command []string) error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_IO_URING_SETUP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return unix.Exec(command[0], command, os.Environ())
}

// startCluster starts three nodes through wrapper. The data of the last ones is below mountPoints.
func startCluster(t *testing.T, wrapper []string, mountPoints ...string) *testcluster.Cluster {
	const nodeCount = 3
	return testcluster.Start(t, localcluster.Config{NodeCount: nodeCount, PartitionCount: nodeCount, WrapCommand: func(index int) []string {
		if index < nodeCount-len(mountPoints) {
			return wrapper
		}
		dataDirectory := filepath.Join(mountPoints[nodeCount-1-index], "data")
		return slices.Concat([]string{"sh", "-c", `exec "$@" "$0"`, "--data-dir=" + dataDirectory}, wrapper)
	}})
}

func countRingWrites(t *testing.T, nodes ...*localcluster.Node) (count float64) {
	for _, node := range nodes {
		metrics, err := testcluster.ReadMetrics(node)
		require.NoError(t, err)
		require.Contains(t, metrics, "telwick_disk_io_uring_writes_total")
		count += metrics["telwick_disk_io_uring_writes_total"]
	}
	return count
}

func requireRing(t *testing.T) {
	if !blockingio.HasRing() {
		t.Skip("the kernel refuses io_uring")
	}
}

// Every majority has a node whose disk takes flushDelay to flush its cache.
func TestReplyWaitsForTheDisksOfAMajority(t *testing.T) {
	const flushDelay = 15 * time.Millisecond
	requireRing(t)
	executable, err := os.Executable()
	require.NoError(t, err)
	for name, test := range map[string]struct {
		wrapper      []string
		mountOptions string
		valueSize    int
		pause        time.Duration
		// minRingWriteCount is reached before the test ends. hasNoRingWrites requires a count of 0.
		minRingWriteCount float64
		hasNoRingWrites   bool
	}{
		"io_uring":                     {minRingWriteCount: 30},
		"direct write after a pause":   {pause: 120 * time.Millisecond},
		"large batch":                  {valueSize: 300 << 10},
		"io_uring refused":             {wrapper: []string{executable, refusalArgument}, hasNoRingWrites: true},
		"file system without O_DIRECT": {mountOptions: "data=journal", hasNoRingWrites: true},
	} {
		t.Run(name, func(t *testing.T) {
			disks := []*disk{mountDisk(t, "has_journal", test.mountOptions), mountDisk(t, "has_journal", test.mountOptions)}
			cluster := startCluster(t, test.wrapper, disks[0].mountPoint, disks[1].mountPoint)
			for _, d := range disks {
				d.flushDelay.Store(int64(flushDelay))
			}
			delayedNodes, value := cluster.Nodes()[1:], make([]byte, test.valueSize)
			initialCount := countRingWrites(t, delayedNodes...)
			testcluster.WaitUntil(t, "enough writes have used io_uring", func() bool {
				// The keys reach partitions with delayed and with undelayed leaders.
				for index := range 12 {
					time.Sleep(test.pause)
					_, _ = rand.Read(value)
					start := time.Now()
					_, err := cluster.Client.Put(t.Context(), fmt.Append(nil, "key", index), value)
					require.NoError(t, err)
					require.GreaterOrEqual(t, time.Since(start), flushDelay)
				}
				return countRingWrites(t, delayedNodes...)-initialCount >= test.minRingWriteCount
			})
			if test.hasNoRingWrites {
				require.Zero(t, countRingWrites(t, delayedNodes...))
			}
		})
	}
}

func TestNodeWithOneProcessorRespondsWhileItsDiskIsStalled(t *testing.T) {
	requireRing(t)
	// A journal that commits just as the disk stalls could hold the processor; docs/scheduling.md states that limit.
	d := mountDisk(t, "^has_journal", "")
	cluster := startCluster(t, []string{"/usr/bin/env", "GOMAXPROCS=1"}, d.mountPoint)
	node, keys := cluster.Nodes()[2], testcluster.MakeKeys("key", 30)
	putKeys := func(value string) {
		for _, key := range keys {
			_, err := cluster.Client.Put(t.Context(), []byte(key), []byte(value))
			require.NoError(t, err)
		}
	}
	testcluster.WaitUntil(t, "the node uses io_uring", func() bool {
		putKeys("before")
		return countRingWrites(t, node) > 30
	})
	putKeys("before")
	resume := d.stall(t)
	putKeys("during")
	testcluster.WaitUntil(t, "the node reports its disk", func() bool {
		metrics, err := testcluster.ReadMetrics(node)
		require.NoError(t, err)
		return metrics[`telwick_node_problem{kind="disk_slow"}`] == 1
	})
	resume()
	cluster.RestartAll(t)
	for _, key := range keys {
		record, err := cluster.Client.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, "during", string(record.Value))
	}
}
