# The health guide and an alert told the operator to delete the only copy of lost writes

- **Found by:** an independent test of the guides. After `partition recover`, a lost node returned and quarantined its data. No partition was under-replicated, which was the guide's condition for deleting that directory, and only it had 1,000 acknowledged records.
- **Cause:** `docs/health.md` and the summary of `TelwickDataSetAside` lacked the condition of `docs/salvage.md` that no record is missing.
- **Fix:** both lead to the salvage before the deletion.
- **Test:** none, because only text changed.
- **Cost:** none.
