# A block file that the node's user could not open was deleted, and logged as kept

- **Found by:** an independent test of operator mistakes, with block files of another owner and mode 600.
- **Cause:** the read failed, so the replica counted as damaged. Linux also refuses a hard link to such a file, and the quarantine only logged that. The copy then had none of the file's records, and the rebuild deleted the intact file.
- **Fix:** the quarantine fails if the read was forbidden and the link fails. The alarm names the file. Other failed links are still only logged, since the readable records have been copied, and some file systems have no hard links.
- **Not chosen:** renaming the file into the quarantine. Other replicas may share it, and the store would lack a file that it names.
- **Test:** `TestQuarantineFailsWhileABlockFileIsForbidden`.
- **Cost:** the replica stays out of service until the owner or mode is corrected, so two such nodes stop a partition. On real processes, the cluster was healthy 5 and 9 s after `chown`, without a restart.
