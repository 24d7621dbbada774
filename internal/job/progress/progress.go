// Package progress reports the progress of a long command: a bar on a terminal, and periodic log
// lines anywhere else.
package progress

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

const (
	logInterval = 5 * time.Second
	// barDelay keeps a short command free of a bar.
	barDelay    = 500 * time.Millisecond
	barInterval = 200 * time.Millisecond
	barSteps    = 10_000
	// maxUnfinishedProgress keeps a job that is behind, or within a tag, from counting as complete.
	maxUnfinishedProgress = 0.99
)

// Meter measures one phase of a command. It is safe for concurrent use.
type Meter struct {
	name                   string
	startTime              time.Time
	total, initialFraction float64
	stop, stopped          chan struct{}

	mutex       sync.Mutex
	fraction    float64
	recordCount int64
	// syncTime and maxCurrentLag are zero unless the meter is from StartFollowing.
	syncTime      time.Time
	maxCurrentLag time.Duration
	// advanceTime is that of the last new work. Work beyond the total is a repetition.
	advanceTime time.Time
	tags        tagTracker

	// cancelCount is nil without CountTagsWith.
	cancelCount context.CancelFunc
	counts      sync.WaitGroup
}

// Start reports to output, which may be nil, until Stop. initialFraction is the share of the work
// that earlier runs did.
func Start(output io.Writer, name string, initialFraction float64) *Meter {
	return StartPart(output, name, 1, 1-initialFraction)
}

// StartPart is Start for work of the size total, of which remaining is left, in the units of Add.
func StartPart(output io.Writer, name string, total, remaining float64) *Meter {
	initialFraction := 0.0
	if total > 0 {
		initialFraction = max(1-remaining/total, 0)
	}
	meter := &Meter{name: name, total: cmp.Or(total, 1), initialFraction: initialFraction, fraction: initialFraction}
	meter.start(output, func(output io.Writer) {
		if file, ok := output.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
			meter.drawBar(output)
			return
		}
		for meter.wait(logInterval) {
			fmt.Fprintf(output, "%s %s: %s\n", time.Now().UTC().Format(time.RFC3339), name, meter.formatStatus())
		}
	})
	return meter
}

// start runs report in the background, unless nothing is to be printed.
func (m *Meter) start(output io.Writer, report func(io.Writer)) {
	m.startTime, m.stop, m.stopped = time.Now(), make(chan struct{}), make(chan struct{})
	if tracker, ok := output.(*Tracker); ok {
		tracker.setMeter(m)
		output = tracker.Writer
	}
	go func() {
		defer close(m.stopped)
		if output != nil {
			report(output)
		}
	}()
}

// Add records a finished share of the work, and the records in it.
func (m *Meter) Add(fraction float64, recordCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.fraction < 1 && (fraction > 0 || recordCount > 0) {
		m.advanceTime = time.Now()
	}
	m.fraction = min(m.fraction+fraction/m.total, 1)
	m.recordCount += int64(recordCount)
}

// Stop ends the reports, and removes the bar.
func (m *Meter) Stop() {
	close(m.stop)
	<-m.stopped
	if m.cancelCount != nil {
		m.cancelCount()
		m.counts.Wait()
	}
}

// GetTotals returns the finished share of the work, and the number of records of this run.
func (m *Meter) GetTotals() (fraction float64, recordCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.syncTime.IsZero() {
		return m.getRoundProgressLocked(), m.recordCount
	}
	return m.weighTagsLocked(), m.recordCount
}

// wait reports whether the meter still runs after duration.
func (m *Meter) wait(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-m.stop:
		return false
	}
}

func (m *Meter) drawBar(output io.Writer) {
	if !m.wait(barDelay) {
		return
	}
	display := mpb.New(mpb.WithOutput(output), mpb.WithWidth(20))
	bar := display.AddBar(barSteps+1,
		mpb.PrependDecorators(decor.Name(m.name)),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return m.formatStatus() })))
	for m.wait(barInterval) {
		fraction, _ := m.GetTotals()
		bar.SetCurrent(int64(fraction * barSteps))
	}
	bar.Abort(true)
	display.Wait()
}

func (m *Meter) formatStatus() string {
	fraction, recordCount := m.GetTotals()
	elapsed := time.Since(m.startTime)
	status := fmt.Sprintf("%.1f%%", 100*fraction)
	if (fraction == 0 || fraction == 1) && recordCount > 0 { // The size of the input, or of a tag, is unknown.
		status = humanize.Comma(recordCount) + " records"
	}
	if recordCount > 0 {
		status += fmt.Sprintf(", %s records/s", humanize.Comma(int64(float64(recordCount)/elapsed.Seconds())))
	}
	// The threshold keeps the estimate within the range of a Duration.
	if finished := fraction - m.initialFraction; finished > 1e-5 && fraction < 1 {
		status += fmt.Sprintf(", %s left", time.Duration(float64(elapsed)*(1-fraction)/finished).Round(time.Second))
	}
	return status
}
