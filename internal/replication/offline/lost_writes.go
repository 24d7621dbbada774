package offline

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// LostWritesSuffix ends the name of the JSON Lines file that remains of quarantined data after its erasure.
	LostWritesSuffix = "-lost-writes.jsonl"
	// StateStem starts the names of the files that remain in a quarantined state directory.
	StateStem = "quarantined"

	maxBatchSize = 1 << 20
)

// VisitRecordFile passes the records of a quarantined JSON Lines file to visit, and each malformed line to onProblem.
func VisitRecordFile(fs vfs.FS, path string, visit func(page.Record) error, onProblem func(error)) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := jsonl.NewReader(file); ; {
		record, err := reader.Read()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT):
			onProblem(err)
		case err != nil:
			return err
		default:
			if err := visit(record); err != nil {
				return err
			}
		}
	}
}

// OpenLostWrites returns the records of the file at path, which has LostWritesSuffix.
func OpenLostWrites(path string, options storage.SalvageOptions) (*Copy, error) {
	engine, err := storage.Open(storage.Options{FS: options.FS, Directory: options.WorkDirectory, MemorySize: options.MemorySize})
	if err != nil {
		return nil, err
	}
	batch := engine.NewBatch()
	err = VisitRecordFile(options.FS, path, func(record page.Record) error {
		batch.Put(storage.KeyspaceData, position.HashKey(record.Key), bytes.Clone(record.Key), bytes.Clone(record.Value), max(record.Version, 1))
		if batch.Size() < maxBatchSize {
			return nil
		}
		return batch.Commit()
	}, options.OnProblem)
	if err := errors.Join(err, batch.Commit()); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return &Copy{Engine: engine, Owned: *position.NewSet(position.All())}, nil
}
