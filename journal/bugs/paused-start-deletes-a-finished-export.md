# A paused second process deleted the files of a finished export

- **Found by:** an independent test of exports to object storage. A second `export` was paused twice at its start. The first exited 0, and the second then deleted its data files.
- **Cause:** the second created a checkpoint whose name a snapshot had freed. Only a later checkpoint in the listing shows that, and the first process had deleted all of them
  after its manifest. The second then took the files that its old log lacked for uncommitted ones.
- **Fix:** a starting session looks for the manifest after that listing. Segments and catch-ups start in the same way. A continuous backup deletes no round, and so frees no name.
- **Test:** `TestPausedStartDeletesNoFileOfAnExportThatFinishesMeanwhile`.
- **Cost:** one more request at the start of a session.

## The deletion of an empty export

An export without a record deletes its files. If it was paused before its listing, it deleted those of a later export in that output. It now lists first, and then commits:
`TestDeletionOfAnEmptyExportThatIsPausedAtItsListingIsFenced`.

A pause after that commit still deleted the listed names, which a later export could adopt or use again. A deletion cannot depend on another file, so those names must never be needed again.
The commit is now a snapshot without files that marks the export as discarded, and the log stays. A later session continues its numbering, with its own header:
`TestDeletionOfAnEmptyExportThatIsPausedAtItsRequestIsFenced`. Deleting the log last would not do, since a second empty export would then free the names.

**Cost:** the checkpoints stay, and are listed as an unfinished export until one reuses the output or a prune deletes them. `--segment`, `--follow` and other recipients need a new `--output`.
