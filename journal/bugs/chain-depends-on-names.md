# A chain of increments depended on names and on one small file

- **Found by:** an independent test of the jobs, after [a report on HBase](https://github.com/apache/hbase/pull/6294). `verify` of a downloaded chain silently read the bucket, a renamed base broke the chain, and without a manifest `--allow-partial` read nothing.
- **Cause:** a base was found only by its recorded location, and a manifest had no copy.
- **Fix:** a base is found by its checksum, beside the export or in `--base-dir`. `--allow-partial` reads a copy of the manifest, and omits only the interval of a damaged file. See [the design](../decisions/chain-repair.md).
- **Test:** `TestBaseIsFoundByItsChecksum`, `TestPartialImportOfAChainReadsWhatRemains`.
