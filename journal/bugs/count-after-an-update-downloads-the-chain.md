# Counting the records after a small update downloaded the whole chain

- **Found by:** an independent test of the fix in record-count-omits-the-update.md. An increment of 40 keys downloaded its base 2.0 to 2.5 times.
- **Cause:** the count merged the whole state with the whole base, each with its own cursor, and read a file again for each interval that it overlapped.
- **Fix:** the manifests give the bytes that the count would read. It runs only if those are at most 16 MiB plus four times the updates, and its intervals split no file. Otherwise the count is unknown. The rule also covers the pass of a full export.
- **Test:** `TestCountAfterAnUpdateReadsOnlyInProportionToTheUpdate`.
- **Cost:** a large export with a small update has `record_count: null` in `backup list`, and its `deleted_key_count` is an upper bound. Within the budget, a base is still read twice.
- **Rejected:** counting only the files that an update changes. Keys are in hash order, so a few writes for each 64 MiB touch every file.
