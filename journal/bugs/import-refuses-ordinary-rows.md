# One ordinary detail made an import impossible

- **Found by:** testers, on real processes: a caption that was cut inside an emoji, a nested object with a repeated name, `lost+found`, and `_spark_metadata`. No flag helped.
- **Cause:** rows were validated with the strict defaults of the JSON decoder, although they are only copied. Neither directory was known as metadata.
- **Fix:** only the key must be strict. The compaction of a row does the strict validation, so only a row that fails it is searched for a repeated key field. Spark's log is read as a manifest.
- **Test:** `TestLoneSurrogatesAndRepeatedNamesAreKeptOutsideTheKey`, `TestOutputOfSparkStreamingIsCheckedAgainstItsLog`. The log's layout is from Spark's source; Spark was not run.
- **Cost:** none measured. 50,000 rows took 36 to 56 ms, and 37 to 55 ms before, in alternating runs on a loaded machine.
