// Package continuous tests, on real processes, continuous backups and their restores.
package continuous
