package pb

import (
	"time"

	"github.com/telwick/telwick/position"
)

// GrantLifetime is how long after its issue a leader proposes the writes of a token. Release 0.4.0 has no such limit.
const GrantLifetime = 30 * time.Second

// NoGrantToken is a WriteRequest.GrantToken that every leader refuses.
const NoGrantToken = 1

// Interval returns the interval of the request, which is empty if its bounds are malformed.
func (r *GrantRequest) Interval() position.Interval {
	interval, _ := DecodeInterval(r.GetStart(), r.GetEnd())
	return interval
}

func (r *GrantRequest) validate() error {
	if r.Interval().IsEmpty() {
		return Errorf(Code_CODE_INVALID_ARGUMENT, "the interval of the grant is empty or malformed")
	}
	return nil
}
