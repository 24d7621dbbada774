// Package segments tests, on real processes, the jobs that run in several segments.
package segments
