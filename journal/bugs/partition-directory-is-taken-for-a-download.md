# An import refused the partition `event=photo.download`

- **Found by:** a tester. `--allow-partial` then skipped its rows. By the same cause, a partition whose value ends in `.crc` was skipped silently.
  A Spark streaming table in a directory such as `env=prod` was refused as incomplete.
- **Cause:** the suffixes of unfinished and metadata files also applied to partition directories. The reader of Spark's log took every `name=value` directory in a file's URI for a partition.
- **Fix:** a `name=value` directory is always data, unless it is hidden. A path from the log is no deeper than the files of its table.
- **Test:** `TestPartitionValueIsNotReadAsAFileExtension`, `TestSparkStreamingTableMayBeNamedLikeAPartition`.
- **Cost:** Safari's directory for an unfinished download is not recognized if the file's name contains `=`.
