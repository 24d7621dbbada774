# The text output of databases

**Problem.** PostgreSQL's `COPY … TO` text has unquoted cells with `\\`, `\n`, `\t` and `\N`. The reader sought escapes only in quoted cells, so 4 of 4 such
tables imported with exit 0 and with wrong keys or values, and no flag read them. Holds files share the reader, so an audit looked for the wrong keys.

| Option | Result |
| --- | --- |
| Decode escapes whenever they are all valid | `C:\new` in a plain TSV file silently becomes a line break |
| Refuse every unquoted backslash | Refuses ordinary comma-separated files with Windows paths |
| Decode in the converter that feeds `encoding/csv` | A decoded `\n` adds a line, so later errors name the wrong one |
| **`--quoting escaped` decodes parsed cells. Without a flag, a backslash is refused if tabs or pipes separate, and `\N` with any separator** | Chosen |

A backslash that starts no escape, a doubled quote or a quoted header shows that the file is not of that format, and ends the check.
The first draft checked only the key and value columns. MySQL writes a backslash before a real tab, which shifts the later cells, so a backslash at the end of any cell counts too.

A null reads as an empty cell, which is what the same databases write for it in CSV. A comma-separated file in the text format that has no null is still read as RFC 4180.
