// Package benchmarks measures every public interface, and the memory of scans and of overload, on
// real server processes:
//
//	go test ./test/benchmarks -bench Interfaces -benchtime 500ms
//	go test ./test/benchmarks -bench ScanMemory -benchtime 1x -node-processors 32
//	go test ./test/benchmarks -bench MemoryUnderOverload -benchtime 1x -node-memory 256MiB
package benchmarks
