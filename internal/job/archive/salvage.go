package archive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/position"
)

// OpenPartial is Open, except that it falls back on the data files alone if the manifest or the
// checkpoints are damaged or lost. The export then counts as unfinished, and each file claims only
// the interval from its first to its last record. JSON Lines files lose their checksum that way.
func OpenPartial(ctx context.Context, location string, timeout time.Duration) (*Export, error) {
	export, err := Open(ctx, location, timeout)
	if errors.Is(err, errBrokenChain) || (!errors.Is(err, ErrCorrupt) && (err != nil || len(export.Files) > 0)) {
		return export, err
	}
	store, err := openStore(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	listing, err := store.List(ctx)
	if err != nil {
		return nil, err
	}
	export = &Export{Store: store}
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		if !dataFileName.MatchString(name) {
			continue
		}
		export.Format = Format(path.Ext(name)[1:])
		file, err := export.describeFile(ctx, name)
		if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if err == nil && file.RecordCount > 0 {
			export.Files = append(export.Files, file)
		}
	}
	export.Files = selectLatest(export.Files)
	return export, nil
}

// describeFile derives the manifest entry of a data file from its content.
func (e *Export) describeFile(ctx context.Context, name string) (File, error) {
	content, err := e.Store.Open(ctx, name)
	if err != nil {
		return File{}, err
	}
	defer content.Close()
	file, checksum := File{Name: name, Interval: position.All()}, xxh3.New()
	cursor := e.newFileCursor(position.All())
	err = cursor.decoder.reset(io.TeeReader(content, checksum))
	for err == nil && ctx.Err() == nil {
		row, nextErr := cursor.decoder.next()
		if err = nextErr; err == nil {
			if cursor.recordCount == 0 {
				file.Interval.Start = row.Position()
			}
			err = cmp.Or(cursor.checkRow(row, &file), cursor.decoder.loadValue())
		}
	}
	switch {
	case err == nil:
		return File{}, context.Cause(ctx)
	case isIOError(err):
		return File{}, err
	case !errors.Is(err, io.EOF):
		return File{}, newCorruptionError(name, "%v", err)
	}
	file.Interval.End = cursor.previous.Position().Successor()
	file.RecordCount, file.Checksum = cursor.recordCount, formatChecksum(checksum)
	file.Size, err = content.Seek(0, io.SeekCurrent)
	return file, err
}
