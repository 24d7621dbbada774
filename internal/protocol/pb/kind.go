package pb

// CommandKind is the action of a Command. A switch on it carries //exhaustive:enforce, so that lint finds a missing kind.
type CommandKind int

const (
	// CommandWrites applies Writes, which may be empty, after the effects of the flags on the history and the request table.
	CommandWrites CommandKind = iota
	// CommandSplit divides the partition.
	CommandSplit
	// CommandReadOnly sets the read-only mode.
	CommandReadOnly
	// CommandCheck makes each replica compute a checksum.
	CommandCheck
	// CommandCut makes each replica pin its state.
	CommandCut
	// CommandCheckTime records a check that found all voters equal.
	CommandCheckTime
	// CommandFailedCheck records a check that found a difference.
	CommandFailedCheck
	// CommandForcedLoss records the forced loss of a replica.
	CommandForcedLoss
	// CommandSharedTable replaces the symbol table of encoded writes.
	CommandSharedTable
)

// Kind returns the action of c. A proposer sets the fields of only one.
func (c *Command) Kind() CommandKind {
	switch {
	case c.Split != nil:
		return CommandSplit
	case c.ReadOnly != nil:
		return CommandReadOnly
	case c.CheckTime != 0:
		return CommandCheckTime
	case c.FailedCheck != nil:
		return CommandFailedCheck
	case c.ForcedLostReplicaId != 0:
		return CommandForcedLoss
	case c.CheckId != 0:
		return CommandCheck
	case c.CutPauseId != 0:
		return CommandCut
	case c.SharedTable != nil:
		return CommandSharedTable
	}
	return CommandWrites
}

// WriteKind is the action of a WriteRequest. A switch on it carries //exhaustive:enforce.
type WriteKind int

const (
	// WriteMutations puts and deletes single keys.
	WriteMutations WriteKind = iota
	// WriteRun puts the records of a Run.
	WriteRun
	// WriteLockChange replaces the lock of an interval.
	WriteLockChange
	// WriteFence makes the partition refuse the later requests of ClientId; see FenceSequence. Only release 0.3.0 sends it.
	WriteFence
	// WriteGrant changes no state; see GrantRequest.
	WriteGrant
	// WriteHoldChange adds or removes legal holds.
	WriteHoldChange
)

// Kind returns the action of r. Validate refuses a request with the fields of several.
func (r *WriteRequest) Kind() WriteKind {
	switch {
	case r.Sequence == FenceSequence:
		return WriteFence
	case r.HoldChange != nil:
		return WriteHoldChange
	case r.GrantRequest != nil:
		return WriteGrant
	case r.Run != nil:
		return WriteRun
	case r.LockChange != nil:
		return WriteLockChange
	}
	return WriteMutations
}
