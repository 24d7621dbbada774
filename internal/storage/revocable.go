package storage

import "github.com/telwick/telwick/internal/storage/deltastore"

// RevocableKey names a value that may be stored at any feature level, because a rollback deletes it.
type RevocableKey = deltastore.RevocableKey

// The keys of the revocable values.
const (
	RetainedSpansKey = deltastore.RetainedSpansKey
	VacatedSpansKey  = deltastore.VacatedSpansKey
)

// ReadRevocable returns the value of key, or nil.
func (e *Engine) ReadRevocable(key RevocableKey) ([]byte, error) { return e.deltas.ReadRevocable(key) }

// SetRevocable commits value, or deletes key if value is empty. The next Flush or Replace makes that durable.
func (e *Engine) SetRevocable(key RevocableKey, value []byte) error {
	writes := e.deltas.NewBatch()
	writes.SetRevocable(key, value)
	return writes.LockAndCommit()
}
