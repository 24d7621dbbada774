# A paused second process deleted the files of a finished export

- **Found by:** an independent test of exports to object storage. A second `export` was paused twice at its start. The first exited 0, and the second then deleted its data files.
- **Cause:** the second created a checkpoint whose name a snapshot had freed. Only a later checkpoint in the listing shows that, and the first process had deleted all of them
  after its manifest. The second then took the files that its old log lacked for uncommitted ones.
- **Fix:** a starting session looks for the manifest after that listing. Segments and catch-ups start in the same way. A continuous backup deletes no round, and so frees no name.
- **Test:** `TestPausedStartDeletesNoFileOfAnExportThatFinishesMeanwhile`.
- **Cost:** one more request at the start of a session.
