// Package promises checks docs/guarantees.md from outside: it records what Go, HTTP and gRPC clients
// send to real server processes and get back during faults. It shares no recorder, checker or
// workload with internal/bench/checker, internal/bench and the simulation, so it has other blind spots.
package promises
