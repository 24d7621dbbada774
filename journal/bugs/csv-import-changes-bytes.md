# A CSV import changed bytes, merged keys and dropped a row

- **Found by:** an independent test of the text formats. With exit 0, a quoted CRLF became LF, so two keys became one; a quoted CR in a file with CR line ends became LF; and the row `" "," "` was skipped.
- **Cause:** `encoding/csv` converts CRLF inside quotes, the conversion of CR line ends ignored quotes, and so did the test for a blank row. Holds and exclusions use the same reader.
- **Fix:** the reader puts each CR back from the recorded text of the row, converts line ends only outside quotes, and takes quoted white space for data.
- **Test:** `TestQuotedCellsKeepTheirBytes` (a property, for records and holds) and `TestLineEndsOutsideQuotesAreNoData`.
- **Cost:** a file that was converted to CRLF as a whole now imports its multi-line cells with CRLF, which cannot be told from deliberate ones.
  In a file with CR line ends, a line number does not count the CRs inside quotes.
