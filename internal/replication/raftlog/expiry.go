package raftlog

import "sync"

// expiry gives the log's files an age limit, although they are reused and so keep old entries.
//
// Invariant: a log file after sealedSequence never reuses the inode of one up to it. Removing the
// files up to a former sealedSequence therefore removes every byte written before that seal.
type expiry struct {
	mutex                           sync.Mutex
	expiredSequence, sealedSequence uint64
	// The allocator maintains the range of the sequences of all files, spare ones included.
	firstFileSequence, lastFileSequence uint64
}

func (e *expiry) getSequences() (expiredSequence, sealedSequence uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.expiredSequence, e.sealedSequence
}

// startFile records that the log file with sequence is about to reuse the file of fileSequence.
// It refuses a file that is sealed.
func (e *expiry) startFile(sequence, fileSequence uint64) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if fileSequence != sequence && fileSequence <= e.sealedSequence {
		return false
	}
	e.lastFileSequence = sequence
	return true
}

func (e *expiry) setFirstFile(sequence uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.firstFileSequence = sequence
}

// SealFiles makes the next calls of ReclaimApplied direct writes to new files, and returns the
// last sequence of the others. It is thread-safe.
func (l *Log) SealFiles() (sequence uint64) {
	e := l.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sealedSequence = e.lastFileSequence
	l.allocator.wakeups.Notify()
	return e.sealedSequence
}

// ExpireFiles makes ReclaimApplied release the log files up to expiredSequence, however small the
// log is. Both arguments are 0 or results of SealFiles, perhaps from before Open. It is thread-safe.
func (l *Log) ExpireFiles(expiredSequence, sealedSequence uint64) {
	e := l.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.sealedSequence = max(e.sealedSequence, min(sealedSequence, e.lastFileSequence))
	e.expiredSequence = min(expiredSequence, e.sealedSequence)
}

// HasExpiredFiles reports whether an expired log file still exists. It is thread-safe.
func (l *Log) HasExpiredFiles() bool {
	e := l.expiry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.firstFileSequence <= e.expiredSequence
}

// rotateIfSealed replaces a sealed last log file, in two calls: one to ask for the next log file, which
// is sized for the recent rate of writes, and one to switch to it.
func (l *Log) rotateIfSealed() {
	recentSize := l.writer.endAddress - l.reclaimAddress
	l.reclaimAddress = l.writer.endAddress
	if l.isLastFileSealed() {
		l.addRecordIfEmpty()
		l.rotateIfReady()
		l.addRecordIfEmpty()
	}
	if l.isLastFileSealed() {
		l.requestNextFile(recentSize)
	}
}

// addRecordIfEmpty gives the last log file a batch, without which a replay takes it for unused or damaged.
func (l *Log) addRecordIfEmpty() {
	if l.writer.endAddress-l.getLastFile().startAddress == fileHeaderSize {
		l.writer.add(record{kind: kindRelease, index: l.logFiles[0].sequence}, nil, nil)
	}
}

func (l *Log) isLastFileSealed() bool {
	_, sealedSequence := l.expiry.getSequences()
	return l.getLastFile().sequence <= sealedSequence
}

func (l *Log) isOldestFileExpired() bool {
	expiredSequence, _ := l.expiry.getSequences()
	return l.logFiles[0].sequence <= expiredSequence
}

// removeSealedSpares removes the spare files that may not be reused.
func (a *allocator) removeSealedSpares() error {
	_, sealedSequence := a.expiry.getSequences()
	for len(a.spares) > 0 && a.spares[0].sequence <= sealedSequence {
		if err := a.removeSpare(a.spares[0].sequence); err != nil {
			return err
		}
		a.dropFirstSpare()
	}
	return nil
}

// publishFirstFile updates the sequence of the oldest file that exists.
func (a *allocator) publishFirstFile() {
	sequence := a.firstNamedSequence
	switch {
	case len(a.leftoverSequences) > 0:
		sequence = a.leftoverSequences[0]
	case len(a.spares) > 0:
		sequence = a.spares[0].sequence
	case len(a.archived) > 0:
		sequence = a.archived[0].sequence
	}
	a.expiry.setFirstFile(sequence)
}
