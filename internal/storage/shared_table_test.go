package storage

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

type fixedTableSource struct{ table *symbols.Table }

func (s fixedTableSource) GetTable() *symbols.Table                    { return s.table }
func (s fixedTableSource) WaitForTable(context.Context) *symbols.Table { return s.table }

func trainOtherTable() *symbols.Table {
	var samples [][]byte
	for index := range uint64(1000) {
		samples = append(samples, photo.AppendKey(nil, 1000+index), photo.AppendValue(nil, 1000+index, 1))
	}
	return symbols.Train(samples, func() {})
}

// commitWithTable commits photos that table has encoded.
func (e *encodingTest) commitWithTable(table *symbols.Table, count uint64) {
	batch := e.engine.NewBatch()
	for index := range count {
		e.version++
		key, value := photo.AppendKey(nil, index), photo.AppendValue(nil, 5000+index, e.version)
		codes, isSmaller := table.GetMatcher().AppendEncoded(nil, value)
		require.True(e, isSmaller)
		batch.PutEncoded(KeyspaceData, position.HashKey(key), key, EncodedValue{Codes: codes, Size: len(value), Table: table}, e.version)
		e.expected[position.OfKey(key)] = page.Record{Key: key, Value: value, Version: e.version}
	}
	require.NoError(e, e.commitEncoded(batch))
}

func TestValuesOfAnotherTableAreReadableAndRewritesAdoptTheSharedTable(t *testing.T) {
	e, shared := startEncodingTest(t, vfs.NewMem()), trainOtherTable()
	// The commit gives only the first of these the table of their files.
	e.commitWithTable(shared, 300)
	e.restartStore()
	require.Equal(t, 300, e.countEncodedRows())
	e.requireAllReads()

	e.engine.SetSharedTableSource(fixedTableSource{shared})
	moveToFiles(t, e.engine)
	for _, table := range listTables(t, e.engine) {
		require.Equal(t, shared.ID(), table.ID())
	}
	e.commitWithTable(shared, 50)
	e.restartStore()
	e.requireAllReads()
}

func TestSharedTableKeepsItsIDAndOnlyTheSymbolsOfLiveRecords(t *testing.T) {
	e := startEncodingTest(t, vfs.NewMem())
	selector := e.engine.NewSharedTableSelector()
	selectTable := func(published *symbols.Table, needsRenewal bool) []byte {
		view, err := e.engine.OpenView(allData)
		require.NoError(t, err)
		sample := &TableSample{}
		require.NoError(t, errors.Join(sample.AddRecords(view, TableSampleSize), view.Close()))
		encoded, err := selector.SelectTable(sample, published, needsRenewal)
		require.NoError(t, err)
		return encoded
	}
	encoded := selectTable(nil, false)
	require.Contains(t, string(encoded), frequentValue)
	published, err := symbols.ParseTable(encoded)
	require.NoError(t, err)
	require.Equal(t, listTables(t, e.engine)[0].ID(), published.ID())
	require.Nil(t, selectTable(published, false))
	// A renewal also tries a new table, which has more samples than that of these small files.
	encoded = selectTable(published, true)
	require.Contains(t, string(encoded), frequentValue)
	published, err = symbols.ParseTable(encoded)
	require.NoError(t, err)

	deleteFrequentValues(t, e.engine, e.expected)
	encoded = selectTable(published, true)
	require.NotContains(t, string(encoded), frequentValue)
	renewed, err := symbols.ParseTable(encoded)
	require.NoError(t, err)
	require.Equal(t, published.ID(), renewed.ID())

	require.NoError(t, e.engine.Replace(Replacement{Clear: allData}))
	require.Nil(t, selectTable(published, true))
	newWriteHistory().insertRecords(t, e.engine, 800)
	require.Nil(t, selectTable(published, true), "the values are incompressible")
}

func TestReplacedMetadataLeavesTheDiskWhenItsWindowExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startEncodingTest(t, vfs.NewMem())
		const symbol = "symbol of a dead value"
		for _, value := range []string{symbol, ""} {
			batch := e.engine.NewBatch()
			batch.SetMetadata(testPartitionID, "table", []byte(value))
			require.NoError(t, errors.Join(batch.Commit(), e.engine.Flush()))
		}
		require.True(t, e.hasStoredBytes(testDatabaseDirectory, symbol))
		time.Sleep(testPurgeAfter*2/3 + 5*maintenanceInterval)
		synctest.Wait()
		require.False(t, e.hasStoredBytes(testDatabaseDirectory, symbol))
	})
}
