# Every segment exited 0, although the destination had lost a finished one

- **Found by:** testers, on real processes. Segment 0 of an import or a copy finished. A recovery, or a restore of every disk, then lost its writes while segment 1 ran. Both exited 0, with 2,900 of 6,000 keys missing.
- **Cause:** a process monitored only its own segment, and the record kept only `is_finished`. After a restore, the record had lost that too, and the segment looked as if it had not started.
- **Fix:** a finish stores the heads of the partitions that the segment has used. The controller defers the finish that would complete the job until its process has verified all other heads,
  so of two segments that finish together exactly one is the last. A segment that has seen a restore, or a loss of the record, finishes only once every other one has finished or started since.
  The segment that finds a loss stays unfinished, which keeps the job open for the others, and a copy's lock held.
- **Test:** `test/jobrecovery/lost_segment_test.go`, and `jobrecord/heads_test.go` with the heads of 100,000 partitions in 2 and in 500 segments.
- **Cost:** one more request to each used partition for each segment, and for the last one a request to every partition of the job. The system partition stores about 25 bytes for each partition.
  `--segment` needs feature level 3, at which the segments of 0.4.0 are refused. After a restore, a segment exits 3 also for segments that simply have not started.
- **Rejected:** heads inside the record, which is one value of at most 1 MiB and is written at every update. A summary of 256 heads, which misses the restore of one partition's voters.
  Marking the lost segments as unfinished, which adds nothing: a finished segment can run again until all have finished.
- **Remains:** if a restore erases a finish, and no other process or checkpoint of the job has lost anything, the cluster equals one in which that segment has not started.
