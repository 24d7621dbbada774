package logbuffer

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func startWriter(output io.Writer) *Writer {
	writer := New(output)
	go writer.Run(func(count int64) { fmt.Fprintln(writer, "dropped", count) })
	return writer
}

func TestBlockedOutputDropsAndCountsLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 5000
		line := strings.Repeat("x", 999) + "\n"
		reader, pipe := io.Pipe()
		writer := startWriter(pipe)
		for range lineCount {
			fmt.Fprint(writer, line)
		}
		writer.Stop(time.Second)
		require.Positive(t, writer.GetDroppedCount())

		time.AfterFunc(time.Second, func() { _ = pipe.Close() })
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.EqualValues(t, lineCount-writer.GetDroppedCount(), strings.Count(string(actual), line))
		require.Equal(t, fmt.Sprintln("dropped", writer.GetDroppedCount()), strings.ReplaceAll(string(actual), line, ""))
	})
}

type smallDisk struct {
	content  bytes.Buffer
	capacity int
}

func (d *smallDisk) Write(data []byte) (int, error) {
	size, _ := d.content.Write(data[:min(len(data), d.capacity-d.content.Len())])
	if size < len(data) {
		return size, syscall.ENOSPC
	}
	return size, nil
}

func TestOutputResumesOnANewLineAfterAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &smallDisk{capacity: len("first\nsec")}
		writer := startWriter(disk)
		for _, line := range []string{"first", "second", "third"} {
			fmt.Fprintln(writer, line)
			synctest.Wait()
		}
		disk.capacity = 100
		fmt.Fprintln(writer, "fourth")
		writer.Stop(time.Second)
		require.Equal(t, "first\nsec\nfourth\ndropped 2\n", disk.content.String())
	})
}
