# On slow disks, a move cost a scanner more than two extra requests

- **Found by:** `TestMoveCostsEachOf40ScannersAtMostTwoRequests`, twice on a busy machine. CPU contention alone never repeated it. With 150 ms added to each sync it failed at once.
- **Cause:** moving a leader's replica takes an election, which waits for several syncs in turn. A replica without a leader refused a read after 0.5 s, and the client went to another that had none either.
- **Fix:** for 2 s after its term has risen, a replica lets reads wait for their usual 2 s.
- **Test:** `TestReadOutlastsALeadershipTransferOnASlowDisk`.
- **Still open:** the original test now passes with 150 ms, and fails 1 of 2 runs with 200 ms and both with 300 ms. An election of over 1 s makes clients hedge. `TestMoveOnVerySlowDisksCostsAtMostTwoRequests` expects that failure.
- **Cost:** a replica that is cut off during an election refuses reads up to 1.5 s later. Clients hedge after 1 s.
