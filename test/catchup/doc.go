// Package catchup tests, on virtual time, the disk space and the erasure of the log that a cluster keeps for an absent node.
package catchup
