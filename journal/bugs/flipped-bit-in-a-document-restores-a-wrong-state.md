# One flipped bit in `manifest.json` or `continuous.json` restored a wrong state

- **Found by:** an independent test that flipped single bits. With `segment_count` 3 read as 2, a restore lacked keys. With a flip in the name `prefix`, `import --delete` removed every key outside the prefix. `verify` passed both.
- **Cause:** no unencrypted document had a checksum, and unknown fields are ignored.
- **Fix:** every document ends with `document_checksum`, which is checked before its format version. A flip in that field's own name leaves the other fields intact.
  A manifest without the field is compared with the digest in its copy's name. A `continuous.json` without it must have the cluster and prefix of its base, and no segment beyond its count.
- **Test:** `TestFlippedBitInAnyDocumentIsNoticed`, `TestManifestWithoutAChecksumIsComparedWithItsCopy`, `TestContinuousHeaderWithoutAChecksumIsComparedWithItsRoundsAndItsBase`.
- **Cost:** 62 bytes a document, and one request to open a backup of an earlier release. A document can no longer be edited by hand.
- **Rejected:** a new format version, because 0.4.0 could then not read a backup after a rollback. Refusing unknown fields, because that misses a flip in a value.
- **Not covered:** the checkpoints that earlier releases wrote, and their manifests without a copy.
