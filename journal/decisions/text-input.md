# Reading JSON Lines and CSV

## Problem

Keys and values are exact bytes, but people's files are not. A misread key in a holds file is a wrong
audit, and a misread value is a damaged record.

## Decisions

- **JSON parser.** `encoding/json` replaces invalid UTF-8 and unpaired surrogates with U+FFFD and
  reports no error. `jsontext`, the parser of `encoding/json/v2`, refuses both. It checks about
  160,000 photo records a second on one core.
- **Header search instead of dialect guessing.** The first line that has the required column names,
  under one of four separators, fixes the separator and ends the title rows. Nothing is inferred
  from data.
- **White space.** In a holds file, an unquoted cell is trimmed: if the key really has a space, the
  result is a visible false finding. In an import, trimming would silently store another key and not
  trimming would too, so an unquoted padded key is refused with its line. Values are never trimmed,
  unless the header itself has a space after every separator.
- **Check first.** A file is parsed twice, so that an error on the last line changes nothing. The
  first pass took 6 s of a 20 s import of a million records.
- **Repeated keys.** Lanes by key hash would keep the order, but need a checkpoint for each lane.
  Instead, batches are consecutive lines, and a batch waits only for the earlier ones with which it
  shares a key. The checkpoint is one number, and replaying from it in order gives the last line's
  value whichever later batches had been applied.

## Results on altered copies of sample files

Of 123 variants (separators, line ends, title rows, letter case, quoting and so on), none was misread.
Eight malformed ones were refused with their line, as was the padded import key above.

A second series of 166, through the commands against a cluster, again stored no wrong record. In a holds
file of one column, a line of three backticks around the list is read as a key, which gives a visible
false finding.

## Input that was accepted and misread

| Input | Was | Now | Not chosen |
| --- | --- | --- | --- |
| UTF-16 with an unpaired surrogate | The decoder wrote U+FFFD, so two keys became one | A validator in front of the decoder refuses it | Refusing U+FFFD after decoding, which is a valid character |
| A JSON line with `"delete": true` | Stored an empty value | Every unknown field is refused | A list of dangerous names, which `op` or `ttl` would escape. CSV has such a list, because spreadsheets ordinarily have other columns |
| Holds under `Key Prefix` | Skipped | Ordinary spellings are read, and similar ones refused. A row without a hold is refused, which catches any other name | Reading every column that contains "key": `Issue key` is a case number |
| A holds file with only a header | Exit 0 | Refused | |
| The output of the examples | Base64 text became the keys | The examples write `key_base64` | Detecting base64: `abcd` is both a key and base64 |

A third series of 124 variants of CSV, JSON Lines and holds misread none. Those that change a key's or
a value's bytes (decomposed accents, no-break spaces, padded values) are stored as they are.

## Exports of other stores

Rows from MongoDB, DynamoDB, Spark or a catalogue have no `key` and `value`, and come compressed and in directories.

- **A repeated key is refused** under `--key-field`. Last-line-wins would import a DynamoDB table by its partition key alone and drop most of its
  items, and would merge `1` with `"1"`. Several `--key-field` flags give a composite key; the same check catches `a/b` + `c` against `a` + `b/c`.
- **The check sorts 64-bit hashes,** and reads the input again to compare the keys whose hashes are equal. Beyond 16 million it narrows the range of
  hashes and takes more passes, each of at least 12 million. A map of keys has no bound. Writing with `if absent` cannot tell a repeated row from a resumed one, and fails only after writes.
- **Standard input is copied to a temporary file** under `--key-field`, so that there is one check and not two.
- **Only named metadata is skipped** in a directory. Hadoop's rule, every name with a leading underscore, would skip `_users.json`.
  Metadata is also evidence: `_temporary`, a `.crc` without its part and DynamoDB's item counts reveal an incomplete directory.
- **An export is recognized by any of its file names,** data files included. A missing manifest cannot be the test: an unfinished JSON Lines export
  is a directory of valid text files.
- **`year=2031/` directories become columns,** because Spark removes those from the rows.

Nine public `mongoexport` files (31,944 rows) imported with every row counted, and a museum's 3,532 CSV rows matched another parser's. Of 143 variants of CSV, JSON Lines and a JSON array, 44 gave the same records and 16 were
refused with the cause. The others change or add content, which is stored as it is: a totals row, or a line of backticks, becomes a record.

[Ambiguous files](ambiguous-input.md) replaced the rules for titles, short rows and directories.
