package storage

import "github.com/telwick/telwick/internal/storage/deltastore"

// RevocableKey names a value that release 0.3.0 stored at feature level 0.
type RevocableKey = deltastore.RevocableKey

// The keys of the revocable values.
const (
	RetainedSpansKey = deltastore.RetainedSpansKey
	VacatedSpansKey  = deltastore.VacatedSpansKey
)

// ReadRevocable returns the value of key, or nil.
func (e *Engine) ReadRevocable(key RevocableKey) ([]byte, error) { return e.deltas.ReadRevocable(key) }

// DeleteRevocable deletes the value of key. The next Flush or Replace makes that durable.
func (e *Engine) DeleteRevocable(key RevocableKey) error {
	writes := e.deltas.NewBatch()
	writes.DeleteRevocable(key)
	return writes.LockAndCommit()
}
