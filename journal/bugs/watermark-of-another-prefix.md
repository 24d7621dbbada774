# A watermark of another prefix hid records

- **Found by:** an independent test of change scans, after [a report on PouchDB](https://github.com/apache/pouchdb/issues/1060). The scan answered 200, and 2,200 of 3,000 records never arrived.
- **Cause:** a watermark did not say which prefix its holder had read.
- **Fix:** its scope includes a digest of the prefix, and one of another scope yields every record. See [the design](../decisions/watermarks.md).
- **Test:** `TestWatermarkOfAnotherPrefixHidesNoRecord`.
- **Cost:** a program's first change scan after the upgrade lists every record.
