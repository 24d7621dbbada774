# Each stated limit under a memory cap

## Method

Three nodes with `--memory 256MiB` each ran in a cgroup of 256 MiB, and every command in another, with a timeout of 60 s. The
nodes and the clients shared 3 CPUs. Each limit got input at it, one past it and far past it. Every figure is one run.
`TestEachInterfaceAcceptsItsLimitsAndRefusesMore` repeats the sizes of keys, values, tokens and batches without the cgroups.

These held at once, with a refusal in under a second: keys and prefixes of up to 100 KB, values of up to 2 GB, tokens of up to
16 MiB, batches of up to 200,000 mutations or 64 MiB, JSON nested 4 million deep, a line of 300 MiB, a quote that never closes,
`/dev/zero` as a file, and the ranges of `--workers` and of the settings.

## What failed

| Input | Result | Change |
| --- | --- | --- |
| An HTTP batch of 31 MiB that is one member name | The node was killed. Its lease covers twice the body, but the decoder, the name and the error each held a copy | At most 4 MiB of JSON for each mutation, and errors quote only the start. 30 such bodies and full batches at once then peaked at 207 MiB |
| 18,000 connections to `--listen` that send nothing | 180 MiB more with TLS, and 100 MiB without | Their number follows `--memory`: 20 MiB more without TLS |
| `cluster init --partitions 10000` on 3 nodes | Accepted. The live heap of 100 MB then reached Go's limit, and an import wrote nothing in 60 s. With 1 GiB it worked | A node admits one initial replica for each 128 KiB |
| A CSV row of 8 million separators | The import was killed | At most 65,536 cells |
| A CSV header across the end of the first 64 KiB | Read with its last name cut off | Refused with the cause |
| `--memory 128MiB` under a flood of 1 MiB values | 164 MiB | The minimum is 256 MiB; see [process memory](process-memory.md) |

Reading the code found two more unbounded decodings on the framed protocol, which the Go client cannot produce: a request of
millions of empty keys, and a page request of 32 MiB. Both are now refused before they are decoded.

## Left as they are

- An audit keeps every hold in memory: a million took 290 MiB. Sorting them on disk would serve only lists that are larger still.
- A job's memory follows `--workers`. An export with 1,024 was killed at 256 MiB, and the same command with 8 then finished it.
- Splits can take a node past the replicas that `cluster init` admits. At the default `split-size`, that needs 256 GiB of
  records on a node with the least memory.

At the bound of `cluster init`, 2,048 partitions on three nodes of 256 MiB, a node idles at 87 MiB. An import of 1 KB records peaked at 226 MiB
and ran at 6,500 records/s, with all processes on three shared cores.
