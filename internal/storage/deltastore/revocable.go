package deltastore

import "github.com/cockroachdb/pebble/v2"

// RevocableKey names a value that release 0.3.0 stored at feature level 0. It is only read and deleted.
// Its key is that of a staged generation at the end of the first epoch, which has no rows.
type RevocableKey Generation

// The keys of the revocable values.
const (
	RetainedSpansKey RevocableKey = 1<<epochShift - 1 - iota
	VacatedSpansKey
)

func (g Generation) isRevocableKey() bool {
	return RevocableKey(g) == RetainedSpansKey || RevocableKey(g) == VacatedSpansKey
}

// DeleteRevocable deletes the value of key.
func (b *Batch) DeleteRevocable(key RevocableKey) { b.UnmarkStaged(Generation(key)) }

// ReadRevocable returns the value of key, or nil.
func (s *Store) ReadRevocable(key RevocableKey) (stored []byte, err error) {
	bounds := pebble.IterOptions{LowerBound: encodeStagedKey(Generation(key)), UpperBound: encodeStagedKey(Generation(key) + 1)}
	err = s.visitRange(bounds, func(_, value []byte) error {
		stored = append(stored, value...)
		return nil
	})
	return stored, err
}
