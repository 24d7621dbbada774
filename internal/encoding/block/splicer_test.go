package block

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

func trainTable(word string) *symbols.Table {
	return symbols.Train([][]byte{bytes.Repeat([]byte(word), 100)}, func() {})
}

func encodeSymbolBlock(table *symbols.Table, rows []Row) []byte {
	encoder := Encoder{Table: table, Codec: CodecMinLZ}
	for _, row := range rows {
		encoder.Add(row.Hash, row.Key, row.Value, row.Version)
	}
	data, _ := encoder.Finish(nil)
	return data
}

func formatRow(row *Row) string {
	return fmt.Sprintf("%x %s=%s@%d", row.Hash, row.Key, row.Value, row.Version)
}

func TestSplicerMatchesModelBetweenAnyEncodings(t *testing.T) {
	tables := []*symbols.Table{nil, trainTable("old"), trainTable("new")}
	positions := rapid.Custom(func(t *rapid.T) position.Position {
		key := []byte(rapid.StringMatching("(old){0,2}[abc]").Draw(t, "key"))
		return position.New(rapid.SampledFrom([]uint64{5, position.HashKey(key)}).Draw(t, "hash"), key)
	})
	var source, decoder Decoder
	splicer := Splicer{Encoder: Encoder{Codec: CodecMinLZ, TargetSize: 500}}
	rapid.Check(t, func(t *rapid.T) {
		a, b := positions.Draw(t, "a"), positions.Draw(t, "b")
		interval := position.Interval{Start: position.Min(a, b), End: position.Max(a, b).Successor()}
		live := map[position.Position]Row{}
		drawRows := func(word string, minVersion uint64, repeatCounts []int, bounds position.Interval) (rows []Row) {
			for _, at := range slices.SortedFunc(slices.Values(rapid.SliceOfNDistinct(positions, 1, 12, rapid.ID).Draw(t, word)), position.Position.Compare) {
				if bounds.Contains(at) {
					value := bytes.Repeat([]byte(word), rapid.SampledFrom(repeatCounts).Draw(t, "repeatCount"))
					live[at] = Row{Hash: at.Hash(), Record: Record{Key: []byte(at.Key()), Value: value, Version: rapid.Uint64Min(minVersion).Draw(t, "version")}}
					rows = append(rows, live[at])
				}
			}
			return rows
		}
		source.Table, splicer.Table = tables[rapid.IntRange(0, 1).Draw(t, "source")], tables[rapid.IntRange(0, 2).Draw(t, "target")]
		var usage symbols.Usage
		splicer.AddedUsage, splicer.CopiedUsage = &usage, &usage
		splicer.OmitsValues, splicer.StoresRawKeys = rapid.Bool().Draw(t, "omitsValues"), rapid.Bool().Draw(t, "storesRawKeys")
		hashes := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, math.MaxUint64}))
		splicer.MinHash, splicer.MaxHash = hashes.Draw(t, "minHash"), hashes.Draw(t, "maxHash")
		repeatCounts := []int{0, 1, 50}
		if source.Table == nil {
			repeatCounts = append(repeatCounts, MaxSymbolValueSize/2)
		}
		data := encodeSymbolBlock(source.Table, drawRows("old", 1, repeatCounts, position.All()))
		if header, _ := ParseHeader(data); splicer.OmitsValues {
			data = slices.Clip(data[:header.KeySectionSize()])
		}
		require.NoError(t, source.Open(data))
		require.NoError(t, splicer.Start(nil, &source, data, interval))
		for _, row := range drawRows("new", 0, []int{0, 1, 50, MaxSymbolValueSize}, interval) {
			require.NoError(t, splicer.Replace(&row))
		}
		spliced, err := splicer.Finish()
		require.NoError(t, err)

		var expected, actual []string
		for _, at := range slices.SortedFunc(maps.Keys(live), position.Position.Compare) {
			if row := live[at]; row.Version != 0 && interval.Contains(at) {
				if splicer.OmitsValues {
					row.Value = nil
				}
				expected = append(expected, formatRow(&row))
			}
		}
		decoder.Table = nil
		if splicer.Table != nil {
			decoder.Table, _, err = DecodeTable(AppendTable(nil, splicer.Table, usage.ToSet()))
			require.NoError(t, err)
		}
		require.NoError(t, decoder.VisitRecords(spliced, func(row *Row) error {
			actual = append(actual, formatRow(row))
			return nil
		}))
		require.Equal(t, expected, actual)
	})
}

func TestSplicerFailsIfItsEncoderLosesRecords(t *testing.T) {
	rows := buildSortedRows(5)
	data := encodeOneBlock(CodecMinLZ, rows...)
	var source Decoder
	var splicer Splicer
	require.NoError(t, source.Open(data))
	require.NoError(t, splicer.Start(nil, &source, data, position.All()))
	require.NoError(t, splicer.Remove(&rows[2]))
	splicer.Reset()
	_, err := splicer.Finish()
	require.ErrorContains(t, err, "2 records, expected 4")
}

func TestCheckRunRefusesSymbolBlocks(t *testing.T) {
	table := trainTable("key-")
	data := encodeSymbolBlock(table, buildSortedRows(3))
	for _, run := range [][]byte{data, append(AppendTable(nil, table, table.Codes()), data...)} {
		require.Error(t, (&Decoder{Table: table}).CheckRun(run, position.All(), 3))
	}
}
