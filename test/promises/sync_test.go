package promises

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/prerequisite"
	"github.com/telwick/telwick/test/testcluster"
)

// SIGKILL keeps the page cache, and the simulation replaces the file system, so only this test and those of
// test/logwrite, which need root, show that an acknowledgement waits for a real sync. Every majority has a delayed node.
func TestAcknowledgementWaitsForSyncOnMajority(t *testing.T) {
	const syncDelay = 200 * time.Millisecond
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 3})
	for _, node := range cluster.Nodes()[1:] {
		delaySyncs(t, node, syncDelay)
	}
	// The keys reach partitions with delayed and with undelayed leaders.
	for index := range 8 {
		start := time.Now()
		_, err := cluster.Client.Put(t.Context(), fmt.Append(nil, "key", index), nil)
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(start), syncDelay)
	}
}

// delaySyncs makes each fdatasync of node return after delay, or skips the test if strace cannot. It refuses
// the writes of io_uring, which it could not delay.
func delaySyncs(t *testing.T, node *localcluster.Node, delay time.Duration) {
	tracer := exec.CommandContext(t.Context(), "strace", "-f", "-p", fmt.Sprint(node.PID()), "-o", os.DevNull,
		"-e", "trace=fdatasync,io_uring_enter", "-e", "inject=io_uring_enter:error=EPERM", "-e", fmt.Sprint("inject=fdatasync:delay_exit=", delay.Microseconds()))
	messages, err := tracer.StderrPipe()
	require.NoError(t, err)
	if err := tracer.Start(); err != nil {
		prerequisite.Skipf(t, "start strace: %v", err)
	}
	t.Cleanup(func() { _ = tracer.Wait() })
	if line, _ := bufio.NewReader(messages).ReadString('\n'); !strings.Contains(line, "attached") {
		prerequisite.Skipf(t, "strace cannot attach: %s", line)
	}
}
