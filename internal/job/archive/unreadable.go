package archive

import (
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/telwick/telwick/internal/job/blob"
)

// partialReadKey marks the context of OpenPartial, for which openStore returns a badSectorStore.
type partialReadKey struct{}

// badSectorStore reports EIO as ErrCorrupt, so that a partial import goes on without that file. To any other reader,
// EIO proves no damage, because a file server returns it for an outage too.
type badSectorStore struct{ blob.Store }

func (s badSectorStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	file, err := s.Store.Open(ctx, name)
	if err != nil {
		return nil, convertBadSector(name, err)
	}
	return badSectorFile{file, name}, nil
}

type badSectorFile struct {
	io.ReadSeekCloser
	name string
}

func (f badSectorFile) Read(buffer []byte) (int, error) {
	size, err := f.ReadSeekCloser.Read(buffer)
	return size, convertBadSector(f.name, err)
}

func convertBadSector(name string, err error) error {
	if errors.Is(err, syscall.EIO) {
		return newCorruptionError(name, "%v", err)
	}
	return err
}
