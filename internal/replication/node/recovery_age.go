package node

import (
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// recoveryAge measures for how long a replica has run with its recovery epoch. It belongs to the loop.
type recoveryAge struct {
	epoch     uint64
	startTime time.Time
}

func (a *recoveryAge) observeEpoch(epoch uint64) {
	if epoch > a.epoch {
		a.epoch, a.startTime = epoch, time.Now()
	}
}

// addAge sets the recovery age of watermark, and returns it.
func (a *recoveryAge) addAge(watermark *pb.Watermark) *pb.Watermark {
	if watermark.RecoveryEpoch != 0 {
		a.observeEpoch(watermark.RecoveryEpoch)
		watermark.MinRecoveryAge = max(time.Since(a.startTime).Nanoseconds(), 1)
	}
	return watermark
}
