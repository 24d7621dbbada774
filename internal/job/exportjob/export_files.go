package exportjob

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	// TargetFileSize bounds what the restore of one key reads.
	TargetFileSize = 64 << 20
	// A page stays unstaged for at most unsavedAgeInSaves save intervals and is committed by the next
	// save, so a killed export loses at most 5 s of work.
	unsavedAgeInSaves = 3
	// A file below minFileSize stays open at a save, unless it has maxFragmentCount fragments.
	minFileSize      = 8 << 20
	maxFragmentCount = 64
)

// openFile is a data file that takes consecutive pages.
type openFile struct {
	*archive.FileWriter
	// unsavedTime is that of the first page since the last fragment, or zero.
	unsavedTime   time.Time
	fragmentCount int
	// fragmentUploads precede the end of the file.
	fragmentUploads sync.WaitGroup
}

// fileStager turns the pages of a scan into staged files of a session. It is safe for concurrent use.
type fileStager struct {
	// ctx is never cancelled, so that an interrupted export still saves what it has read.
	ctx     context.Context
	session *archive.Session
	// deletions is nil unless the files are those of an increment.
	deletions *baseReaders
	startTime time.Time
	encoders  []archive.Encoder // By Page.Worker.
	// uploadSlots has an element for each upload in progress.
	uploadSlots chan struct{}
	uploads     sync.WaitGroup

	mutex sync.Mutex
	// idle holds the open files to which no page is being appended, by the end of their interval.
	idle map[position.Position]*openFile
	// staged holds the files that no checkpoint names yet.
	staged    []archive.StagedFile
	uploadErr error
}

func newFileStager(ctx context.Context, session *archive.Session, deletions *baseReaders, workerCount int) *fileStager {
	return &fileStager{
		ctx: context.WithoutCancel(ctx), session: session, deletions: deletions, startTime: time.Now(),
		encoders: make([]archive.Encoder, workerCount), uploadSlots: make(chan struct{}, workerCount), idle: map[position.Position]*openFile{},
	}
}

// appendPage continues the file that ends where page starts, or starts a new one.
func (s *fileStager) appendPage(ctx context.Context, page *kvclient.Page) error {
	s.mutex.Lock()
	file := s.idle[page.Interval.Start]
	delete(s.idle, page.Interval.Start)
	s.mutex.Unlock()
	if file == nil {
		writer, err := s.session.CreateFile(page.Interval.Start)
		if err != nil {
			return err
		}
		file = &openFile{FileWriter: writer}
	}
	if err := s.writePage(ctx, file, page); err != nil {
		file.abort()
		return err
	}
	file.unsavedTime = cmp.Or(file.unsavedTime, time.Now())
	if page.IsContinued && s.isDue(file) {
		s.uploadSlots <- struct{}{}
		if isOpen := s.startSave(file); !isOpen {
			return nil
		}
	}
	s.mutex.Lock()
	// An unavailable partition can postpone a continuation, so the number of open files needs a bound.
	isKeptOpen := page.IsContinued && len(s.idle) < 4*len(s.encoders)+kvclient.MaxAutomaticReaders
	if isKeptOpen {
		s.idle[page.Interval.End] = file
	}
	s.mutex.Unlock()
	if !isKeptOpen {
		s.uploadSlots <- struct{}{}
		s.startFinish(file)
	}
	return nil
}

// writePage reads the base beside the write, since each takes about as long as the next page.
func (s *fileStager) writePage(ctx context.Context, file *openFile, page *kvclient.Page) error {
	if s.deletions == nil {
		return file.AppendPage(&s.encoders[page.Worker], page)
	}
	var writing errgroup.Group
	writing.Go(func() error { return file.AppendPage(&s.encoders[page.Worker], page) })
	deletedKeyCount, countErr := s.deletions.countDeleted(ctx, page)
	err := cmp.Or(writing.Wait(), countErr)
	file.AddDeletedKeys(deletedKeyCount)
	return err
}

func (f *openFile) abort() {
	f.fragmentUploads.Wait()
	f.Abort()
}

func (s *fileStager) isDue(file *openFile) bool {
	isOld := !file.unsavedTime.IsZero() && time.Since(file.unsavedTime) >= unsavedAgeInSaves*job.GetSaveInterval(s.startTime)
	return isOld || file.Size() >= TargetFileSize
}

// startSave stages the unsaved pages of file, as a fragment or by finishing it. It releases the caller's upload slot.
func (s *fileStager) startSave(file *openFile) (isOpen bool) {
	if file.Size() >= minFileSize || file.fragmentCount == maxFragmentCount {
		s.startFinish(file)
		return false
	}
	fragment := file.CutFragment()
	file.unsavedTime, file.fragmentCount = time.Time{}, file.fragmentCount+1
	file.fragmentUploads.Add(1)
	s.uploads.Go(func() {
		defer file.fragmentUploads.Done()
		s.recordUpload(s.session.StageFragment(s.ctx, fragment))
	})
	return true
}

// startFinish releases the caller's upload slot.
func (s *fileStager) startFinish(file *openFile) {
	s.uploads.Go(func() {
		file.fragmentUploads.Wait()
		s.recordUpload(file.Finish(s.ctx))
	})
}

func (s *fileStager) recordUpload(file archive.StagedFile, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.staged = append(s.staged, file)
	}
	s.uploadErr = cmp.Or(s.uploadErr, err)
	<-s.uploadSlots
}

// takeStaged starts the saves that are due, and returns the files to commit and the first error of an upload.
// It never waits for an upload, because the commits also keep the export's lease.
func (s *fileStager) takeStaged() ([]archive.StagedFile, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for end, file := range s.idle {
		if !s.isDue(file) {
			continue
		}
		select {
		case s.uploadSlots <- struct{}{}:
			if isOpen := s.startSave(file); !isOpen {
				delete(s.idle, end)
			}
		default:
		}
	}
	staged := s.staged
	s.staged = nil
	return staged, s.uploadErr
}

// finishFiles stages every open file, and waits for all uploads. No page may be in progress.
func (s *fileStager) finishFiles() {
	for _, file := range s.takeIdle() {
		s.uploadSlots <- struct{}{}
		s.startFinish(file)
	}
	s.uploads.Wait()
}

// abortFiles is finishFiles for a session that can commit nothing more.
func (s *fileStager) abortFiles() {
	for _, file := range s.takeIdle() {
		file.abort()
	}
	s.uploads.Wait()
}

func (s *fileStager) takeIdle() map[position.Position]*openFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	idle := s.idle
	s.idle = nil
	return idle
}
