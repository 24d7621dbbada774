package backupmodel

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
)

type exportKind struct {
	format        archive.Format
	segmentCount  int
	isIncremental bool
	// keepsUpdateCut lets the first update finish the export.
	keepsUpdateCut bool
}

// getLastUpdateName returns the manifest of segment 0 in the update that finishes the export.
func (k exportKind) getLastUpdateName() string {
	switch {
	case k.keepsUpdateCut:
		return "segment-update-01-0000.json"
	case k.format == archive.FormatJSONLines:
		return "segment-update-03-0000.json"
	}
	return "segment-update-02-0000.json"
}

func forEachExportKind(t *testing.T, test func(w *world, kind exportKind)) {
	t.Parallel()
	for name, kind := range map[string]exportKind{
		"native":             {format: archive.FormatNative},
		"increment segments": {format: archive.FormatNative, segmentCount: 2, isIncremental: true},
		"JSON Lines":         {format: archive.FormatJSONLines, keepsUpdateCut: true},
		"rewritten segments": {format: archive.FormatJSONLines, segmentCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWorld(t, encryption.OutputKeys{}, func(w *world) { test(w, kind) })
		})
	}
}

func (w *world) startExport(kind exportKind, segmentIndex int, options processOptions) *process {
	exportOptions := w.newOptions(subject, kind.format, kind.isIncremental)
	exportOptions.Segment = segment.Segment{Index: segmentIndex, Count: kind.segmentCount}
	return w.startProcess(subject, options, func(ctx context.Context, store blob.Store) error {
		_, err := exportjob.Export(ctx, w.Store, store, exportOptions)
		return err
	})
}

// runExport runs every segment to its end.
func (w *world) runExport(kind exportKind, beforeRequest func(blobtest.Request)) (errs []error) {
	var processes []*process
	for index := range max(kind.segmentCount, 1) {
		processes = append(processes, w.startExport(kind, index, processOptions{beforeRequest: beforeRequest}))
	}
	for _, p := range processes {
		errs = append(errs, p.waitForEnd())
	}
	return errs
}

// prepareLostCuts empties the subject. It returns a hook by which the pass and the first update lose their cuts beside writes, so that a second update
// finishes the export.
func (w *world) prepareLostCuts(kind exportKind) func(blobtest.Request) {
	w.restoreSnapshot(subject, nil)
	w.deleteCuts()
	w.replaceHolds()
	w.writeKeys(keyCount)
	type step struct {
		verb    blobtest.Verb
		pattern *regexp.Regexp
		act     func()
	}
	var mutex sync.Mutex
	steps := []step{
		{blobtest.VerbCreate, regexp.MustCompile(`^data-`), w.deleteCuts},
		{blobtest.VerbPut, regexp.MustCompile(`^segment-update-01\.json`), func() { w.writeKeys(keyCount) }},
		{blobtest.VerbCreate, regexp.MustCompile(`^data-1000\d01\d{8}-`), w.deleteCuts},
		{blobtest.VerbPut, regexp.MustCompile(`^segment-update-01-0000\.json`), func() { w.writeKeys(8); w.addHolds() }},
	}
	if kind.keepsUpdateCut {
		steps = steps[:1]
	}
	return func(request blobtest.Request) {
		act := func() {}
		mutex.Lock()
		if len(steps) > 0 && steps[0].verb == request.Verb && steps[0].pattern.MatchString(request.Name) {
			act, steps = steps[0].act, steps[1:]
		}
		mutex.Unlock()
		act()
	}
}

// recordKills returns what a kill before each change of an export leaves, and last the finished export.
func (w *world) recordKills(kind exportKind) (kills []snapshot) {
	var mutex sync.Mutex
	addSnapshot := func() {
		mutex.Lock()
		defer mutex.Unlock()
		files := w.takeSnapshot()
		maps.DeleteFunc(files, func(name string, _ []byte) bool {
			return strings.HasPrefix(name, ".") && !strings.HasPrefix(name, ".data-")
		})
		if len(kills) == 0 || !slices.Equal(files.listNames(), kills[len(kills)-1].listNames()) {
			kills = append(kills, files)
		}
	}
	loseCuts := w.prepareLostCuts(kind)
	for _, err := range w.runExport(kind, func(request blobtest.Request) {
		if loseCuts(request); request.IsChange() {
			addSnapshot()
		}
	}) {
		require.NoError(w, err)
	}
	addSnapshot()
	require.True(w, slices.ContainsFunc(kills, func(files snapshot) bool { return files[kind.getLastUpdateName()] != nil }), "the export needs its updates")
	return kills
}

// finishAndCheckExport repeats the command unless the manifest exists.
func (w *world) finishAndCheckExport(description string, kind exportKind) {
	var errs []error
	if w.takeSnapshot()[archive.ManifestName] == nil {
		errs = w.runExport(kind, nil)
	}
	stored, err := w.verify()
	if assert.NoError(w, err, "%s: the finished export is damaged; its last run ended with %v", description, errs) {
		assert.True(w, w.hasHadState(stored), "%s: the cluster never had the state %v", description, stored)
	}
}

func TestCountsOfAnExportIncludeItsUpdates(t *testing.T) {
	forEachExportKind(t, func(w *world, kind exportKind) {
		base := state{}
		if kind.isIncremental {
			base = w.readCluster()
		}
		for range 5 {
			w.recordKills(kind)
			stored, err := w.verify()
			require.NoError(w, err)
			changed, deleted := maps.Clone(stored), maps.Clone(base)
			maps.DeleteFunc(changed, func(key, value string) bool { return strings.HasPrefix(key, holdPrefix) || base[key] == value })
			maps.DeleteFunc(deleted, func(key, _ string) bool { return strings.HasPrefix(key, holdPrefix) || stored[key] != "" })
			assert.EqualValues(w, len(changed), w.listSubject().RecordCount)
			if export, err := archive.Open(w.ctx, w.getPath(subject), timeout); assert.NoError(w, err) && kind.isIncremental {
				assert.EqualValues(w, len(deleted), *export.DeletedKeyCount)
			}
		}
	})
}

func TestExportResumesAfterAKillAtEachRequest(t *testing.T) {
	forEachExportKind(t, func(w *world, kind exportKind) {
		for _, files := range w.recordKills(kind) {
			w.restoreSnapshot(subject, files)
			w.finishAndCheckExport(fmt.Sprint("after a kill with ", files.listNames()), kind)
		}
	})
}

func TestExportResumesOrFailsAfterEachDamage(t *testing.T) {
	forEachExportKind(t, func(w *world, kind exportKind) {
		kills := w.recordKills(kind)
		lastUpdateIndex := slices.IndexFunc(kills, func(files snapshot) bool { return files[kind.getLastUpdateName()] != nil })
		for _, files := range []snapshot{kills[lastUpdateIndex], kills[w.drawNumber(lastUpdateIndex)]} {
			for _, d := range slices.DeleteFunc(files.listDamages(), damage.isHiddenFromListings) {
				w.restoreSnapshot(subject, w.applyDamage(files, d))
				description := fmt.Sprintf("%v of %v", d, files.listNames())
				if errs := w.runExport(kind, nil); w.takeSnapshot()[archive.ManifestName] != nil || !strings.HasSuffix(d.name, ".json") {
					w.finishAndCheckExport(description, kind)
				} else {
					assert.NotContains(w, errs, nil, description)
				}
			}
		}
	})
}

var manifestRequest = blobtest.Request{Verb: blobtest.VerbPut, Name: archive.ManifestName}

// checkPause pauses segment 0 at its request with pauseNumber, and returns that request, or zero if there is none. The process continues once its
// successor has reached successorPause, and then the successor does.
func (w *world) checkPause(kind exportKind, pauseNumber int, successorPause pausePoint) blobtest.Request {
	loseCuts := w.prepareLostCuts(kind)
	first := w.startExport(kind, 0, processOptions{pause: pauseAtNumber(pauseNumber), beforeRequest: loseCuts})
	processes := []*process{first}
	if kind.segmentCount > 0 {
		processes = append(processes, w.startExport(kind, 1, processOptions{beforeRequest: loseCuts}))
	}
	<-first.hasStopped
	request := first.getPausedRequest()
	if request.Verb != "" {
		successor := w.startExport(kind, 0, processOptions{pause: successorPause, beforeRequest: loseCuts})
		<-successor.hasStopped
		first.resume()
		if successor.getPausedRequest() == manifestRequest && kind.segmentCount == 0 && request.Verb == blobtest.VerbDelete && strings.HasPrefix(request.Name, "data-") {
			assert.ErrorIs(w, first.waitForEnd(), archive.ErrFenced, "after a pause at %v", request)
		}
		select {
		case <-first.hasEnded:
		case <-time.After(10 * time.Second): // It may wait for the successor.
		}
		successor.resume()
		processes = append(processes, successor)
	}
	description, hasSucceeded := fmt.Sprintf("after a pause at request %d, %v", pauseNumber, request), false
	for _, p := range processes {
		hasSucceeded = p.waitForEnd() == nil || hasSucceeded
	}
	if hasSucceeded {
		assert.Contains(w, w.takeSnapshot(), archive.ManifestName, description)
	}
	w.finishAndCheckExport(description, kind)
	return request
}

func TestExportSurvivesAPauseAtEachRequest(t *testing.T) {
	forEachExportKind(t, func(w *world, kind exportKind) {
		for pauseNumber := 1; ; pauseNumber++ {
			request := w.checkPause(kind, pauseNumber, pauseAtNumber(1+w.drawNumber(150)))
			if request.Verb == "" {
				return
			}
			if request.IsChange() && (strings.HasPrefix(request.Name, "manifest") || strings.HasPrefix(request.Name, "data-")) {
				w.checkPause(kind, pauseNumber, func(_ int, request blobtest.Request) bool { return request == manifestRequest })
			}
		}
	})
}

func TestReadersOfAnExportAgreeAfterEachKillAndEachDamage(t *testing.T) {
	forEachExportKind(t, func(w *world, kind exportKind) {
		kills := w.recordKills(kind)
		final, err := w.verify()
		require.NoError(w, err)
		finished := kills[len(kills)-1]
		withoutManifests := maps.Clone(finished)
		maps.DeleteFunc(withoutManifests, func(name string, _ []byte) bool { return strings.HasPrefix(name, "manifest") })
		lastUpdateIndex := slices.IndexFunc(kills, func(files snapshot) bool { return files[kind.getLastUpdateName()] != nil })
		damagedIndexes := []int{lastUpdateIndex, w.drawNumber(len(kills)), len(kills) - 1, len(kills)}
		w.clearCluster()
		decoded := map[string]state{}
		for index, files := range append(kills, withoutManifests) {
			damages := []damage{{}}
			if slices.Contains(damagedIndexes, index) {
				damages = files.listDamages()
			}
			for _, d := range damages {
				description := fmt.Sprintf("%v of %v", d, files.listNames())
				w.restoreSnapshot(subject, w.applyDamage(files, d))
				if verified := w.checkAgreement(description, d); verified != nil {
					assert.Equal(w, final, verified, description)
				}
				w.checkPartialImport(description, files, d, final, decoded)
			}
		}
	})
}
