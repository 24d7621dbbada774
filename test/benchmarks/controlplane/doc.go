// Package controlplane measures the control plane on a cluster of real, idle server processes.
// It needs Linux. A node takes about 60 MiB of memory.
//
//	go test ./test/benchmarks/controlplane -bench . -nodes 1000 -partitions 20000
package controlplane
