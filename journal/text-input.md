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
false finding. A holds file with only its header is an audit of no holds: it says so, and exits 0.
