package storage

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/encoding/page"
)

// SetAside writes the readable records of span to a JSON Lines file, which `telwick import` reads
// and nothing deletes automatically. It logs each interval that it cannot read.
func (e *Engine) SetAside(span Span, name string) (path string, err error) {
	fs := e.options.FS
	directory := fs.PathJoin(e.options.Directory, "set-aside")
	if err := fs.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	path = fs.PathJoin(directory, name+".jsonl")
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeChunkSize})
	err = e.writeReadableRecords(span, file)
	return path, errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(fs, directory), durable.SyncDirectory(fs, e.options.Directory))
}

func (e *Engine) writeReadableRecords(span Span, w io.Writer) error {
	view, err := e.OpenView(span)
	if err != nil {
		return err
	}
	// Close only repeats a read error.
	defer view.Close()
	var lines []byte
	writeLines := func() error {
		_, err := w.Write(lines)
		lines = lines[:0]
		return err
	}
	for remaining := span.Interval; !remaining.IsEmpty(); {
		c := view.openCursor(remaining)
		err := c.walk(e.ctx, walker{class: admission.ClassRepair, afterSlice: writeLines, visit: c.visitRecords(func(row *page.Row) error {
			lines = jsonl.AppendRecord(lines, row.Key, row.Value, row.Version)
			return nil
		})})
		unreadable, ok := errors.AsType[*unreadableError](err)
		if !ok {
			return err
		}
		e.options.Logger.Warn("set-aside copy lacks an unreadable interval", "error", err)
		remaining.Start = unreadable.interval.End
	}
	return writeLines()
}
