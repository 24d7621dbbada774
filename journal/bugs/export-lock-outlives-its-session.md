# An export's directory stayed locked after its session had closed

**Found by** CI: `TestUnfinishedExportStillResumesAndANewerOneIsRefused` resumed an export just after another attempt had ended, and got "another export is writing".

**Cause.** The session released its `flock` by closing the descriptor. Parallel tests start servers, and a child process shares every descriptor from its fork until its exec, which keeps the lock.
Only a process that exports twice and starts others meanwhile was affected, and it got a refusal.

**Fix.** The lock is released explicitly before the descriptor is closed. An audit's report has a similar lock, but that process starts no other.

**Test.** `TestDirectoryLockIsReleasedWhileChildProcessesStart`.
