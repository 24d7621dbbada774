# An empty list of histories hides a restore (open)

- **Found by:** an independent test of the clients. Both HTTP examples started during an outage, resumed after a restore of every disk, and exited 0 with 1,000 of 1,512 records.
- **Cause:** `listEntries` in the gateway returns no entry if no partition answers, as for a range of one partition. The examples ignore `is_complete`.
- **Fix left to try:** mark such a list as partial, and repeat the request until it is complete.
- **Test:** none yet.
