//go:build cgo

package server

// With cgo, Pebble allocates its cache and memtables outside the Go heap.
const isStorageOffHeap = true
