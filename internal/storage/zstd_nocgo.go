//go:build !cgo

package storage

// newZstdEncoder returns nil, which selects the Go encoder.
func newZstdEncoder() func(dst, raw []byte) []byte { return nil }
