package raftlog

import (
	"iter"
	"slices"
)

// A released log file stays readable in the archive while a follower needs it. It already has the name of a spare file, and the
// stored bases of the groups follow it. So the archive costs a restart no replay, and does not outlast the process.

// With the archive, the log takes at most maxRetentionFactor times Options.RetainedSize. A follower that is catching up
// may always use minRetentionFactor times that size.
const minRetentionFactor, maxRetentionFactor = 4, 32

// Retention describes the entries that followers need, and bounds the log with its archive.
type Retention struct {
	// NeededIndexes yields logs, each with the first index that a live follower lacks. It may be nil.
	NeededIndexes iter.Seq2[*Group, uint64]
	// AbsenceAddresses holds, for each absence of a node, the result of GetStartAddress when it began.
	AbsenceAddresses []int64
	MaxSize          int64
	MaxEntryCount    int
}

// RetainEntries makes a reclamation that follows at once keep what retention needs. It skips an index or an address that
// is discarded or too old for the bounds, so that one follower costs no other its entries. Expired log files are never kept.
// Each call frees a bounded part of the entries that are no longer needed, because freeing gigabytes at once delays syncs.
func (l *Log) RetainEntries(retention Retention) {
	endAddress := l.writer.endAddress
	l.neededSize = max(min(l.neededSize-l.retainedSize/2, retention.MaxSize), 0)
	if len(l.archivedFiles) == 0 && (len(l.logFiles) == 1 || l.logFiles[1].startAddress > endAddress-l.retainedSize) {
		return // No file is due, so no group needs a visit.
	}
	entryCount := 1
	for _, group := range l.groups {
		entryCount += len(group.locations)
	}
	totalSize := l.GetSize() + l.GetArchivedSize()
	maxSize := min(retention.MaxSize, totalSize/int64(entryCount)*int64(retention.MaxEntryCount), maxRetentionFactor*l.retainedSize)
	for _, address := range retention.AbsenceAddresses {
		if size := endAddress - address; size <= min(maxSize, totalSize) {
			l.neededSize = max(l.neededSize, size)
		}
	}
	if retention.NeededIndexes == nil {
		return
	}
	for group, index := range retention.NeededIndexes {
		if index <= group.baseIndex || index > group.getLastIndex() {
			continue
		}
		if size := endAddress - group.locations[index-group.baseIndex-1].address; size <= max(maxSize, minRetentionFactor*l.retainedSize) {
			l.neededSize = max(l.neededSize, size)
		}
	}
}

// GetArchivedSize returns the bytes of the released log files that are kept for followers. It is thread-safe.
func (l *Log) GetArchivedSize() int64 { return l.archivedSize.Load() }

// getArchiveAddress returns the start of the archived file at index, or the end of the last one.
func (l *Log) getArchiveAddress(index int) int64 {
	if index == len(l.archivedFiles) {
		return l.GetStartAddress()
	}
	return l.archivedFiles[index].startAddress
}

// ArchiveError is a failed read of an archived file. It never matches ErrCorrupt, because no restart needs that file.
type ArchiveError struct {
	file  *logFile
	cause error
}

func (e *ArchiveError) Error() string { return "read the archive: " + e.cause.Error() }

// DiscardUnreadable discards the archived entries up to the end of the file that failed. Reads may be
// in progress, so the next reclamation removes those files.
func (l *Log) DiscardUnreadable(failure *ArchiveError) {
	if index := slices.Index(l.archivedFiles, failure.file); index >= 0 {
		failure.file.isUnreadable = true
		l.discardEntriesBefore(l.getArchiveAddress(index + 1))
	}
}

func (l *Log) discardEntriesBefore(address int64) {
	for _, group := range l.groups {
		group.discardFirst(group.countBefore(address))
	}
}

// trimArchive frees the archived files that are expired, exceed Options.MaxArchivedFiles, end before neededAddress, or do not follow the last unreadable one.
func (l *Log) trimArchive(neededAddress int64) {
	expiredSequence, _ := l.expiry.getSequences()
	count := max(len(l.archivedFiles)-l.maxArchivedFiles, 0)
	for index, file := range l.archivedFiles {
		if file.isUnreadable {
			count = max(count, index+1)
		}
	}
	for count < len(l.archivedFiles) && (l.archivedFiles[count].sequence <= expiredSequence || l.getArchiveAddress(count+1) <= neededAddress) {
		count++
	}
	l.archivedSize.Store(l.GetStartAddress() - l.getArchiveAddress(count))
	if count == 0 {
		return
	}
	l.discardEntriesBefore(l.getArchiveAddress(count))
	l.allocator.freeThrough(l.archivedFiles[count-1].sequence)
	l.archivedFiles = slices.Delete(l.archivedFiles, 0, count)
}
