# `hold add --file` and `audit` exited 0 without one of the file's holds

- **Found by:** testers, on real processes. A row that ended with a bare CR in a file with LF took the next row into its note. A key under `Related Keys` beside `Object Key` was read as a remark.
  `7.9E+017`, `{u42}/photo/*` and `NULL` were enforced literally.
- **Cause:** only the first line end decided whether CR ends a line. A doubtful column was refused only if the exact one was absent. Nothing compared a hold with the records.
- **Fix:** every CSV reader refuses an unquoted CR inside a line, since an import had the same misreading. A doubtful column must be empty. `hold add` refuses a pattern, a rounded number or a placeholder unless it matches a record.
- **Test:** `TestCarriageReturnAmongOtherLineEndsHidesNoRow`, `TestDoubtfulColumnWithAValueIsRefusedBesideAnExactOne`, `TestHoldThatReadsAsAPatternOrAPlaceholderMustMatchARecord`.
- **Cost:** a filled column such as `Issue key` must be renamed. A number that has only lost its leading zeros looks like any absent key, which an audit reports.
- **Rejected:** reading each bare CR as a line end, which would split the values that MySQL writes. Refusing those spellings in the reader, which would refuse real keys.
