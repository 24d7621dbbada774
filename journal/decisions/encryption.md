# Encryption of exports

## Problem

An export had to be unreadable without an `age` identity, and a scheduled job should hold no secret that reads old backups.
Data files are easy: the writer needs only a public key. The metadata is not. A bound inside a large tag holds most of a key,
and bounds are in checkpoints, manifests and watermarks. Writers read those back: a resume, the segments of one export, the
catch-up, an increment and `--follow`.

## Options for the metadata

| Option | Why not |
| --- | --- |
| Leave positions in plaintext, without their key bytes | A bound between two hashes is the hash of the next key or tag. XXH3 is no one-way function, and a tag like `u42` is guessed at once |
| Round bounds to coarse cells | Files end where pages end, so a resume could not tell what a file covers. A large tag lies in one cell |
| Derive a key from the cluster ID | The ID is in logs, status pages and command lines |
| Give every writer the identity | The scheduled job could read every old backup |
| **Encrypt documents to a second key** | Chosen |

The second key, the job key, opens documents and no data file. What it reveals is a few bounds, to a host whose cluster credentials
already read every live key. Without `--identity` the writer keeps one in the cache directory, so that the same command still resumes.
A key for each export, deleted at its end, would reveal less, but an increment needs the watermarks of yesterday's manifest.

A merge takes no recipient of its input for a job key. Otherwise a replaced key could still read the new manifest.

The price: counting deleted keys reads the keys of the base, so an increment without the identity has no count. Its check for an empty
state asks the cluster instead.

## One layer

`encryption` wraps a `blob.Store`, so temporary and staged files and uploads are ciphertext, and the commit log, its fencing and the
segments did not change. The check for other recipients is in that layer too: every writer opens a document of its destination before it writes.
Three things show through:

- A listing has encrypted sizes. Computing the plaintext size needs the length of the age header, which depends on the recipients, so a file records `encrypted_size`.
- A fragment is cut from the open file. Keeping its plaintext would take up to 8 MiB for each open file. The writer keeps its own file key and the last 64 KiB instead, and decrypts the rest.
- Identities reach the readers in the context, because every function that opens a link of a chain already passes one on.

`backup list` and `prune` read an outline with allow-listed fields, so a field that is added later is secret by default. The first outline
gave every prefix as `?`, and `prune` would have let the export of one prefix supersede that of another. It now compares no redacted prefixes.

age cannot tell a damaged header from a wrong key. The envelope has a checksum and names its recipients, so a wrong identity exits 2 at the manifest,
and any later mismatch is damage.

A reader of a continuous backup merges rounds into temporary files that it reads at many offsets. Those use AES-CTR with a key in memory,
for plain backups too, which leaves one path. Its cost was not measured separately.

## Cost

The first `verify` of 309 MB took 4.9 s of CPU against 1.2 s, on a loaded machine. The cipher was not the cause. age allocates 64 KiB for each chunk, and jobs set
`GOGC=20` with a small heap. On 222 MB:

| `verify` | CPU, s |
| --- | --- |
| Plain | 0.3 to 0.6 |
| Encrypted | 3.1 to 3.7 |
| With `GOGC=100` | 1.0 |
| With an unused allocation of 64 MiB | 1.15 |
| With one of 32 MiB, which was kept | 1.2 to 1.3, and about 50 MiB more resident memory than plain |

A higher `GOGC` would also multiply the heap of a large job. `age.DecryptReaderAt` allocates once for each call: in a microbenchmark, reads of 1 MiB took 0.5 s for 640 MB
against 0.9 s. But that needs such a buffer for each open file, and a chain has up to 100 for each worker.

A reader checks a whole file before it delivers a record, so it decrypts twice. A checksum of the ciphertext would save one pass, but put the encryption into the readers.

## Checks

The leak test searches names and contents raw, in base64 at every alignment, in Zstandard frames and in blocks, also for the hash of the tag. It requires findings in the same files of a plain export.
With `interval` added to the public fields on purpose, it failed with a key and a hash in base64.

## Not built

- Proof of who wrote an export. age authenticates no sender.
- SSH keys, passphrases and plugins, and so hardware keys.
- Replacing a key in place. `backup merge` writes a new export.
