package storage

import (
	"slices"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
)

// encodingTrial finds the smallest encoding of rows.
type encodingTrial struct {
	reader   *recordReader
	keyspace Keyspace
	rows     []block.Row
	encoder  block.Encoder
	output   []byte

	enteredIDs []symbols.ID
	// best is nil for column blocks. bestScore is bestSize less the advantage with which best was entered.
	best                                  *symbols.Table
	bestSize, bestScore, uncompressedSize int
	isCompressible                        bool
}

func newEncodingTrial(reader *recordReader, keyspace Keyspace, rows []block.Row) *encodingTrial {
	return &encodingTrial{reader: reader, keyspace: keyspace, rows: rows, encoder: block.Encoder{Codec: blockCodec, TargetSize: int(reader.sizes.Block)}}
}

func (t *encodingTrial) runSlice(work func()) error {
	return t.reader.runner.runSlice(t.reader.deltas.Context(), t.keyspace, admission.ClassCompaction, func() error {
		work()
		return nil
	})
}

// enterColumns precedes the other entries.
func (t *encodingTrial) enterColumns() error {
	return t.runSlice(func() {
		t.bestSize, t.uncompressedSize = t.measureSize(nil)
		t.bestScore, t.isCompressible = t.bestSize, t.bestSize < t.uncompressedSize*7/8
	})
}

// enterTable ignores nil, and a table whose ID has been entered. Unless gainDivisor is 0, another encoding must be
// smaller by 1/gainDivisor.
func (t *encodingTrial) enterTable(table *symbols.Table, gainDivisor int) error {
	if table == nil || slices.Contains(t.enteredIDs, table.ID()) {
		return nil
	}
	t.enteredIDs = append(t.enteredIDs, table.ID())
	return t.runSlice(func() {
		size, _ := t.measureSize(table)
		score := size
		if gainDivisor > 0 {
			score -= size / gainDivisor
		}
		if score < t.bestScore {
			t.best, t.bestSize, t.bestScore = table, size, score
		}
	})
}

// trainTable enters and returns a table that has learned from rows.
func (t *encodingTrial) trainTable(rows []block.Row) (trained *symbols.Table, err error) {
	var samples [][]byte
	for _, row := range rows {
		samples = append(samples, row.Key, row.Value)
	}
	if err := t.runSlice(func() { trained = symbols.Train(samples, t.reader.runner.yieldIfDue) }); err != nil {
		return nil, err
	}
	return trained, t.enterTable(trained, 0)
}

// computeRatio returns the size of the best encoding over that of none.
func (t *encodingTrial) computeRatio() float64 {
	return float64(t.bestSize) / float64(t.uncompressedSize)
}

func (t *encodingTrial) measureSize(table *symbols.Table) (size, uncompressedSize int) {
	const hashSize = 8
	t.encoder.Table = table
	for i, row := range t.rows {
		t.encoder.Add(row.Hash, row.Key, row.Value, row.Version)
		if i+1 == len(t.rows) || !t.encoder.CanAdd(t.rows[i+1].Key, t.rows[i+1].Value) {
			var header block.Header
			t.output, header = t.encoder.Finish(t.output[:0])
			size, uncompressedSize = size+header.Size(), uncompressedSize+header.RawSize()+hashSize*header.RecordCount
		}
		t.reader.runner.yieldIfDue()
	}
	return size, uncompressedSize
}
