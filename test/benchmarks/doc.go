// Package benchmarks measures every public interface, and the memory of scans, on real server
// processes:
//
//	go test ./test/benchmarks -bench Interfaces -benchtime 500ms
//	go test ./test/benchmarks -bench ScanMemory -benchtime 1x
package benchmarks
