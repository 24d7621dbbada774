package page

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Fd() uintptr { return ^uintptr(0) }

// storedBlocks is a file of blocks, with the headers that its index has for them.
type storedBlocks struct {
	data    []byte
	headers []block.Header
	table   *symbols.Table
}

func encodeBlocks(encoder *block.Encoder, rows []Row) storedBlocks {
	blocks := storedBlocks{data: make([]byte, 0, 1<<10*len(rows)), table: encoder.Table}
	for i, row := range rows {
		encoder.Add(row.Hash, row.Key, row.Value, row.Version)
		if i+1 == len(rows) || !encoder.CanAdd(rows[i+1].Key, rows[i+1].Value) {
			var header block.Header
			blocks.data, header = encoder.Finish(blocks.data)
			blocks.headers = append(blocks.headers, header)
		}
	}
	return blocks
}

func trainTable(rows []Row) *symbols.Table {
	var samples [][]byte
	for _, row := range rows {
		samples = append(samples, row.Key, row.Value)
	}
	return symbols.Train(samples, func() {})
}

func encodeBody(t require.TestingT, blocks storedBlocks, newerRows []Row) []byte {
	body := NewBody(0)
	defer body.Release()
	for _, row := range newerRows {
		body.AppendRow(row.Hash, row.Key, row.Value, row.Version)
	}
	body.SetFile(memoryFile{bytes.NewReader(blocks.data)}, nil)
	var offset int64
	for _, header := range blocks.headers {
		body.AppendStoredBlock(offset, BlockSummary{Size: header.Size(), RawSize: header.RawSize()}, uint32(header.Checksum))
		offset += int64(header.Size())
	}
	if blocks.table == nil {
		body.Seal()
	} else {
		body.SealWithTable(blocks.table, blocks.table.Codes())
	}
	encoded, err := body.Encode()
	require.NoError(t, err)
	return encoded
}

func sortRows(rows []Row) []Row {
	slices.SortFunc(rows, func(a, b Row) int { return a.Compare(&b) })
	return rows
}

func buildPhotoRows(count int) []Row {
	rows := make([]Row, count)
	for i := range rows {
		index := uint64(i) * 7919 % 1_000_000
		key := photo.AppendKey(nil, index)
		rows[i] = Row{Hash: position.HashKey(key), Record: Record{Key: key, Value: photo.AppendValue(nil, index, 1), Version: index + 1}}
	}
	return sortRows(rows)
}

func formatRecords(records []Record) (lines []string) {
	for _, record := range records {
		lines = append(lines, fmt.Sprintf("%s=%s@%d", record.Key, record.Value, record.Version))
	}
	return lines
}

func TestDecodeMergesAndTrims(t *testing.T) {
	positions := rapid.Custom(func(t *rapid.T) position.Position {
		return position.New(rapid.Uint64Range(0, 5).Draw(t, "hash"), []byte(rapid.StringMatching("[abc]{1,2}").Draw(t, "key")))
	})
	var decoder Decoder
	tables := []*symbols.Table{nil, symbols.Train([][]byte{bytes.Repeat([]byte("old"), 100)}, func() {})}
	rapid.Check(t, func(t *rapid.T) {
		a, b := positions.Draw(t, "a"), positions.Draw(t, "b")
		interval := position.Interval{Start: position.Min(a, b), End: position.Max(a, b).Successor()}
		live := map[position.Position]Row{}
		drawRows := func(name string, versions *rapid.Generator[uint64], bounds position.Interval) (rows []Row) {
			for _, at := range rapid.SliceOfNDistinct(positions, 0, 40, rapid.ID).Draw(t, name) {
				if bounds.Contains(at) {
					live[at] = Row{Hash: at.Hash(), Record: Record{Key: []byte(at.Key()), Value: bytes.Repeat([]byte(name), 20), Version: versions.Draw(t, "version")}}
					rows = append(rows, live[at])
				}
			}
			return sortRows(rows)
		}
		encoder := &block.Encoder{Codec: block.Codec(rapid.IntRange(0, 2).Draw(t, "codec")), TargetSize: 300, Table: tables[rapid.IntRange(0, 1).Draw(t, "table")]}
		blocks := encodeBlocks(encoder, drawRows("old", rapid.Uint64Min(1), position.All()))
		body := encodeBody(t, blocks, drawRows("new", rapid.Uint64Range(0, 1), interval))

		var expected []Record
		for _, row := range sortRows(slices.Collect(maps.Values(live))) {
			if row.Version != 0 && interval.ContainsKey(row.Hash, row.Key) {
				expected = append(expected, row.Record)
			}
		}
		decoder.SkipsCleanValues = rapid.Bool().Draw(t, "skipsCleanValues")
		actual, err := decoder.Decode(body, interval)
		require.NoError(t, err)
		for _, clean := range decoder.CleanBlocks() {
			rows, err := (&block.Decoder{Table: clean.Table}).Decode(clean.Data)
			require.NoError(t, err)
			require.Len(t, rows, clean.RecordCount)
			for i, row := range rows {
				if record := &actual[clean.FirstIndex+i]; decoder.SkipsCleanValues {
					require.Nil(t, record.Value)
					record.Value = row.Value
				}
				require.Equal(t, actual[clean.FirstIndex+i], row.Record)
			}
		}
		require.Equal(t, formatRecords(expected), formatRecords(actual))
	})
}

func TestDecodeDetectsEveryChangedByteAndTruncation(t *testing.T) {
	rows := buildPhotoRows(6)
	requireDetectedCorruption(t, rows, nil)
	requireDetectedCorruption(t, rows, trainTable(rows))
}

func requireDetectedCorruption(t *testing.T, rows []Row, table *symbols.Table) {
	body := encodeBody(t, encodeBlocks(&block.Encoder{TargetSize: 3000, Table: table}, rows[1:]), rows[:1])
	var decoder Decoder
	records, err := decoder.Decode(body, position.All())
	require.NoError(t, err)
	require.Len(t, records, len(rows))
	require.Greater(t, len(decoder.CleanBlocks()), 1)
	for offset := offsetChecksum; offset < len(body); offset++ {
		_, err := decoder.Decode(body[:offset], position.All())
		require.ErrorIs(t, err, ErrChecksum, "truncated at %d", offset)
		body[offset] ^= 0x10
		_, err = decoder.Decode(body, position.All())
		require.ErrorIs(t, err, ErrChecksum, "changed at %d", offset)
		_, err = (&Decoder{SkipsCleanValues: true}).Decode(body, position.All())
		require.ErrorIs(t, err, ErrChecksum, "changed at %d, without decompression", offset)
		body[offset] ^= 0x10
	}
	body[offsetVersion] ^= versionWithTable ^ versionWithoutTable
	_, err = decoder.Decode(body, position.All())
	require.ErrorIs(t, err, ErrChecksum)
	body[offsetVersion] = versionWithTable + 1
	_, err = decoder.Decode(body, position.All())
	require.ErrorContains(t, err, "version 3 is not supported")
}

func TestDecodeDetectsMisplacedBlock(t *testing.T) {
	rows := buildPhotoRows(2)
	indexed := encodeBlocks(&block.Encoder{}, rows)
	rows[0].Hash--
	stored := encodeBlocks(&block.Encoder{}, rows)
	stored.headers[0].Checksum = indexed.headers[0].Checksum
	_, err := new(Decoder).Decode(encodeBody(t, stored, nil), position.All())
	require.ErrorIs(t, err, ErrChecksum)
}

func TestDecodeReusesMemory(t *testing.T) {
	rows := buildPhotoRows(1000)
	body := encodeBody(t, encodeBlocks(&block.Encoder{}, rows), rows[:10])
	var decoder Decoder
	// With the race detector, sync.Pool drops a quarter of the decompressor's tables at random, so the mean needs many runs.
	allocationCount := testing.AllocsPerRun(200, func() {
		_, err := decoder.Decode(body, position.All())
		require.NoError(t, err)
	})
	require.Less(t, allocationCount, float64(len(rows))/10)
}

// FuzzDecode repairs the checksums of a block, so that mutations reach the column decoders.
func FuzzDecode(f *testing.F) {
	for codec := range block.CodecNone + 1 {
		f.Add(encodeBody(f, encodeBlocks(&block.Encoder{Codec: codec}, buildPhotoRows(3)), nil))
	}
	f.Add(encodeBody(f, encodeBlocks(&block.Encoder{Table: trainTable(buildPhotoRows(5))}, buildPhotoRows(3)), nil))
	f.Add(encodeBody(f, storedBlocks{}, buildPhotoRows(2)))
	var decoder Decoder
	f.Fuzz(func(t *testing.T, body []byte) {
		if records, err := decoder.Decode(body, position.All()); err == nil {
			require.LessOrEqual(t, len(records), len(body)/5)
		}
	})
}

func BenchmarkBlocks(b *testing.B) {
	rows := buildPhotoRows(3000)
	for codec, name := range []string{"zstd", "minlz", "none", "symbols"} {
		for _, size := range []int{16 << 10, 32 << 10, 64 << 10} {
			encoder := &block.Encoder{Codec: block.Codec(codec), TargetSize: size}
			if name == "symbols" {
				encoder.Table = trainTable(buildPhotoRows(30_000)[:1000])
			}
			body := encodeBody(b, encodeBlocks(encoder, rows), nil)
			runBenchmark := func(operation string, run func()) {
				b.Run(fmt.Sprintf("%s/%s/%dKiB", operation, name, size>>10), func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						run()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/record")
					b.ReportMetric(float64(len(body))/float64(len(rows)), "bytes/record")
				})
			}
			runBenchmark("encode", func() { encodeBlocks(encoder, rows) })
			var decoder Decoder
			runBenchmark("decode", func() {
				_, err := decoder.Decode(body, position.All())
				require.NoError(b, err)
			})
		}
	}
}
