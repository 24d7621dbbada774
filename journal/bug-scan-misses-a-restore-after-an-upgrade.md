# Scans miss a restore during or after an upgrade (open)

- **Found by:** an independent test of the clients. Python, `ScanPages` and `FindRollbacks` missed a restore of every disk after a direct upgrade from `598f809` (2 of 2), and beside one node of `195fd36` (3 of 8).
- **Cause:** a partition of `598f809` has no branch until a later leader writes. Python takes an old node's `not_found` as a passed verification.
- **Fix left to try:** start a branch with the first write of a term at level 1, and ask another node after `not_found`.
- **Test:** none yet.
