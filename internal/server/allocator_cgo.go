//go:build cgo

package server

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void configure_allocator(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 512 << 10);
#endif
}
*/
import "C"

// With cgo, Pebble allocates its cache and memtables outside the Go heap.
const isStorageOffHeap = true

// configureAllocator makes glibc return freed memory. By default it keeps an arena for each thread,
// and stops mapping large blocks separately once one has been freed.
func configureAllocator() { C.configure_allocator() }
