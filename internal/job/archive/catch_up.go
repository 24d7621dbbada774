package archive

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// Exports of releases 0.2.0 and 0.3.0 end with a catch-up: the records that were written after their interval was read,
// without deletions. That of unencrypted JSON Lines consists of plain data files with the keys that its pass lacks,
// and its manifest has the format version 3.

var (
	catchUpPrefix = regexp.MustCompile(`^catchup-[0-9a-f]{16}-`)
	// barrierName is an empty file that preceded the catch-ups of segments.
	barrierName = regexp.MustCompile(`^segment-barrier-[0-9a-f]{16}$`)
)

func trimCatchUpPrefix(name string) string { return name[len(catchUpPrefix.FindString(name)):] }

func (m *Manifest) hasLineCatchUp() bool {
	return len(m.CatchUpFiles) > 0 && isLineFile(m.CatchUpFiles[0].Name)
}

// countListedRecords returns the expected m.RecordCount.
func (m *Manifest) countListedRecords() int64 {
	if m.hasLineCatchUp() {
		return CountRecords(m.Files) + CountRecords(m.CatchUpFiles)
	}
	return CountRecords(m.Files)
}

// isReadWithoutManifest reports whether a program that reads every data file of a directory would take records from this one.
func isReadWithoutManifest(name string, size int64) bool {
	return dataFileName.MatchString(name) || (size > 0 && isLineFile(name))
}

// isLineFile reports a JSON Lines file of a pass or of a catch-up.
func isLineFile(name string) bool {
	return dataFileName.MatchString(trimCatchUpPrefix(name)) && strings.HasSuffix(name, "."+string(FormatJSONLines))
}

// applyCatchUp adds the catch-up of e to pass.
func (e *Export) applyCatchUp(pass Cursor, interval position.Interval) Cursor {
	if !e.hasLineCatchUp() && !e.hasSalvagedCatchUp {
		return e.applyChanges(pass, findOverlapping(e.CatchUpFiles, interval), interval)
	}
	for _, files := range e.findCatchUpLayers(interval) {
		pass = &unionCursor{pass: pass, added: e.newCatchUpCursor(files[0].Name, files, interval), needsPass: true, needsAdded: true}
	}
	return pass
}

// findCatchUpLayers divides the CatchUpFiles that overlap interval into lists of disjoint files of one format, each in position order.
func (e *Export) findCatchUpLayers(interval position.Interval) (layers [][]File) {
	for _, file := range e.CatchUpFiles {
		if !file.Interval.Overlaps(interval) {
			continue
		}
		index := slices.IndexFunc(layers, func(files []File) bool {
			last := files[len(files)-1]
			return !last.Interval.Overlaps(file.Interval) && isLineFile(last.Name) == isLineFile(file.Name)
		})
		if index < 0 {
			index, layers = len(layers), append(layers, nil)
		}
		layers[index] = append(layers[index], file)
	}
	return layers
}

// addSalvagedFiles adds files of catch-ups or updates that no manifest lists.
func (e *Export) addSalvagedFiles(files ...File) {
	e.CatchUpFiles = append(e.CatchUpFiles, files...)
	e.hasSalvagedCatchUp = len(e.CatchUpFiles) > 0
	sortFiles(e.CatchUpFiles)
}

// newCatchUpCursor reads only the records of files, which have the format of the file called name.
func (e *Export) newCatchUpCursor(name string, files []File, interval position.Interval) *fileCursor {
	cursor := &fileCursor{export: e, interval: interval, files: files, decoder: &changedRowDecoder{}}
	if isLineFile(name) {
		cursor.decoder = &lineDecoder{}
	}
	return cursor
}

// unionCursor merges two cursors. Only a salvaged catch-up may repeat a key of the pass, and the higher version then wins.
type unionCursor struct {
	pass  Cursor
	added *fileCursor
	// passRow and addedRow are the next of their sides, unless that side needs a read.
	passRow, addedRow     *page.Row
	needsPass, needsAdded bool
}

func (c *unionCursor) Next(ctx context.Context) (_ *page.Row, err error) {
	if c.needsPass {
		c.passRow, err = c.pass.Next(ctx)
	}
	if c.needsAdded && err == nil {
		c.addedRow, err = c.added.Next(ctx)
	}
	c.needsPass, c.needsAdded = false, false
	switch {
	case err != nil:
		return nil, err
	case c.addedRow == nil || (c.passRow != nil && c.passRow.Compare(c.addedRow) < 0):
		c.needsPass = true
		return c.passRow, nil
	case c.passRow != nil && c.passRow.Compare(c.addedRow) == 0:
		if !c.added.export.hasSalvagedCatchUp {
			return nil, c.added.export.newFileError(c.added.files[0], fmt.Errorf("the key %q is also in a file of the pass", c.addedRow.Key))
		}
		c.needsPass, c.needsAdded = true, true
		if c.passRow.Version > c.addedRow.Version {
			return c.passRow, nil
		}
	}
	c.needsAdded = true
	return c.addedRow, nil
}

func (c *unionCursor) NextChunk(ctx context.Context, _ int) (Chunk, error) {
	return readRowChunk(ctx, c)
}

func (c *unionCursor) Close() {
	c.pass.Close()
	c.added.Close()
}
