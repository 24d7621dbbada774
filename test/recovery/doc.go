// Package recovery tests, on virtual time, what clusters do after restored or damaged disks and lost quorums.
package recovery
