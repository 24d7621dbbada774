// Package forks tests, on virtual time, partitions with two histories.
package forks
