# A reused writer of block files lost its settings

**Found by** a review, and confirmed by the test.

**Cause.** `Writer.reset` kept neither the write category nor the allowance of a rewrite. From its second file, a bulk write waited in the pacer of background work, and a rewrite could not use the last free space.

**Fix.** It keeps both.

**Test.** `TestWriterKeepsItsSettingsForTheNextFile`. **Cost.** None is expected, and the effect on a bulk load's latency was not measured.
