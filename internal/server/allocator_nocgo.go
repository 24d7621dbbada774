//go:build !cgo

package server

const isStorageOffHeap = false

func configureAllocator() {}
