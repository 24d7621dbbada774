// Package benchmarks measures every public interface, and the memory of scans and of overload, on
// real server processes:
//
//	go test ./test/benchmarks -bench Interfaces -benchtime 500ms
//	go test ./test/benchmarks -bench AtomicBatches -benchtime 500ms
//	go test ./test/benchmarks -bench ConditionalBackfill -benchtime 1x
//	go test ./test/benchmarks -bench ScanMemory -benchtime 1x -node-processors 32
//	go test ./test/benchmarks -bench MemoryUnderOverload -benchtime 1x -node-memory 256MiB
//	taskset -c 1-7 go test ./test/benchmarks -bench WriteOverload -benchtime 1x -server-cpus 0
//	TMPDIR=/dev/shm go test ./test/benchmarks -bench OneSlowDisk -benchtime 1x
//	go test ./test/benchmarks -bench Moves -benchtime 1x -loaded-keys 8000000 -link-mbit 1000
//	go test ./test/benchmarks -bench IdleReplicas -benchtime 1x -replicas 3000
//	go test ./test/benchmarks -bench Recovery -benchtime 1x -recovery-nodes 100
//	go test ./test/benchmarks -bench WriteLatencyBesideScans -benchtime 1x
//	TMPDIR=/dev/shm go test ./test/benchmarks -bench ClientFleet -benchtime 1x
//	TMPDIR=/dev/shm go test ./test/benchmarks -bench ControllerOutage -benchtime 1x -outage-nodes 400
//	go test ./test/benchmarks -bench ZoneLossOnFullDisks -benchtime 1x
package benchmarks
