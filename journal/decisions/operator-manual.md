# The operator's manual and the release archive

## Following the pages on real processes

| Finding | Change |
| --- | --- |
| `node decommission` of a down node reported success while its log still held values | The command says to delete the data directory. It always does, since it cannot tell whether the purge has finished |
| A `copy` without `--delete` left erased keys in its destination | The erasure guide has a step for it |
| A key with a zero byte would make `xargs -0` delete another key | The erasure guide skips such keys, and a test runs its commands |
| `cluster set max-feature-level 0` was refused until the last node was stopped, because the controller had moved to that node | The upgrade page describes that case |
| After `partition recover` onto one node, writes fail as `overloaded` | The recovery and troubleshooting pages say to add a node |
| `certs issue` does not keep the `--host` names of the certificate that it replaces | The page says to repeat the flags |

## The archive

It held only the pages, examples and deployment files, so links to the client, the journal and `CONTRIBUTING.md` were broken, and the Go example had no module.
A list of further paths would break again with the next link or import, and the client needs packages under `internal/`. The archive now holds every tracked file,
which is 7.7 MB before compression. With the executable, it is 18 MB for amd64.
