# The public Go API

## Problem

`client.Record`, `Run` and `Network` were aliases of internal types, so `go doc` showed no fields or methods for them.
`GetReserving`, `LocateLeader`, `CleanBlocks` and `SkipCleanValues` served only the gateway, the benchmark and the jobs.
A page holds thousands of records, so separate public types must not cost a copy of each.

## Options

| Option | Result |
| --- | --- |
| Define `Record` in a public leaf package that the decoder imports | No conversion, but `client.Record` stays an alias, and users read two packages |
| Define the types in `client`, and let the internal client import it | `client.Client` needs the implementation, which is an import cycle |
| Copy each page's records | 56 bytes for each record, and a second slice to pool |
| Identical struct types, and convert the pointer to a slice's first element | Chosen. The compiler refuses the conversion once the fields differ, and a page costs one more allocation |

`client` only converts types, and `internal/kvclient` holds all logic. The checkpoint's JSON form exists once, in the latter.

`IsRetryable(ErrClosed)` is false, since that client never serves again. The error keeps its retryable protocol code,
because the caller of a gateway that is shutting down should try another node.
