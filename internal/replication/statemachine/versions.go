package statemachine

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Versions are not reused. The first writes of each term raise the counter by a pseudorandom number, which their entry
// states. So an entry has the same versions wherever it applies, and a write that replaces a lost one, after an election,
// a recovery or a restore, has the lost write's version with a probability of 1/maxVersionJump.
const (
	maxVersionJump = 1 << 32
	// timelineVersionGap exceeds the jumps of 2^16 terms, so the versions after a recovery also exceed the lost ones.
	timelineVersionGap = 1 << 48
	// maxRecoveredVersion admits about 8,000 timelines, and leaves the jumps of 2^29 terms below the versions of `salvage`, 2^62.
	maxRecoveredVersion = 1 << 61
)

// ComputeVersionJump returns the Command.VersionJump of command, which has writes and is proposed in term.
// It uses no random source, because a resume from a memory image would repeat that source's values.
func ComputeVersionJump(command *pb.Command, term uint64) uint64 {
	first := command.Writes[0]
	return 1 + computeBranchID(requestID{first.ClientId, first.Sequence}, command.ProposalId, term, command.Time)%maxVersionJump
}

// jumpVersions applies the version jump of entry, and opens the branch of the writes from entry on.
func (s *State) jumpVersions(entry Entry) {
	s.closeBranch()
	s.applied.NextVersion += entry.Command.VersionJump
	version := s.applied.NextVersion
	id := computeBranchID(requestID{entry.Command.VersionJump, entry.Raft.GetIndex()}, version, s.applied.Term, entry.Command.Time)
	s.history.appendBranch(&pb.Branch{Id: id, Term: s.applied.Term, StartVersion: version, FirstEndVersion: version + 1, EndVersion: openEndVersion})
	s.history.setCounter(version)
}

// reportCounterBeforeJump puts nextVersion into the watermarks of the outcomes from firstIndex on. A client that
// compares counters then notices a restore also if its own write is the first one afterwards.
func (a *Applier) reportCounterBeforeJump(firstIndex int, nextVersion uint64) {
	for _, outcome := range a.outcomes[firstIndex:] {
		if outcome.Response != nil {
			outcome.Response.Watermark.NextVersion = nextVersion
		}
	}
}

// SkipTimelines prepares the survivor of a recovery for a timeline that is timelineCount after its own. It skips the versions
// that the lost history and the missed timelines can have used. It closes the open branch, so the history stays valid in any later term.
// After an error, the state is unchanged.
func (s *State) SkipTimelines(timelineCount uint64) error {
	if version := s.applied.NextVersion; version > maxRecoveredVersion || timelineCount > (maxRecoveredVersion-version)/timelineVersionGap {
		return fmt.Errorf("partition %d cannot skip the versions of %d timelines: its counter %d would exceed %d; export the cluster, and import it into a new one",
			s.descriptor.PartitionId, timelineCount, version, uint64(maxRecoveredVersion))
	}
	s.closeBranch()
	s.skipVersions(timelineCount * timelineVersionGap)
	return nil
}

func (s *State) skipVersions(count uint64) {
	s.applied.NextVersion += count
	s.history.setCounter(s.applied.NextVersion)
}

// countWritesSince returns about the number of versions that writes have used since a head, if the history contains that head.
func (h *History) countWritesSince(branchID, version uint64) (writeCount uint64, isContained bool) {
	index := slices.IndexFunc(h.branches, func(branch *pb.Branch) bool { return branch.Id == branchID })
	getEnd := func(branch *pb.Branch) uint64 { return min(branch.EndVersion, h.nextVersion.Load()) }
	if index < 0 || version > getEnd(h.branches[index]) {
		return 0, false
	}
	writeCount = getEnd(h.branches[index]) - version
	for _, branch := range h.branches[index+1:] {
		if branch.FirstEndVersion != 0 {
			writeCount += getEnd(branch) + 1 - branch.FirstEndVersion
		}
	}
	return writeCount, true
}
