package archive

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// The catch-up of an unencrypted JSON Lines export consists of plain data files with the keys that its pass lacks,
// so that the *.jsonl files together hold each key once.

// lineCatchUpVersion is the format version of a manifest that lists such files. The manifest of a segment's pass has it
// too, so that a release without this catch-up does not finish the export.
const lineCatchUpVersion = 3

// decodeManifest accepts lineCatchUpVersion only where it has that meaning.
func decodeManifest(name string, content []byte) (*Manifest, error) {
	manifest, err := decodeDocument[Manifest](name, content, lineCatchUpVersion)
	if err == nil && (manifest.FormatVersion <= formatVersion || manifest.hasLineCatchUp()) {
		return manifest, nil
	}
	return nil, cmp.Or(CheckFormatVersion(name, content, formatVersion), err)
}

func (m *Manifest) hasLineCatchUp() bool {
	return len(m.CatchUpFiles) > 0 && isLineFile(m.CatchUpFiles[0].Name)
}

// SetCatchUpFiles adds the catch-up to the manifest of a pass.
func (m *Manifest) SetCatchUpFiles(files []File) {
	m.CatchUpFiles = files
	m.RecordCount = m.countListedRecords()
	if m.hasLineCatchUp() {
		m.FormatVersion = lineCatchUpVersion
	}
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
	files := findOverlapping(e.CatchUpFiles, interval)
	if (!e.hasLineCatchUp() && !e.hasSalvagedCatchUp) || len(files) == 0 {
		return e.applyChanges(pass, files, interval)
	}
	return &unionCursor{pass: pass, added: e.newCatchUpCursor(files[0].Name, files, interval), needsPass: true, needsAdded: true}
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
