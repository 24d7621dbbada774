package archive

import (
	"context"
	"io"
	"slices"

	"github.com/telwick/telwick/position"
)

const (
	// A file below minFileSize is merged with the small files that continue it.
	minFileSize = 8 << 20
	// maxMergeFileCount starts a merge of files that together are still below minFileSize.
	maxMergeFileCount = 32
)

// PlanMerges returns groups of adjacent, committed files of this run for MergeFiles, so that the
// number of files follows their size and not the number of saves. The groups in incomplete may
// still grow, and should wait until the run has no more records.
func (r *Run) PlanMerges() (complete, incomplete [][]File) {
	return groupSmallFiles(r.Files, func(previous, file File) bool {
		run, _ := parseNumber(dataFileName, previous.Name)
		return r.continuations[file.Name] && run == r.number
	})
}

// groupSmallFiles requires that files is in position order.
func groupSmallFiles(files []File, isContinuation func(previous, file File) bool) (complete, incomplete [][]File) {
	for len(files) > 0 {
		count, size := 1, files[0].Size
		isFull := func() bool { return size >= minFileSize || count == maxMergeFileCount }
		for count < len(files) && !isFull() {
			previous, next := files[count-1], files[count]
			if next.Size >= minFileSize || previous.Interval.End != next.Interval.Start || !isContinuation(previous, next) {
				break
			}
			count, size = count+1, size+next.Size
		}
		switch {
		case count == 1:
		case isFull():
			complete = append(complete, slices.Clone(files[:count]))
		default:
			incomplete = append(incomplete, slices.Clone(files[:count]))
		}
		files = files[count:]
	}
	return complete, incomplete
}

// MergeFiles stages one file with the records of group. Its commit replaces and deletes them.
func (r *Run) MergeFiles(ctx context.Context, group []File) (StagedFile, error) {
	writer, err := r.CreateFile(group[0].Interval.Start)
	if err != nil {
		return StagedFile{}, err
	}
	for _, file := range group {
		if err := writer.appendFile(ctx, &Export{Store: r.store}, file); err != nil {
			writer.Abort()
			return StagedFile{}, err
		}
	}
	return writer.Finish(ctx)
}

func (w *FileWriter) appendFile(ctx context.Context, source *Export, file File) error {
	content, err := source.openFile(ctx, file)
	if err != nil {
		return err
	}
	defer content.Close()
	if w.format == FormatNative && w.file.Size > 0 {
		if _, err := io.CopyN(io.Discard, content, int64(len(nativeMagic))); err != nil {
			return err
		}
	}
	size, err := io.Copy(io.MultiWriter(w.output, w.checksum), content)
	w.file.Size += size
	w.file.RecordCount += file.RecordCount
	w.file.collected.AddAll(&file.collected)
	w.file.Interval.End = file.Interval.End
	return err
}

// selectLatest drops each of files that a later one overlaps, and sorts the rest by position.
func selectLatest(files []File) (latest []File) {
	var covered position.Set
	for _, file := range slices.Backward(files) {
		if !covered.Overlaps(file.Interval) {
			covered.Add(file.Interval)
			latest = append(latest, file)
		}
	}
	sortFiles(latest)
	return latest
}
