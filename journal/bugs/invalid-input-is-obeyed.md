# Four invalid inputs were obeyed

**Found by** an independent test of the libraries' behaviour, on real processes. Each fix refuses the input before any write, and costs nothing.

| Input | Effect | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `put KEY -test.jpg` | Emptied the value | pflag drops every argument that starts with `-test.`, so `put` read standard input | Every command refuses it, unless it follows `--` or is a flag's value | `TestArgumentThatLooksLikeAGoTestFlagIsNotDropped` |
| A chunked `PUT` over HTTP/1.0 | Emptied the value | `net/http` drops the header, and reports an empty body | HTTP/1.0 needs `Content-Length` | `TestHTTP10PutNeedsContentLength` |
| `"_delete": true` in a batch | Deleted the key | The decoder's case-insensitive match also ignores `_` and `-` | Only case is ignored | `TestHTTPRefusesWhatItWouldIgnore` |
| A value of 9 MiB in a `Run` | `PutRun` panicked | The encoder got a size above its limit | `Add` keeps the error, and `PutRun` returns it | `TestPutRunRefusesAnInvalidRecord` |

An HTTP/1.1 `PUT` without a length still stores an empty value: the standard defines its body as empty, and `curl -X PUT` sends it.
