# Some field names of an Arrow scan gave other data

**Found by** an independent test with DuckDB. The field `Key` returned the record's key. `Object ID ` and `preview:json` were null.

**Cause.** Column names were compared exactly, and SQL ignores their case. Quoted names were trimmed too. Nothing showed that a suffix was taken for a type.

**Fix.** Column names are compared without case, and a quoted name, as from a mapping in Python, stays as it is. A record that lacks a field, and has one named as the argument was typed, ends the scan with exit code 2.
A notice names each field that is null in every row. That is no error, because a segment may well lack a rare field.

The Python package of 0.4.0 quotes every name, so a second independent test then got nulls for `" b"`. A record that has only the trimmed form of a quoted name ends the scan too.

**Tests.** `test_field_name_selects_that_field_or_is_refused`, `test_exact_field_name_is_refused_if_a_record_has_only_its_trimmed_form`.

**Cost.** One more comparison for each member of a value and each typed field. Three fields of 1.5 million records took 0.71–0.89 s of CPU before, and 0.79–0.88 s after, in four alternating runs.
