//go:build !linux

package workload

func yieldThread() {}
