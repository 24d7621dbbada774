package storage

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/position"
)

// The store has symbol blocks, and recent writes that are raw or have the table of a file or a shared one.
func TestContainsEqualsASearchOfTheDecodedValues(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	e.commitWithTable(trainOtherTable(), 100)
	batch := e.engine.NewBatch()
	for index := uint64(100); index < 200; index += 2 {
		e.version++
		e.expected.put(batch, position.OfKey(photo.AppendKey(nil, index)), photo.AppendValue(nil, index, e.version)[:index*3], e.version)
		e.expected.delete(batch, position.OfKey(photo.AppendKey(nil, index+1)))
	}
	require.NoError(t, batch.Commit())
	records := e.expected.selectRecords(position.All(), PageOptions{})
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.SampledFrom(records).Draw(t, "record").Value
		start := rapid.IntRange(0, len(value)-1).Draw(t, "start")
		text := bytes.Clone(value[start:min(start+rapid.IntRange(1, 80).Draw(t, "size"), len(value))])
		if rapid.Bool().Draw(t, "isAltered") {
			text[rapid.IntRange(0, len(text)-1).Draw(t, "index")]++
		}
		options := PageOptions{Contains: text, KeysOnly: rapid.Bool().Draw(t, "keysOnly"), MaxRecords: rapid.SampledFrom([]int{0, 7}).Draw(t, "maxRecords")}
		actual, err := scanPages(t, e.engine, position.All(), options)
		require.NoError(t, err)
		requireEqualRecords(t, e.expected.selectRecords(position.All(), options), actual)
	})
}

func TestPageWithoutAMatchIsBoundedByItsWork(t *testing.T) {
	const recordCount, valueSize = 300, 64 << 10
	engine, err := Open(Options{Directory: "store", FS: vfs.NewMem()})
	require.NoError(t, err)
	defer engine.Close()
	expected := loadRecords(t, engine, recordCount, valueSize, 1)
	records, next, err := readPage(engine, position.All(), PageOptions{Contains: []byte("absent text")})
	require.NoError(t, err)
	require.Empty(t, records)
	examined := expected.selectRecords(position.Interval{Start: position.Start(), End: next}, PageOptions{})
	require.NotEmpty(t, examined)
	require.LessOrEqual(t, len(examined)*valueSize, filterWorkFactor*maxPageWorkBytes)
}
