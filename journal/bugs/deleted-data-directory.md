# A node whose data was deleted kept counting as a replica

- **Found by:** an independent test of operator mistakes. For 90 s after `rm -rf`, the node was ready, and acknowledged entries that it synced to unlinked files.
- **Cause:** only the next flush of the store opened a new file and failed.
- **Fix:** once a second, the node checks that its identity, its log and its store still have files, and otherwise reopens. It then starts empty, and its replicas are rebuilt. Every 3 s the store also lists its block files, and a replica that has lost one is rebuilt. The first fix missed those and the identity. The deletion of other single files is noticed only when they are next opened.
- **Test:** `TestNodeWhoseDataIsDeletedLeavesServiceAndIsRebuilt`, `TestReplicasWhoseBlockFilesAreDeletedAreRebuiltWithoutARead`.
- **Cost:** two directory listings a second, and one of the block files every 3 s.
