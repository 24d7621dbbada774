package quarantine

import (
	"bufio"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/replication/offline"
)

const (
	// deletionsSuffix names a file with the lines of a keys-only scan. It does not end in .jsonl, so that no import of *.jsonl reads it.
	deletionsSuffix = "-lost-deletions.keys"
	// unprovenSuffix names an empty file that stores verdict.isUnproven.
	unprovenSuffix  = "-lost-writes.unproven"
	temporarySuffix = offline.LostWritesSuffix + ".tmp"
	flushSize       = 1 << 20
)

func listRemainderPaths(stem string) []string {
	return []string{stem + temporarySuffix, stem + deletionsSuffix, stem + unprovenSuffix, stem + offline.LostWritesSuffix}
}

// remainderWriter is the lostWriteSink that writes a remainder. The remainder exists once the file of its records has its final name.
type remainderWriter struct {
	fs                                 vfs.FS
	stem                               string
	records, deletions, unprovenMarker lineFile
	isCommitted                        bool
	appendRecord                       func(dst, key, value []byte, version uint64) []byte
}

// lineFile is created at its first flush.
type lineFile struct {
	path  string
	file  vfs.File
	lines []byte
}

func newRemainderWriter(fs vfs.FS, stem string, level feature.Level) *remainderWriter {
	appendRecord := jsonl.AppendRecord
	if level >= feature.Level3 {
		appendRecord = jsonl.AppendQuarantinedRecord
	}
	return &remainderWriter{fs: fs, stem: stem, appendRecord: appendRecord, records: lineFile{path: stem + temporarySuffix}, deletions: lineFile{path: stem + deletionsSuffix},
		unprovenMarker: lineFile{path: stem + unprovenSuffix}}
}

func (w *remainderWriter) addRecord(record page.Record) error {
	w.records.lines = w.appendRecord(w.records.lines, record.Key, record.Value, record.Version)
	return w.flushIfFull(&w.records)
}

func (w *remainderWriter) addDeletion(key []byte, version uint64) error {
	w.deletions.lines = jsonl.AppendKey(w.deletions.lines, key, version)
	return w.flushIfFull(&w.deletions)
}

func (w *remainderWriter) flushIfFull(f *lineFile) error {
	if len(f.lines) < flushSize {
		return nil
	}
	if err := checkFreeSpace(w.fs, w.fs.PathDir(w.stem), uint64(len(f.lines))); err != nil {
		return err
	}
	return f.flush(w.fs)
}

func (f *lineFile) flush(fs vfs.FS) (err error) {
	if f.file == nil {
		if f.file, err = fs.Create(f.path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	_, err = f.file.Write(f.lines)
	f.lines = f.lines[:0]
	return errors.Join(err, f.file.Sync())
}

func (w *remainderWriter) commit(isUnproven bool) error {
	if isUnproven {
		if err := w.unprovenMarker.flush(w.fs); err != nil {
			return err
		}
	}
	directory := w.fs.PathDir(w.stem)
	if err := errors.Join(w.deletions.flush(w.fs), w.records.flush(w.fs), durable.SyncDirectory(w.fs, directory)); err != nil {
		return err
	}
	// After an error of the rename, the remainder may exist.
	w.isCommitted = true
	return w.fs.Rename(w.records.path, w.stem+offline.LostWritesSuffix)
}

// close removes the files of a remainder that is not committed.
func (w *remainderWriter) close() {
	for _, f := range []lineFile{w.records, w.deletions, w.unprovenMarker} {
		if f.file == nil {
			continue
		}
		_ = f.file.Close() // commit has synced the file.
		if !w.isCommitted {
			_ = w.fs.Remove(f.path) // The next attempt replaces the file.
		}
	}
}

// readRemainder makes the remainder at stem durable, and counts its lost writes.
func readRemainder(fs vfs.FS, stem string) (*verdict, error) {
	recordCount, recordErr := countLines(fs, stem+offline.LostWritesSuffix)
	deletionCount, deletionErr := countLines(fs, stem+deletionsSuffix)
	if errors.Is(deletionErr, os.ErrNotExist) {
		deletionErr = nil
	}
	_, markerErr := fs.Stat(stem + unprovenSuffix)
	return &verdict{recordCount: recordCount, deletionCount: deletionCount, isUnproven: !errors.Is(markerErr, os.ErrNotExist), isRemainder: true},
		errors.Join(recordErr, deletionErr, durable.SyncDirectory(fs, fs.PathDir(stem)))
}

func countLines(fs vfs.FS, path string) (lineCount uint64, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Buffer(nil, jsonl.MaxLineSize); lines.Scan(); {
		lineCount++
	}
	return lineCount, lines.Err()
}
