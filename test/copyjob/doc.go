// Package copyjob tests, on real processes, the lock, the cut-over and the faults of `copy`.
package copyjob
