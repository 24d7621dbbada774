package chanlock

import "sync"

// OnceValues is sync.OnceValues for a compute that may wait for I/O.
func OnceValues[Value any](compute func() (Value, error)) func() (Value, error) {
	lock, getResult := New(), sync.OnceValues(compute)
	return func() (Value, error) {
		lock.Lock()
		defer lock.Unlock()
		return getResult()
	}
}
