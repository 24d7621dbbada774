package storage

import (
	"bytes"
	"errors"
	"fmt"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// Get returns a copy of the value of a record, and its version. The version is 0 if it is absent.
func (e *Engine) Get(keyspace Keyspace, hash uint64, key []byte) (value []byte, version uint64, err error) {
	if version, err = e.findRecord(keyspace, hash, key, &value); version == 0 {
		value = nil
	}
	return value, version, err
}

// findRecord returns the version of a record. If value is not nil, it receives a copy of the value.
func (e *Engine) findRecord(keyspace Keyspace, hash uint64, key []byte, value *[]byte) (uint64, error) {
	if err := e.checkUsable(); err != nil {
		return 0, err
	}
	e.tableMutex.RLock()
	s := e.locateSegment(keyspace, hash, key)
	s.file.acquire()
	iterator, err := e.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	e.tableMutex.RUnlock()
	defer s.file.release()
	if err != nil {
		return 0, err
	}
	version, isFound, err := findInDeltas(iterator, s, hash, key, value)
	if err = errors.Join(err, iterator.Close()); err == nil && !isFound && s.file != nil {
		version, err = e.findInFile(s.file, hash, key, value)
	}
	if err != nil {
		return 0, fmt.Errorf("get %v: %w", position.New(hash, key), storeerr.Classify(err))
	}
	return version, nil
}

func findInDeltas(iterator *pebble.Iterator, s *segment, hash uint64, key []byte, value *[]byte) (version uint64, isFound bool, err error) {
	for _, d := range s.listDeltas() {
		// The whole key is its prefix, so this is an exact match that uses the Bloom filters.
		if iterator.SeekPrefixGE(appendRowKey(make([]byte, 0, rowPrefixSize+position.EncodedHeaderSize+len(key)), d.generation, hash, key)) {
			var row page.Row
			if err = decodeIteratorRow(iterator, &row); value != nil {
				*value = bytes.Clone(row.Value)
			}
			return row.Version, true, err
		}
		if err := iterator.Error(); err != nil {
			return 0, false, err
		}
	}
	return 0, false, nil
}

// findInFile reads only the key section of a block unless it needs the value.
func (e *Engine) findInFile(file *blockFile, hash uint64, key []byte, value *[]byte) (uint64, error) {
	if cached := e.records.get(file.Number, hash, key); cached != nil {
		if value != nil {
			*value = bytes.Clone(cached.Value)
		}
		return cached.Version, nil
	}
	contents, err := file.open()
	if err != nil {
		return 0, err
	}
	block := contents.index.findBlock(position.New(hash, key))
	size := int(contents.index.entries[block].KeySectionSize)
	if value != nil {
		size = contents.index.sumSize(block, block+1)
	}
	reader := e.acquireBlockReader()
	defer e.releaseBlockReader(reader)
	data, err := reader.read(contents, block, size)
	if err != nil {
		return 0, err
	}
	rows, err := reader.decodeKeys(contents, block, data)
	if err != nil {
		return 0, err
	}
	target := page.Row{Hash: hash, Record: page.Record{Key: key}}
	i, isFound := sort.Find(len(rows), func(i int) int { return target.Compare(&rows[i]) })
	if !isFound {
		return 0, nil
	}
	if value != nil {
		if err := reader.decoder.DecodeValues(data); err != nil {
			return 0, err
		}
		*value = bytes.Clone(rows[i].Value)
		e.records.add(file.Number, &rows[i])
	}
	return rows[i].Version, nil
}
