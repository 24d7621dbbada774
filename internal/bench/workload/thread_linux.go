package workload

import "golang.org/x/sys/unix"

// yieldThread lets other threads have the CPU. A write whose thread wakes on the CPU of a pass check
// would otherwise wait for up to 7 ms, even if another CPU is idle.
func yieldThread() { unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
