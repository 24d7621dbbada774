// Package health tests full disks and partly reachable nodes on real processes.
package health
