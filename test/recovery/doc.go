// Package recovery tests, on virtual time, what clusters and jobs do after restored disks, lost
// quorums and recoveries.
package recovery
