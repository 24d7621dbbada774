# What an import and an audit assume by default

> **Partly superseded** by [job-record](job-record.md). The modes remain. The job's record replaces the takeover and completion files.

## Problem

A restore drill without `--endpoints` replaced 20,000 newer values, and a base followed by its increment kept 100 deleted keys.
The audit passed an emptied value, and a key that was deleted and put again. All exited 0.

## Import

- **The refusal is not the protection.** It is one check at the start, of the process's own segment, because the other segments are already writing.
  So the default also writes every run with `if absent`. In an empty interval a node stores such a run as a file, like any other: 2.00 against 1.94 CPU seconds for 500,000 records.
- **A skipped key is either the import's own repeated write or another client's.** Only the runs with a skip are compared afterwards; comparing everything would double each resumed import.
  A different value gives exit code 1, because the cluster then does not equal the export. A notice with exit code 0 would pass in a script.
- **The mode is not part of the checkpoint's identity.** A resume compares every completed interval, so any mode can finish what another began. Only a checkpoint of the default mode
  lifts the refusal: otherwise an abandoned `--overwrite` would let the next drill through. A checkpoint of an earlier release has no mode, and finishes as the overwriting import that it was.
- **A checkpoint lifts the refusal only until the import has finished.** One that was restored, or left behind when `--if-absent` finished the job, let a later run without a flag
  recreate deleted keys and exit 0. A completion record in the cache directory now dates the end. If that is rolled back too, the case cannot be decided: the cluster keeps no
  deletion markers, and a checkpoint lags its writes, so "killed before writing K" and "finished, then K deleted" leave the same records. With a flag, a new import recreates the key too.
- **`--delete` is the merge and the limit of `copy`,** with an export as the source. It deletes only where the export's state is known: under the export's own prefix, and outside damaged files.
  Without a manifest the prefix is unknown, so it is refused.
- **A second process takes over the checkpoint,** as for a copy, and each write checks the claim first. A file lock would block the rerun behind a suspended process.
  The cluster is not locked, because an import of one key must not stop other writes. So a process with another checkpoint, or a write that was already sent, can still arrive late with `--overwrite`.

## Audit

- **Versions turn a comparison of two states into a statement about the time between them,** but only within one cluster, because an import assigns new ones.
  The first rule was "a higher version". After a restore of every disk, a key that is put back can have a lower one, so any other version is a finding.
- **An equal version does not replace the comparison of values,** which would save reading them. A restore reuses versions.
- **The other columns are nested under `holds`,** because a key can be under several holds, and a column can be named `finding`. A file without other columns gives the same lines as before.
- **The report's findings pass through a temporary file.** One prefix can hold a billion keys.

## A time in a gap of a continuous backup

A key was put while the follower was stopped. `import --delete` with an `--at` 17 s later warned that the state was 19 s behind, and would have deleted the key,
although it existed both at that time and now. The warning and the writes come from one command, so nobody can act on it.

`--overwrite` and `--delete` now refuse a state that gets that warning, unless `--allow-stale` is given. The other modes destroy nothing, and still only warn.
Demanding an earlier `--at` instead of a flag was not chosen: a backup whose job never kept up has no such time, and could not be restored over existing records.
