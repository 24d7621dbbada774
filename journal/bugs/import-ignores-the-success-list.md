# An import ignored the files that `_SUCCESS` lists

**Found by** an independent test of text inputs. One of three Spark parts was absent, and `_SUCCESS` listed all three. The import exited 0 without 40 of 120 rows.

**Cause.** Only the marker's presence was checked. Hadoop's committers for object stores write a JSON summary into it.

**Fix.** Each listed file must be present. The paths are those of the writer, so any suffix may match. Unlisted files stay valid, since the list can be a sample.

**Test.** The case "listed but absent" of `TestADirectoryIsCheckedAgainstWhatItsWriterLeft`.

**Cost.** A few `stat` calls for each listed file.
