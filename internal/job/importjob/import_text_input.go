package importjob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/textfile"
)

// recordSource calls visit with each record of an input, in order.
type recordSource func(ctx context.Context, visit func(page.Record) error) error

// textInput is one open file, or the files of a directory. It can be read repeatedly.
type textInput struct {
	file      *os.File
	directory string
	dataFiles []textfile.DataFile
	size      int64
	options   ImportOptions
	// notices may be nil.
	notices io.Writer

	// The rest is the state of the latest read.
	digest      inputDigest
	currentFile textfile.DataFile
	rows        textfile.RowReader
}

func newTextInput(options ImportOptions) *textInput {
	return &textInput{options: options, notices: options.Progress}
}

// reportDefect refuses a directory that differs from what its writer wrote, unless that is allowed.
func (t *textInput) reportDefect(defect error) error {
	if !t.options.AllowPartial {
		return job.NewInputError("%v; --allow-partial imports the intact files", defect)
	}
	job.PrintNotice(t.notices, "%v", defect)
	return nil
}

// inputDigest hashes and counts the bytes of files.
type inputDigest struct {
	hasher *xxh3.Hasher
	size   int64
}

func (d *inputDigest) Write(data []byte) (int, error) {
	d.size += int64(len(data))
	return d.hasher.Write(data)
}

func (t *textInput) readRecords(ctx context.Context, visit func(page.Record) error) error {
	t.digest = inputDigest{hasher: xxh3.New()}
	if t.file != nil {
		return t.readStream(ctx, io.TeeReader(io.NewSectionReader(t.file, 0, math.MaxInt64), &t.digest), visit)
	}
	for _, dataFile := range t.dataFiles {
		if err := t.readDataFile(ctx, dataFile, visit); err != nil {
			return fmt.Errorf("%s: %w", dataFile.Path, err)
		}
	}
	return nil
}

func (t *textInput) readDataFile(ctx context.Context, dataFile textfile.DataFile, visit func(page.Record) error) error {
	file, err := os.Open(filepath.Join(t.directory, dataFile.Path))
	if err != nil {
		return job.NewInputError("%v", err)
	}
	defer file.Close()
	t.currentFile = dataFile
	fmt.Fprintf(t.digest.hasher, "\x00%d\x00", t.digest.size) // The checksum covers where each file starts.
	var rowCount int64
	err = t.readStream(ctx, io.TeeReader(file, &t.digest), func(record page.Record) error {
		rowCount++
		return visit(record)
	})
	if expected := dataFile.ExpectedRowCount; err == nil && expected != nil && *expected != rowCount {
		return t.reportDefect(fmt.Errorf("the file has %d rows, but its manifest states %d", rowCount, *expected))
	}
	return err
}

func (t *textInput) readStream(ctx context.Context, source io.Reader, visit func(page.Record) error) (err error) {
	var reader textfile.RecordReader
	dialect := t.options.Dialect
	dialect.OnTitle = func(lineNumber int, text string) { job.PrintTitleNotice(t.notices, t.describeLine(lineNumber), text) }
	if len(t.options.KeySpec.Fields) == 0 {
		reader, err = textfile.NewRecordReader(source, dialect)
	} else {
		t.rows, err = textfile.NewRowReader(source, t.options.KeySpec, t.currentFile.PathColumns, dialect)
		reader = t.rows
	}
	for err == nil && ctx.Err() == nil {
		var record page.Record
		record, err = reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = checkQuarantinedRecord(reader, t.options.Mode)
		}
		if err == nil {
			err = visit(record)
		}
	}
	if err == nil {
		return interruption.GetError(ctx)
	}
	return err
}

func (t *textInput) describeLine(lineNumber int) string {
	if t.directory == "" {
		return fmt.Sprintf("line %d", lineNumber)
	}
	return fmt.Sprintf("line %d of %s", lineNumber, t.currentFile.Path)
}

// checkRecords reads every record, with a progress meter, and returns their number.
func (t *textInput) checkRecords(ctx context.Context, progressOutput io.Writer, checkKey func([]byte) error) (recordCount int64, err error) {
	meter := progress.Start(progressOutput, "check", 0)
	defer meter.Stop()
	var reportedSize int64
	err = t.readRecords(ctx, func(record page.Record) error {
		recordCount++
		if recordCount%job.ProgressStep == 0 {
			meter.Add(float64(t.digest.size-reportedSize)/float64(t.size), job.ProgressStep)
			reportedSize = t.digest.size
		}
		return checkKey(record.Key)
	})
	return recordCount, err
}
