# A killed segment's deletions left the shared count

- **Found by:** an independent test of the shared record of segments. A segment deleted 90 keys, was killed and ran again with a new checkpoint. Another then deleted 90, under a limit of 100.
- **Cause:** the controller took the new run for a resume, and replaced the count with that run's.
- **Fix:** a checkpoint has a run ID, and a run records how many deletions it may have sent. A new run of the segment is charged for those.
  Charging the whole reservation would refuse the restart of a segment that was killed before it deleted anything.
- **Test:** `TestSegmentWithANewCheckpointIsChargedForTheDeletionsOfKilledRuns`.
  A first version reserved beyond the counted keys, which refused a job that needed exactly its limit: `TestHeadroomStaysWithinThePlannedDeletions`.
- **Cost:** logarithmically many system commits per segment, and up to one per batch of deletions if the job needs nearly its whole limit.
  A run with a new checkpoint is also charged for the killed run's batches in flight, and for at most an eighth more than it sent.
