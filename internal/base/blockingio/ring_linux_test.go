package blockingio

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBlockingCallAvoidsTheThreadThatSubmittedAWrite(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID, err := call(unix.SYS_GETTID, 0, 0, 0, 0)
	require.NoError(t, err)
	require.Equal(t, unix.Gettid(), threadID)

	submitterThreadID.Store(int64(threadID))
	defer submitterThreadID.Store(0)
	otherThreadID, err := call(unix.SYS_GETTID, 0, 0, 0, 0)
	require.NoError(t, err)
	require.NotEqual(t, threadID, otherThreadID)
}
