// Package logwrite tests each way of writing the Raft log, on real processes and block devices.
package logwrite
