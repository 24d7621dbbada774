package scanjob

import (
	"io"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/encoding/arrowstream"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/job"
)

// The keys of the custom metadata of Arrow batches.
const checkpointKey, startKey, endKey = "telwick.checkpoint", "telwick.start", "telwick.end"

// lineFormat prints JSON Lines.
type lineFormat struct {
	output   io.Writer
	keysOnly bool
	buffers  *bufferpool.Pool
}

// getChunkSize keeps a chunk in the CPU's cache while it is encoded.
func (lineFormat) getChunkSize() int { return 256 << 10 }

func (f lineFormat) encode(c chunk) func() error {
	buffer := f.buffers.Get(c.size * 3 / 2) // Enough for base64, and for most text.
	lines := (*buffer)[:0]
	for _, record := range c.records {
		if f.keysOnly {
			lines = jsonl.AppendKey(lines, record.Key, record.Version)
		} else {
			lines = jsonl.AppendRecord(lines, record.Key, record.Value, record.Version)
		}
	}
	*buffer = lines
	return func() (err error) {
		defer f.buffers.Put(buffer)
		if len(lines) > 0 {
			_, err = f.output.Write(lines)
		}
		return err
	}
}

func (lineFormat) finish(bool) error { return nil }

// arrowFormat prints an empty batch with the scan's checkpoint, and then a batch for each chunk, with its interval.
type arrowFormat struct {
	writer         *arrowstream.Writer
	notices        io.Writer
	nonObjectCount int
}

func startArrowFormat(writer *arrowstream.Writer, checkpoint []byte, notices io.Writer) (*arrowFormat, error) {
	batch, err := writer.BuildBatch(nil)
	if err != nil {
		return nil, err
	}
	return &arrowFormat{writer: writer, notices: notices}, writer.WriteBatch(batch, map[string]string{checkpointKey: string(checkpoint)})
}

// getChunkSize keeps a page whole, because readers have a cost for each batch.
func (*arrowFormat) getChunkSize() int { return 4 << 20 }

func (f *arrowFormat) encode(c chunk) func() error {
	batch, err := f.writer.BuildBatch(c.records)
	return func() error {
		if err != nil {
			_ = f.writer.Abort() // err is the cause to report.
			return job.NewInputError("%v", err)
		}
		f.nonObjectCount += batch.NonObjectCount
		return f.writer.WriteBatch(batch, map[string]string{startKey: c.interval.Start.Token(), endKey: c.interval.End.Token()})
	}
}

func (f *arrowFormat) finish(isComplete bool) error {
	if f.nonObjectCount > 0 {
		job.PrintNotice(f.notices, "values that are not JSON objects, and so have only null fields: %d", f.nonObjectCount)
	}
	if names := f.writer.ListNullFields(); isComplete && len(names) > 0 {
		job.PrintNotice(f.notices, "fields that are null or absent in every value: %q; names are top-level and case-sensitive", names)
	}
	if isComplete {
		return f.writer.Close()
	}
	return f.writer.Abort()
}
