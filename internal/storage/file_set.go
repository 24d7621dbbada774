package storage

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
)

const (
	fileSuffix = ".blocks"
	// Maintenance flushes, so that it can remove retired files, at this age or size.
	maxRetiredAge      = 30 * time.Second
	maxRetiredSegments = 4
)

// fileSet tracks the block files in the directory, and removes those without references.
type fileSet struct {
	fs        vfs.FS
	directory string

	mutex      sync.Mutex
	byNumber   map[uint64]*blockFile
	lastNumber uint64
	// retired segments have left the table in a commit that may not be durable. They keep their
	// references until it is, because a crash would bring them back.
	retired      []*segment
	retiredBytes int64
	retiredTime  time.Time
}

// acquireStored returns a reference to a file that the stored table names.
func (s *fileSet) acquireStored(summary fileSummary) *blockFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acquireLocked(summary)
}

// acquireNew returns a reference to a file that the caller will create.
func (s *fileSet) acquireNew() *blockFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acquireLocked(fileSummary{Number: s.lastNumber + 1})
}

func (s *fileSet) acquireLocked(summary fileSummary) *blockFile {
	file := s.byNumber[summary.Number]
	if file == nil {
		file = &blockFile{fileSummary: summary, fs: s.fs, path: s.fs.PathJoin(s.directory, fmt.Sprintf("%08d%s", summary.Number, fileSuffix))}
		s.byNumber[summary.Number], s.lastNumber = file, max(s.lastNumber, summary.Number)
	}
	file.acquire()
	return file
}

// openBlockDirectory creates the directory, and lists the files that a crash left unreferenced.
func (e *Engine) openBlockDirectory() error {
	s := &e.files
	if err := errors.Join(s.fs.MkdirAll(s.directory, 0o755), durable.SyncDirectory(s.fs, e.options.Directory)); err != nil {
		return err
	}
	names, err := s.fs.List(s.directory)
	for _, name := range names {
		digits, isBlockFile := strings.CutSuffix(name, fileSuffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isBlockFile && err == nil {
			s.acquireStored(fileSummary{Number: number}).release()
		}
	}
	return err
}

func (s *fileSet) retire(segments []*segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.retired) == 0 {
		s.retiredTime = time.Now()
	}
	for _, retired := range segments {
		if retired.file != nil {
			s.retiredBytes += int64(retired.file.IndexOffset)
		}
		// Pebble frees a dropped delta only after a flush too.
		if retired.isFrozen {
			s.retiredBytes += retired.sumSealedBytes()
		}
		if retired.file != nil || retired.isFrozen {
			s.retired = append(s.retired, retired)
		}
	}
}

func (s *fileSet) needsFlush(maxRetiredBytes int64, maxAge time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.retired) > 0 && (s.retiredBytes > maxRetiredBytes || time.Since(s.retiredTime) >= maxAge)
}

// flushAndReleaseFiles makes every earlier commit durable, and releases the segments they retired.
func (e *Engine) flushAndReleaseFiles() error {
	e.files.mutex.Lock()
	retired := e.files.retired
	e.files.retired, e.files.retiredBytes = nil, 0
	e.files.mutex.Unlock()
	if err := e.Flush(); err != nil {
		return err
	}
	releaseFiles(retired)
	return nil
}

// removeUnreferenced removes files without references. The next Open finds any that it fails on.
func (s *fileSet) removeUnreferenced() (err error) {
	var unreferenced []*blockFile
	s.mutex.Lock()
	for number, file := range s.byNumber {
		if file.referenceCount.Load() == 0 {
			unreferenced = append(unreferenced, file)
			delete(s.byNumber, number)
		}
	}
	s.mutex.Unlock()
	for _, file := range unreferenced {
		err = errors.Join(err, file.close())
		if removeErr := s.fs.Remove(file.path); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

func (s *fileSet) closeAll() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.byNumber {
		err = errors.Join(err, file.close())
	}
	return err
}

func (s *fileSet) getLastNumber() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.lastNumber
}
