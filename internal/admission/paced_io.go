package admission

import (
	"context"
	"io"
)

type pacedWriter struct {
	ctx       context.Context
	scheduler *Scheduler
	class     Class
	writer    io.Writer
}

// NewPacedWriter returns a writer that passes bulk data to writer in steps, within the node's send
// limit. writer must not buffer more than a step. Do not use the result inside a slice.
func (s *Scheduler) NewPacedWriter(ctx context.Context, class Class, writer io.Writer) io.Writer {
	return &pacedWriter{ctx: ctx, scheduler: s, class: class, writer: writer}
}

func (w *pacedWriter) Write(data []byte) (size int, err error) {
	for size < len(data) && err == nil {
		stepSize := min(len(data)-size, w.scheduler.GetSendStepSize())
		if err := w.scheduler.WaitToSend(w.ctx, w.class, stepSize); err != nil {
			return size, err
		}
		stepSize, err = w.writer.Write(data[size : size+stepSize])
		size += stepSize
	}
	return size, err
}
