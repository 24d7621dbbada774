//go:build !linux

package admission

import "runtime"

// yielder lets other goroutines run between slices.
type yielder struct{}

func newYielder() (*yielder, error) { return &yielder{}, nil }

func (*yielder) yield() { runtime.Gosched() }

func (*yielder) close() {}
