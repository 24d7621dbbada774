package pb

import "github.com/telwick/telwick/internal/base/limits"

// NewUnusableTableError returns the refusal of a write that can succeed with plain values.
func NewUnusableTableError(tableID uint64) *Error {
	err := Errorf(Code_CODE_FAILED_PRECONDITION, "the values cannot be decoded with the symbol table %x", tableID)
	err.IsTableUnusable = true
	return err
}

// GetValueSize returns the size of the value after any decoding.
func (m *Mutation) GetValueSize() int { return max(len(m.Value), int(m.RawSize)) }

// ComputeSavedSize returns how many more bytes the values of the request have after decoding.
func (r *WriteRequest) ComputeSavedSize() (size int) {
	for _, mutation := range r.Mutations {
		size += mutation.GetValueSize() - len(mutation.Value)
	}
	return size
}

func (r *WriteRequest) validateEncoding(mutation *Mutation) error {
	size := mutation.RawSize
	if size != 0 && (r.TableId == 0 || mutation.Delete || size > limits.MaxEncodedValueSize || len(mutation.Value) >= int(size)) {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "mutation with ordinal %d has %d bytes of codes for a value of %d bytes; expected a put with a table, "+
			"fewer bytes of codes, and a value of at most %d bytes", mutation.Ordinal, len(mutation.Value), size, limits.MaxEncodedValueSize)
	}
	return nil
}
