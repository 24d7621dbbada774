package statemachine

// forcedLossVersionGap is part of the meaning of stored log entries.
const forcedLossVersionGap = 1 << 40

// ApplyForcedLoss records that the writes that only the replica held are lost. The versions that
// they may have used are skipped. It changes nothing if the loss is recorded already.
func (s *State) ApplyForcedLoss(replicaID uint64) {
	if member := s.descriptor.FindMember(replicaID); member == nil || member.IsForcedLost {
		return
	}
	next := cloneWithNextEpoch(s.descriptor)
	next.FindMember(replicaID).IsForcedLost, next.RecoveryEpoch = true, next.Epoch
	s.setDescriptor(next)
	s.skipVersions(forcedLossVersionGap)
}
