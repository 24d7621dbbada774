package pb

import "github.com/telwick/telwick/position"

// Interval returns the interval of the change, which is empty if its bounds are malformed.
func (c *HoldChange) Interval() position.Interval {
	interval, _ := DecodeInterval(c.GetStart(), c.GetEnd())
	return interval
}

// NewHeldError refuses a write because the mutations with ordinals would change held keys. Release 0.3.0 reads it as
// the refusal of a lock: it is not retryable, and the other calls of a merged request are sent again.
func NewHeldError(ordinals []uint32) *Error {
	refusal := Errorf(Code_CODE_PERMISSION_DENIED, "the key is under a legal hold; `telwick hold list` shows its case")
	refusal.IsHeld, refusal.LockedOrdinals = true, ordinals
	return refusal
}
