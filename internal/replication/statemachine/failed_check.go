package statemachine

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// maxFailedCheckCount bounds Descriptor.FailedChecks.
const maxFailedCheckCount = 8

// ApplyFailedCheck records that a replica may have served wrong records. It raises the recovery epoch,
// so running jobs notice it as they do a recovery, and no earlier watermark is trusted.
func (s *State) ApplyFailedCheck(check *pb.FailedCheck) {
	next := cloneWithNextEpoch(s.descriptor)
	next.RecoveryEpoch = next.Epoch
	// A difference that lasts fails many checks since the same clean one.
	checks := slices.DeleteFunc(next.FailedChecks, func(earlier *pb.FailedCheck) bool { return earlier.CleanTime == check.CleanTime })
	next.FailedChecks = append(checks[max(len(checks)+1-maxFailedCheckCount, 0):], check)
	s.setDescriptor(next)
}
