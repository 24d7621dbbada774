// Package storage tests what the data directories of real processes keep, and what they must not.
package storage
