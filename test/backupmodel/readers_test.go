package backupmodel

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/catalog"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/verifyjob"
	"github.com/telwick/telwick/position"
)

// subject names the backup under test.
const subject = "subject"

// damage is the loss of one file, or of one of its bits. The zero value changes nothing.
type damage struct {
	name      string
	isRemoval bool
}

func (d damage) String() string {
	switch {
	case d.name == "":
		return "no damage"
	case d.isRemoval:
		return "without " + d.name
	}
	return "with a flipped bit in " + d.name
}

// isHiddenFromListings reports whether only a reader of the file's content can notice d.
func (d damage) isHiddenFromListings() bool {
	return d.name != "" && !d.isRemoval && !strings.HasSuffix(d.name, ".json")
}

func (s snapshot) listDamages() []damage {
	damages := []damage{{}}
	for _, name := range s.listNames() {
		if damages = append(damages, damage{name, true}); len(s[name]) > 0 {
			damages = append(damages, damage{name, false})
		}
	}
	return damages
}

func (w *world) applyDamage(files snapshot, d damage) snapshot {
	damaged := maps.Clone(files)
	if d.isRemoval {
		delete(damaged, d.name)
	} else if d.name != "" {
		damaged[d.name] = slices.Clone(files[d.name])
		damaged[d.name][w.drawNumber(len(files[d.name]))] ^= 1 << w.drawNumber(8)
	}
	return damaged
}

func (w *world) readExport(export *archive.Export) (state, error) {
	stored, cursor := state{}, export.NewCursor(position.All())
	defer cursor.Close()
	for row, err := cursor.Next(w.ctx); row != nil || err != nil; row, err = cursor.Next(w.ctx) {
		if err != nil {
			return nil, err
		}
		stored[string(row.Key)] = string(row.Value)
	}
	for h, err := range export.ListHolds(w.ctx, position.All()) {
		if err != nil {
			return nil, err
		}
		stored[holdPrefix+h.Case] = ""
	}
	return stored, nil
}

// verify returns the state of the subject if `verify` would exit 0.
func (w *world) verify() (state, error) {
	export, err := archive.Open(w.ctx, w.getPath(subject), timeout)
	if err != nil {
		return nil, err
	}
	_, problems, err := verifyjob.Verify(w.ctx, export, io.Discard)
	if err := errors.Join(append(problems, err)...); err != nil {
		return nil, err
	}
	return w.readExport(export)
}

func (w *world) hasHadState(stored state) bool {
	return slices.ContainsFunc(w.states, func(earlier state) bool { return maps.Equal(earlier, stored) })
}

// listSubject needs no key. It returns nil if the subject is no export.
func (w *world) listSubject() *catalog.Entry {
	entries, err := catalog.List(context.WithoutCancel(w.Context()), w.root, catalog.Options{Timeout: timeout})
	require.NoError(w, err)
	if index := slices.IndexFunc(entries, func(entry *catalog.Entry) bool { return filepath.Base(entry.Path) == subject }); index >= 0 {
		return entries[index]
	}
	return nil
}

// restore is the outcome of an import into the empty cluster.
type restore struct {
	state   state
	missing *position.Set
	output  string
	err     error
}

func (w *world) importSubject(allowsPartial bool) (result restore) {
	open := archive.Open
	if allowsPartial {
		open = archive.OpenPartial
	}
	export, err := open(w.ctx, w.getPath(subject), timeout)
	if err != nil {
		return restore{err: err}
	}
	var output bytes.Buffer
	options := importjob.ImportOptions{Mode: importjob.ImportIfAbsent, AllowPartial: allowsPartial, MaxCheckpointAge: time.Hour, Workers: 2}
	options.CheckpointPath, options.Progress = filepath.Join(w.TempDir(), "checkpoint"), &output
	imported, err := importjob.ImportExport(w.ctx, w.Store, export, options)
	defer w.clearCluster()
	return restore{w.readCluster(), position.NewSet(imported.Missing...), strings.Join(export.ListNotices(), "\n") + output.String(), err}
}

// checkAgreement compares `verify`, `backup list` and `import`. It returns the state of the subject, or nil if they refuse it.
func (w *world) checkAgreement(description string, d damage) state {
	verified, verifyErr := w.verify()
	entry := w.listSubject()
	isFinished := entry != nil && entry.GetState() == catalog.StateFinished
	if isFinished != (verifyErr == nil) && (!isFinished || !d.isHiddenFromListings()) {
		w.Errorf("%s: `backup list` says finished=%t, and `verify` %v", description, isFinished, verifyErr)
	}
	if verifyErr == nil {
		assert.True(w, w.hasHadState(verified), "%s: `verify` passes a state that the cluster never had: %v", description, verified)
	}
	switch imported := w.importSubject(false); {
	case verifyErr == nil:
		assert.NoError(w, imported.err, "%s: `import` refuses what `verify` passes", description)
		assert.Equal(w, verified, imported.state, "%s: `import` and `verify` differ", description)
	case imported.err == nil:
		assert.True(w, w.hasHadState(imported.state), "%s: `import` restores a state that the cluster never had, and `verify` says %v", description, verifyErr)
	default:
		assert.Empty(w, imported.state, "%s: a refused import has written", description)
	}
	return verified
}

var casePattern = regexp.MustCompile(`"case":"([^"]+)"`)

// decodeFile returns the records or the holds of one intact file, from a directory that has nothing else.
func (w *world) decodeFile(name string, content []byte) state {
	stored := state{}
	switch {
	case strings.HasPrefix(name, "holds-"):
		lines, err := zstd.DecodeTo(nil, content)
		require.NoError(w, err)
		for _, match := range casePattern.FindAllSubmatch(lines, -1) {
			stored[holdPrefix+string(match[1])] = ""
		}
	case strings.HasPrefix(name, "data-") || strings.HasSuffix(name, ".native"):
		const directoryName = "../single-file"
		w.restoreSnapshot(directoryName, snapshot{"data-00000001-000001" + filepath.Ext(name): content})
		export, err := archive.OpenPartial(w.ctx, w.getPath(directoryName), timeout)
		require.NoError(w, err)
		stored, err = w.readExport(export)
		require.NoError(w, err)
	}
	return stored
}

// findUnreported returns the entries of expected that r neither has, in that or a later value, nor reports as missing.
func (r restore) findUnreported(expected state) (keys []string) {
	for key, value := range expected {
		restored, isRestored := r.state[key]
		if (!isRestored || restored < value) && (strings.HasPrefix(key, holdPrefix) || !r.missing.Contains(position.OfKey([]byte(key)))) {
			keys = append(keys, fmt.Sprintf("%s=%s", key, value))
		}
	}
	return keys
}

// checkPartialImport requires every record and hold of files, which the subject has apart from d. final is the state of the finished export.
func (w *world) checkPartialImport(description string, files snapshot, d damage, final state, decoded map[string]state) {
	imported := w.importSubject(true)
	names := files.listNames()
	hasManifest := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "manifest") && name != d.name })
	for _, name := range names {
		if decoded[name] == nil {
			decoded[name] = w.decodeFile(name, files[name])
		}
		expected := maps.Clone(decoded[name])
		if hasManifest { // It also applies the deletions.
			maps.DeleteFunc(expected, func(key, value string) bool {
				finalValue, isPresent := final[key]
				return !isPresent || finalValue != value
			})
		}
		isHoldFile := strings.HasPrefix(name, "holds-")
		switch {
		case len(expected) == 0:
		case imported.err != nil:
			assert.Equal(w, d.name, name, "%s: a partial import refuses the intact files: %v", description, imported.err)
		case strings.Contains(imported.output, d.name) && d.name != "" && (name == d.name || (isHoldFile && strings.HasPrefix(d.name, "holds-"))):
		case isHoldFile && name == d.name && strings.Contains(imported.output, "legal holds"):
		case name == d.name && (!d.isRemoval || !hasManifest) && strings.HasSuffix(name, ".jsonl") && !files.hasListOf(name): // Such a file has no checksum.
		case name == d.name && d.isRemoval && !files.hasListOf(name): // Nothing shows that it has existed.
		default:
			assert.Empty(w, imported.findUnreported(expected), "%s: a partial import silently lacks a part of %s: %s", description, name, imported.output)
		}
	}
}

// hasListOf reports whether a document names the file called name.
func (s snapshot) hasListOf(name string) bool {
	return slices.ContainsFunc(s.listNames(), func(other string) bool {
		return strings.HasSuffix(other, ".json") && bytes.Contains(s[other], []byte(name))
	})
}
