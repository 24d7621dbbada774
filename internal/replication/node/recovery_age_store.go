package node

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	recoveryAgesFileName = "recovery-ages"
	recoveryAgesPeriod   = 10 * time.Second
)

// recoveryAgeStore carries each recoveryAge across a restart, so that a scan which starts before the node can tell
// an old recovery from one during its wait. It counts only time in which the replica ran, and so needs no wall clock.
// An outdated or missing file gives a lower age, which is still a lower bound.
type recoveryAgeStore struct {
	*shared
	// stored holds the entries of the file by partition ID.
	stored map[uint64]*pb.RecoveryAge
}

// load adds the stored ages to replicas. It must precede the start of the loop.
func (s *recoveryAgeStore) load(replicas *replicaSet) {
	var file pb.RecoveryAges
	if err := s.config.Files.ReadFile(recoveryAgesFileName, &file); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("the ages of recoveries cannot be read", "error", err)
		}
		return
	}
	s.setStored(slices.DeleteFunc(file.Ages, func(entry *pb.RecoveryAge) bool {
		r := replicas.find(entry.PartitionId)
		return r == nil || r.group.Descriptor().RecoveryEpoch != entry.RecoveryEpoch
	}))
	for partitionID, entry := range s.stored {
		replicas.find(partitionID).recoveryAge = recoveryAge{epoch: entry.RecoveryEpoch, startTime: time.Now().Add(-time.Duration(entry.Age))}
	}
}

// run rewrites the file whenever an age is new or has doubled.
func (s *recoveryAgeStore) run() {
	for wakeup.Sleep(s.executor.ctx, recoveryAgesPeriod) == nil {
		ages := queryReplicas(s.executor, func(_ *loop, r *replica) (*pb.RecoveryAge, bool) {
			if r.recoveryAge.epoch == 0 {
				return nil, false
			}
			age := time.Since(r.recoveryAge.startTime).Nanoseconds()
			return &pb.RecoveryAge{PartitionId: r.group.PartitionID(), RecoveryEpoch: r.recoveryAge.epoch, Age: age}, true
		})
		if !slices.ContainsFunc(ages, s.isOutdated) {
			continue
		}
		// After an error, such as a full disk, the next period repeats the write.
		if s.config.Files.WriteFile(recoveryAgesFileName, &pb.RecoveryAges{Ages: ages}) == nil {
			s.setStored(ages)
		}
	}
}

func (s *recoveryAgeStore) isOutdated(current *pb.RecoveryAge) bool {
	stored := s.stored[current.PartitionId]
	return stored.GetRecoveryEpoch() != current.RecoveryEpoch || current.Age/2 >= stored.GetAge()
}

func (s *recoveryAgeStore) setStored(ages []*pb.RecoveryAge) {
	s.stored = map[uint64]*pb.RecoveryAge{}
	for _, entry := range ages {
		s.stored[entry.PartitionId] = entry
	}
}
