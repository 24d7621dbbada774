package deltastore

import "github.com/cockroachdb/pebble/v2"

// RevocableKey names a value that an earlier release deletes when it opens the store, so the value cannot
// become outdated by what that release changes. Its key is that of a staged generation at the end of the
// first epoch, which has no rows. That release takes it for an unfinished snapshot.
type RevocableKey Generation

// The keys of the revocable values.
const (
	RetainedSpansKey RevocableKey = 1<<epochShift - 1 - iota
	VacatedSpansKey
)

func (g Generation) isRevocableKey() bool {
	return RevocableKey(g) == RetainedSpansKey || RevocableKey(g) == VacatedSpansKey
}

// SetRevocable stores value, or deletes key if value is empty.
func (b *Batch) SetRevocable(key RevocableKey, value []byte) {
	if len(value) == 0 {
		b.UnmarkStaged(Generation(key))
	} else {
		b.MarkStaged(Generation(key), value)
	}
}

// ReadRevocable returns the value of key, or nil.
func (s *Store) ReadRevocable(key RevocableKey) (stored []byte, err error) {
	bounds := pebble.IterOptions{LowerBound: encodeStagedKey(Generation(key)), UpperBound: encodeStagedKey(Generation(key) + 1)}
	err = s.visitRange(bounds, func(_, value []byte) error {
		stored = append(stored, value...)
		return nil
	})
	return stored, err
}
