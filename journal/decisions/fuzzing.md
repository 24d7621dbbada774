# Fuzzing the decoders that changed since 195fd36

## Method

A script listed the functions that differ between `195fd36` and `37bae91`, and that have a decoder's name or call an unmarshalling or integer-decoding function.
Each was matched to a fuzz target by reading, not by coverage. 15 targets were missing and were added. Older targets ran too, whether or not their decoder had changed.

```sh
go test ./internal/PACKAGE -run '^$' -fuzz '^TARGET$' -fuzztime 15s -fuzzminimizetime 1x -parallel 2
```

The runs shared four cores of a very busy machine, so the counts are low.

## Results

None of the 47 targets failed in 3,201,411 executions.

| Input | Package | Target | Executions |
| --- | --- | --- | ---: |
| Records of the system partition | `control/controller` | `FuzzDecodeDirectory` | 76,291 |
| Node reports | `control/controller` | `FuzzHandleReport` | 77,636 |
| Identity and member files | `control/identity` | `FuzzDecodeFile` | 175,432 |
| Values of settings | `control/setting` | `FuzzValidate` (added) | 96,896 |
| Runs of a bulk load | `encoding/block` | `FuzzCheckRun` | 239,382 |
| Blocks and their symbol tables | `encoding/block` | `FuzzDecode` | 130,595 |
| Pages | `encoding/page` | `FuzzDecode` | 160,958 |
| Symbol tables and encoded values | `encoding/symbols` | `FuzzParseTableAndDecode` | 144,650 |
| Checkpoints of an import or a copy | `job` | `FuzzResumeCheckpoint` (added) | 9,053 |
| Change files | `job/archive` | `FuzzApplyChangeFile` | 11,089 |
| Manifests, native files and JSON Lines files | `job/archive` | `FuzzDecode` | 25,660 |
| Rounds of a continuous backup | `job/archive` | `FuzzReadRound` | 2,582 |
| The documents that `backup list` and `prune` read | `job/archive` | `FuzzSummarize` (added) | 16,328 |
| Envelopes, outlines and age files | `job/encryption` | `FuzzDecryptFile` | 69,160 |
| Identity files and recipients | `job/encryption` | `FuzzParseKeys` (added) | 11,805 |
| Hadoop checksums | `job/textfile` | `FuzzFindChecksumMismatch` (added) | 72,636 |
| Databricks commits, DynamoDB manifests and `.crc` headers | `job/textfile` | `FuzzListDataFiles` (added) | 24,062 |
| CSV, JSON Lines and holds files | `job/textfile` | `FuzzRead` | 7,799 |
| Rows of other stores, and compression | `job/textfile` | `FuzzReadRows` | 53,625 |
| Headers of change pages | `kvclient` | `FuzzCheckChangeClaim` | 96,338 |
| Scan checkpoints | `kvclient` | `FuzzCheckpoint` | 76,941 |
| Log entries | `protocol/pb` | `FuzzDecodeCommand` | 172,675 |
| Write requests | `protocol/pb` | `FuzzDecodeWriteRequest` | 159,077 |
| Watermark tokens | `protocol/watermark` | `FuzzParseToken` | 206,498 |
| Stored watermarks, also those in a copy's lock | `protocol/watermark` | `FuzzSetJSON` | 212,474 |
| Frames | `protocol/wire` | `FuzzFrameReader` | 38,698 |
| Handshakes of versions 1 and 2 | `protocol/wire` | `FuzzReadHandshake` (added) | 34,899 |
| Frames of the snapshot channel | `protocol/wire` | `FuzzReadSnapshotStream` (added) | 44,874 |
| Stored exclusions | `replication/lineage` | `FuzzDecodeExclusion` (added) | 99,813 |
| Headers of log files | `replication/raftlog` | `FuzzDecodeFileHeader` (added) | 71,532 |
| Log records | `replication/raftlog` | `FuzzReplay` | 59,639 |
| Replica metadata | `replication/statemachine` | `FuzzLoad` (added) | 30,773 |
| Lock changes | `replication/statemachine` | `FuzzLockChanges` | 18,178 |
| Fragments and envelopes of Raft messages | `replication/transport` | `FuzzAssembler` | 74,335 |
| Envelopes in a reused buffer | `replication/transport` | `FuzzEnvelopesOutliveTheirFrame` | 37,802 |
| Calls to a partition | `server` | `FuzzPartitionCall` | 201 |
| HTTP batches | `server/gateway` | `FuzzDecodeBatch` | 21,877 |
| gRPC batches | `server/gateway` | `FuzzDecodeGRPCBatch` | 20,374 |
| `since` and `token` of a change scan | `server/gateway` | `FuzzParseMark` (added) | 45,681 |
| Scan queries | `server/gateway` | `FuzzParseScanQuery` | 23,519 |
| gRPC message framing | `server/gateway/grpcinternal` | `FuzzReadRequest` (added) | 61,624 |
| Stored segments | `storage` | `FuzzDecodeSegment` | 47,389 |
| The record of an interrupted snapshot | `storage` | `FuzzDecodeStaged` (added) | 14,284 |
| Snapshot frames | `storage` | `FuzzSnapshotFrame` | 23,106 |
| Update frames of a resumed snapshot | `storage` | `FuzzSnapshotUpdates` (added) | 634 |
| Indexes of block files | `storage/blockfile` | `FuzzDecodeIndex` | 45,627 |
| Delta rows | `storage/deltastore` | `FuzzDecodeRow` | 56,910 |

The three lowest counts show little, so those targets ran for another 90 s, again without a failure: `FuzzPartitionCall` 2,485 executions,
`FuzzSnapshotUpdates` 12,485 and `FuzzReadRound` 21,366. Each of those runs added over 100 inputs with new coverage, so longer ones are worthwhile.

## Not fuzzed

- Thin wrappers of a library: an import's completion record, the decryption of its checkpoint, the format version of the delta store, and the flags `--at` and `--keep`.
- The benchmark's manifest of a saved store.
- The handlers of job and health reports, and a node's handling of the Raft and control messages that it has decoded. Their bytes are decoded by the protobuf library or the transport.
- The Python client's checkpoints and pages.
