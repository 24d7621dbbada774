# An export misses a record that keeps moving between keys

**Partly open.** A review of the documents found it, and it reproduces on real processes. The promise for each key holds, because no key of such a record is present throughout.

An export reads each interval at another time. A record escapes a pass if it moves, by a put and then a delete, from an unread interval into one that has been read.

| Case | Why it stays | Test |
| --- | --- | --- |
| Two moves during an export | The second move escapes the catch-up in the same way. With N passes, N moves escape, so more catch-ups are no fix. Repeating them until no key has been deleted never ends under writes. Only a snapshot of the whole cluster closes the gap, and nodes keep no deleted values for a scan | `TestNativeExportKeepsARecordThatMovesTwice`, an expected failure |
| A move within one batch | A batch is not atomic, so its delete can apply long before its put. The cluster itself then has the record under neither key, and even a snapshot would lack it | None: the export is correct |
| One move during an encrypted JSON Lines export, for a program that decrypts only the `*.jsonl` files | Its files must hold each key once, and its writer cannot read which keys they have. Hashes of the keys under the job key would let that key confirm guesses. So its catch-up is native, and only `telwick` reads it | `TestEncryptedJSONLinesExportKeepsARecordThatMovesOnce`, whose subtest is an expected failure |

`TestNativeExportKeepsARecordThatMovesOnce` is their control.

## Fixed: one move during an unencrypted JSON Lines export

- **Cause:** that format had no catch-up, because its `*.jsonl` files must hold each key once.
- **Fix:** it runs the same catch-up, compares each page with the files of the pass, and stores only the keys that those lack, as further `*.jsonl` files.
  Those of an obsolete catch-up are deleted before the manifest is written.
- **Test:** `TestJSONLinesExportKeepsARecordThatMovesOnce`, `TestResumedCatchUpOfJSONLinesAddsOnlyNewKeysForEveryReader`, `TestRepeatedPassOfJSONLinesDeletesTheEarlierCatchUp`.
- **Cost:** under writes, the export reads its files again, which downloads them from a bucket. A manifest with such files has format version 3, which earlier releases refuse.
