// Package controlplane measures the control plane on a cluster of real server processes without data:
// at idle, while it grows, and after the loss of a zone.
// It needs Linux and otherwise idle CPUs. A node takes about 45 MiB of memory and 1.3% of a core.
// With hundreds of nodes, set TMPDIR to a tmpfs, or their elections queue for one disk.
//
//	go test ./test/benchmarks/controlplane -bench . -nodes 1000 -partitions 20000 -add-nodes 100
package controlplane
