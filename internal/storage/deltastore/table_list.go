package deltastore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

// tableListName is a file from which salvage learns the current tables if the manifest is lost. The
// directory also holds obsolete tables and those of an interrupted flush, which nothing else tells apart.
// It has the XXH3 of the rest (8 bytes), the number of tables (8), and their numbers, oldest first (8 each).
const tableListName = "TABLES"

// tableList writes that file.
type tableList struct {
	// lock guards the other fields.
	lock chanlock.Lock
	// file is nil until the first update.
	file    vfs.File
	content []byte
}

// updateTableList precedes every report that a commit is durable, so the log and the block files always
// continue the listed tables. After a failure, salvage reports the entries or files that it then lacks.
func (s *Store) updateTableList() {
	list := &s.directory.tables
	list.lock.Lock()
	defer list.lock.Unlock()
	levels, err := s.db.SSTables()
	content := encodeTableList(levels)
	// After a failure, Pebble reports tables that never reached the manifest.
	if err != nil || s.Err() != nil || bytes.Equal(content, list.content) {
		return
	}
	if list.file == nil {
		list.file, err = s.directory.createFile(tableListName)
	}
	if err == nil {
		err = durable.WriteAt(list.file, content, 0)
	}
	if err == nil {
		list.content = content
	}
	s.LogFailure("writing the list of tables failed", err)
}

func (l *tableList) close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}

// encodeTableList reorders levels. Pebble lists level 0 from its oldest table.
func encodeTableList(levels [][]pebble.SSTableInfo) []byte {
	slices.Reverse(levels)
	tables := slices.Concat(levels...)
	content := binary.LittleEndian.AppendUint64(make([]byte, 8), uint64(len(tables)))
	for i := range tables {
		content = binary.LittleEndian.AppendUint64(content, uint64(tables[i].BackingSSTNum))
	}
	binary.LittleEndian.PutUint64(content, xxh3.Hash(content[8:]))
	return content
}

// readTableList returns the names of the tables in directory, oldest first.
func readTableList(fs vfs.FS, directory string) (names []string, err error) {
	path := fs.PathJoin(directory, tableListName)
	content, err := durable.ReadFile(fs, path)
	if err != nil {
		return nil, err
	}
	var size int
	if len(content) >= 16 {
		// The file may end with the rest of a longer list.
		size = 16 + 8*int(min(binary.LittleEndian.Uint64(content[8:]), uint64(len(content)-16)/8))
	}
	if size == 0 || binary.LittleEndian.Uint64(content) != xxh3.Hash(content[8:size]) {
		return nil, fmt.Errorf("%w: %s is damaged or truncated", storeerr.ErrCorrupt, path)
	}
	for number := range slices.Chunk(content[16:size], 8) {
		names = append(names, fmt.Sprintf("%06d%s", binary.LittleEndian.Uint64(number), tableSuffix))
	}
	return names, nil
}
