package importjob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// ImportText writes the selected records of JSON Lines or CSV to cluster, with the result of
// writing them in the order of their lines.
//
// A source that passes isResumable or has key fields is checked completely before the first write. So is
// that of a segment, whose checksum must equal that of the other segments.
// Any other source is read once, so an error in it can follow writes.
func ImportText(ctx context.Context, cluster *kvclient.Client, source io.Reader, options ImportOptions) (ImportResult, error) {
	if err := options.startProcess(ctx, cluster); err != nil {
		return ImportResult{}, err
	}
	if isResumable(source) {
		file := source.(*os.File)
		if err := checkQuarantinedFile(file.Name(), options.Mode); err != nil {
			return ImportResult{}, err
		}
		if textfile.IsUnfinishedName(filepath.Base(file.Name())) {
			return ImportResult{}, job.NewInputError("the name is that of an unfinished transfer: complete it, or rename the file if it is whole")
		}
		if err := textfile.VerifyHadoopChecksums(ctx, file.Name()); err != nil {
			return ImportResult{}, err
		}
		return importFile(ctx, cluster, file, options)
	}
	// The pipe lets an interruption end a read that blocks.
	pipeReader, pipeWriter := io.Pipe()
	defer pipeReader.Close()
	defer context.AfterFunc(ctx, func() { pipeWriter.CloseWithError(interruption.GetError(ctx)) })()
	go func() {
		_, err := io.Copy(pipeWriter, source)
		pipeWriter.CloseWithError(err)
	}()
	if len(options.KeySpec.Fields) > 0 || options.Segment.GetProcessCount() > 1 {
		return importSpooled(ctx, cluster, pipeReader, options)
	}
	return importStream(ctx, cluster, pipeReader, options)
}

// identifyText adds the options that decide which records the text of inputID has.
func identifyText(inputID string, options ImportOptions) inputIdentity {
	dialect := options.Dialect
	description := fmt.Sprintf("%s %q %d %q %q %t",
		inputID, options.KeySpec.Separator, dialect.HeaderLine, dialect.Quoting, dialect.RepeatedHeaders, dialect.AllowShortRows)
	if dialect.KeepsDecoration {
		description += " with decoration"
	}
	return inputIdentity{id: inputID, jobID: inputID, describeRecords: func(*importState) string { return description }}
}

// importStream writes the records of source as it reads them. Only --job-id can relate two such processes.
func importStream(ctx context.Context, cluster *kvclient.Client, source io.Reader, options ImportOptions) (ImportResult, error) {
	inputID := "stream"
	if options.JobID == "" {
		inputID += " " + rand.Text()
	}
	if _, err := inspectJob(ctx, identifyText(inputID, options), storedCheckpoint{}, options); err != nil {
		return ImportResult{}, err
	}
	monitor := continuity.Start(ctx, cluster, continuity.Options{Interval: options.getInterval(), Advice: "Send the whole input again."})
	defer monitor.Stop()
	writers := newImportWriters(cluster, options, options.Mode == ImportIfAbsent)
	if !options.DryRun {
		if _, err := options.record.TakeOver(ctx, &pb.SegmentState{}, nil); err != nil {
			return ImportResult{}, err
		}
		if err := writers.stopPredecessors(ctx, options.getInterval(), options.record.GetUnfinishedState() != nil); err != nil {
			return ImportResult{}, err
		}
	}
	readRecords := func(ctx context.Context, visit func(page.Record) error) error {
		return newTextInput(options).readStream(ctx, source, visit)
	}
	err := (&textPass{options: options, writers: writers, acknowledgedCount: new(atomic.Int64)}).writeRecords(ctx, readRecords)
	if err == nil || errors.Is(err, writejob.ErrForgotten) {
		err = cmp.Or(monitor.Check(ctx), err)
	}
	if err == nil && !options.DryRun {
		err = options.record.Finish(ctx, monitor, nil)
	}
	writers.reconciler.Forecast.Report()
	return writers.getResult(), writers.stopOwnWrites(ctx, err)
}

// isResumable reports whether source is a regular file other than standard input.
func isResumable(source io.Reader) bool {
	file, ok := source.(*os.File)
	if !ok || file == os.Stdin {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// isTextDirectory reports whether directory has entries, and none of them is a file of an export.
func isTextDirectory(directory string) bool {
	if _, err := os.Stat(filepath.Join(directory, archive.ContinuousName)); err == nil {
		return false // Its listing grows with its rounds.
	}
	entries, err := os.ReadDir(directory)
	return err == nil && len(entries) > 0 && !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return archive.IsExportFileName(entry.Name()) })
}

// importTextDirectory imports the text files under directory as one input, in lexical order.
func importTextDirectory(ctx context.Context, cluster *kvclient.Client, directory string, options ImportOptions) (ImportResult, error) {
	input := newTextInput(options)
	dataFiles, err := textfile.ListDataFiles(ctx, directory, textfile.ListOptions{
		IsExportFile: archive.IsExportFileName,
		OnDefect:     input.reportDefect,
		OnBackup: func(path, originalPath string) {
			job.PrintNotice(options.Progress, "skipping %s as a backup of %s", path, originalPath)
		},
	})
	if err != nil {
		return ImportResult{}, err
	}
	input.directory, input.dataFiles = directory, dataFiles
	for _, dataFile := range dataFiles {
		if err := checkQuarantinedFile(dataFile.Path, options.Mode); err != nil {
			return ImportResult{}, err
		}
		input.size += dataFile.Size
	}
	return importInput(ctx, cluster, input, options)
}

// CreateSpoolFile returns a temporary file without a name, which disappears however the process ends.
func CreateSpoolFile() (*os.File, error) {
	file, err := os.CreateTemp("", "telwick-spool-*")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// importSpooled copies source to a temporary file, so that it is checked before the first write.
func importSpooled(ctx context.Context, cluster *kvclient.Client, source io.Reader, options ImportOptions) (ImportResult, error) {
	file, err := CreateSpoolFile()
	if err != nil {
		return ImportResult{}, err
	}
	defer file.Close()
	if _, err := io.Copy(file, source); err != nil {
		return ImportResult{}, err
	}
	return importFile(ctx, cluster, file, options)
}

func importFile(ctx context.Context, cluster *kvclient.Client, file *os.File, options ImportOptions) (ImportResult, error) {
	info, err := file.Stat()
	if err != nil {
		return ImportResult{}, err
	}
	input := newTextInput(options)
	input.file, input.size = file, info.Size()
	return importInput(ctx, cluster, input, options)
}

func importInput(ctx context.Context, cluster *kvclient.Client, input *textInput, options ImportOptions) (result ImportResult, err error) {
	var totalCount int64
	inputKind := "text"
	if len(options.KeySpec.Fields) == 0 {
		totalCount, err = input.checkRecords(ctx, options.Progress, func([]byte) error { return nil })
	} else {
		inputKind = fmt.Sprintf("rows keyed by %q", options.KeySpec.Fields)
		totalCount, err = checkUniqueKeys(ctx, input, options, maxKeyHashCount)
	}
	if err != nil {
		return result, err
	}
	input.notices = nil // The later reads would repeat them.
	checksum := input.digest.hasher.Sum128()
	checkpoint, err := openImportCheckpoint(ctx, cluster, identifyText(fmt.Sprintf("%s with the checksum xxh128:%x", inputKind, checksum.Bytes()), options), options)
	if err != nil {
		return result, err
	}
	writers := newImportWriters(cluster, options, options.Mode == ImportIfAbsent)
	var acknowledgedCount atomic.Int64
	acknowledgedCount.Store(checkpoint.RecordCount)
	runPass := func(ctx context.Context, positions *position.Set) error {
		pass := &textPass{options: options, writers: writers, positions: positions, totalCount: totalCount, acknowledgedCount: &acknowledgedCount}
		err := pass.writeRecords(ctx, input.readRecords)
		if err == nil && input.digest.hasher.Sum128() != checksum {
			return errors.New("the file changed during the import")
		}
		return err
	}
	checkpoint.updateProgress = func() { checkpoint.RecordCount = acknowledgedCount.Load() }
	err = checkpoint.run(ctx, writers, nil, func(ctx context.Context) error {
		if checkpoint.IsResumed {
			checkpoint.destination.MarkUsed(options.getInterval())
		}
		if err := runPass(ctx, nil); err != nil {
			return err
		}
		return writejob.RepairRecoveries(ctx, checkpoint.destination, options.Progress, func(ctx context.Context, recovered []position.Interval) error {
			return runPass(ctx, position.NewSet(recovered...))
		})
	})
	result = writers.getResult()
	result.IsResumed = checkpoint.IsResumed
	return result, err
}
