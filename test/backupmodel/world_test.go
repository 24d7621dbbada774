package backupmodel

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

var seed = flag.Uint64("seed", 1, "selects the writes, the damaged bits and the order in which two processes continue")

const (
	keyCount, partitionCount, holdCount = 48, 4, 6
	timeout                             = time.Minute
)

// state has the value of each key, and an entry for each legal hold, by its case.
type state map[string]string

const holdPrefix = "hold of "

// world is a cluster with every state that it has had, and a root directory with an export called "base".
type world struct {
	*virtualcluster.Cluster
	ctx  context.Context
	root string
	keys encryption.OutputKeys

	// mutex guards the fields below, which the hooks of concurrent processes use.
	mutex      sync.Mutex
	random     *rand.Rand
	generation int
	states     []state
}

func runWorld(t *testing.T, keys encryption.OutputKeys, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, partitionCount, func(config *server.Config) { config.Logger = slog.New(slog.DiscardHandler) })
		c.WaitUntil("the feature level rises", func() bool { return c.GetStatusAfter(0).FeatureLevel == uint32(feature.Newest) })
		w := &world{Cluster: c, ctx: encryption.WithIdentities(t.Context(), keys.Identities), root: t.TempDir(), keys: keys, random: rand.New(rand.NewPCG(*seed, 0))}
		w.clearCluster()
		w.replaceHolds()
		w.writeKeys(4 * keyCount)
		w.writeExport("base")
		test(w)
	})
}

func (w *world) drawNumber(limit int) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.random.IntN(limit)
}

func (w *world) startGeneration() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.generation++
	return w.generation
}

func (w *world) recordState() {
	current := w.readCluster()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.states = append(w.states, current)
}

// writeKeys puts or deletes up to count keys. A later value sorts after an earlier one.
func (w *world) writeKeys(count int) {
	value, mutations := fmt.Appendf(nil, "%06d", w.startGeneration()), map[int]kvclient.Mutation{}
	for range count {
		index := w.drawNumber(keyCount)
		mutation := kvclient.Mutation{Key: fmt.Append(nil, "key", index), Delete: w.drawNumber(4) == 0}
		if !mutation.Delete {
			mutation.Value = value
		}
		mutations[index] = mutation
	}
	var batch []kvclient.Mutation
	for _, mutation := range mutations {
		batch = append(batch, mutation)
	}
	_, err := w.Store.Batch(w.ctx, batch)
	assert.NoError(w, err)
	w.recordState()
}

// replaceHolds leaves the cluster with holdCount holds, on keys that no one writes.
func (w *world) replaceHolds() {
	w.removeHolds()
	w.addHolds()
}

func (w *world) addHolds() {
	var holds []hold.Hold
	for index, generation := 0, w.startGeneration(); index < holdCount; index++ {
		holds = append(holds, hold.Hold{Key: fmt.Append(nil, "held", index), Case: fmt.Sprintf("case-%d-%d", generation, index)})
	}
	assert.NoError(w, w.Store.AddHolds(w.ctx, holds))
	w.recordState()
}

func (w *world) listHolds() (holds []hold.Hold) {
	for h, err := range w.Store.ListHolds(w.ctx, kvclient.HoldQuery{Interval: position.All()}) {
		assert.NoError(w, err)
		holds = append(holds, h)
	}
	return holds
}

func (w *world) removeHolds() {
	assert.NoError(w, w.Store.RemoveHoldPage(w.ctx, kvclient.HoldPage{Holds: w.listHolds()}))
}

func (w *world) deleteCuts() {
	cuts, err := w.Store.ListCuts(w.ctx)
	assert.NoError(w, err)
	for _, cut := range cuts {
		assert.NoError(w, w.Store.DeleteCut(w.ctx, cut.ID))
	}
}

func (w *world) readCluster() state {
	current := state{}
	for record, err := range w.Store.Scan(w.ctx, kvclient.ScanOptions{}) {
		assert.NoError(w, err)
		current[string(record.Key)] = string(record.Value)
	}
	for _, h := range w.listHolds() {
		current[holdPrefix+h.Case] = ""
	}
	return current
}

func (w *world) clearCluster() {
	w.removeHolds()
	var mutations []kvclient.Mutation
	for key := range w.readCluster() {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Delete: true})
	}
	if len(mutations) > 0 {
		_, err := w.Store.Batch(w.ctx, mutations)
		require.NoError(w, err)
	}
}

func (w *world) getPath(name string) string { return filepath.Join(w.root, name) }

func (w *world) openStore(name string) blob.Store {
	store, err := blob.Open(w.ctx, w.getPath(name), timeout)
	require.NoError(w, err)
	return store
}

func (w *world) encrypt(store blob.Store) blob.Store {
	output, err := encryption.NewOutput(store, w.keys)
	require.NoError(w, err)
	return output
}

func (w *world) newOptions(name string, format archive.Format, isIncremental bool) exportjob.ExportOptions {
	options := exportjob.ExportOptions{Format: format, Workers: 1, SilenceTimeout: timeout, Process: job.Process{Progress: io.Discard}}
	if isIncremental {
		var err error
		options.Base, err = archive.OpenComplete(w.ctx, w.getPath("base"), timeout)
		require.NoError(w, err)
		options.BaseLink, err = options.Base.NewLink(w.getPath(name))
		require.NoError(w, err)
		options.CheckBaseLink = func(archive.BaseLink) error { return nil }
	}
	return options
}

func (w *world) writeExport(name string) {
	_, err := exportjob.Export(w.ctx, w.Store, w.encrypt(w.openStore(name)), w.newOptions(name, archive.FormatNative, false))
	require.NoError(w, err)
}

// snapshot has the content of each file of a directory, including the staged ones.
type snapshot map[string][]byte

// takeSnapshot returns the subject. It skips a file that vanishes meanwhile.
func (w *world) takeSnapshot() snapshot {
	files := snapshot{}
	entries, _ := os.ReadDir(w.getPath(subject)) // The directory may not exist yet.
	for _, entry := range entries {
		if content, err := os.ReadFile(filepath.Join(w.getPath(subject), entry.Name())); err == nil {
			files[entry.Name()] = content
		}
	}
	return files
}

func (w *world) restoreSnapshot(name string, files snapshot) {
	require.NoError(w, os.RemoveAll(w.getPath(name)))
	require.NoError(w, os.Mkdir(w.getPath(name), 0o700))
	for fileName, content := range files {
		require.NoError(w, os.WriteFile(filepath.Join(w.getPath(name), fileName), content, 0o600))
	}
}

// listNames omits the staged files.
func (s snapshot) listNames() (names []string) {
	for name := range s {
		if !strings.HasPrefix(name, ".") {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

var errKilled = errors.New("the process was killed")

// process is one run of a backup command.
type process struct {
	// hasStopped is closed once the process is paused or has ended, and hasEnded once err is set.
	hasStopped, hasEnded chan struct{}
	err                  error
	resume               func()
	cancel               context.CancelFunc

	mutex        sync.Mutex
	requestCount int
	// pausedRequest is zero unless the process has reached its pause.
	pausedRequest blobtest.Request
	isKilled      bool
}

// pausePoint selects a request of a process. The numbers count from 1.
type pausePoint func(number int, request blobtest.Request) bool

func pauseAtNumber(pauseNumber int) pausePoint {
	return func(number int, _ blobtest.Request) bool { return number == pauseNumber }
}

// processOptions configures startProcess. Each field may be nil.
type processOptions struct {
	pause         pausePoint
	beforeRequest func(blobtest.Request)
}

// startProcess calls run with the directory called name. From the request of options.pause on, each waits for resume.
func (w *world) startProcess(name string, options processOptions, run func(context.Context, blob.Store) error) *process {
	p, resumed := &process{hasStopped: make(chan struct{}), hasEnded: make(chan struct{})}, make(chan struct{})
	stop := sync.OnceFunc(func() { close(p.hasStopped) })
	ctx, cancel := context.WithCancel(w.ctx)
	p.resume, p.cancel = sync.OnceFunc(func() { close(resumed) }), cancel
	store := w.encrypt(blobtest.HookedStore{Store: w.openStore(name), Hook: func(_ context.Context, request blobtest.Request) error {
		p.mutex.Lock()
		if request.Verb != blobtest.VerbCreate { // A bucket sends nothing for it.
			if p.requestCount++; p.pausedRequest.Verb == "" && options.pause != nil && options.pause(p.requestCount, request) {
				p.pausedRequest = request
			}
		}
		isPaused, isKilled := p.pausedRequest.Verb != "", p.isKilled
		p.mutex.Unlock()
		if isKilled {
			return errKilled
		}
		if isPaused {
			stop()
			<-resumed
		}
		if options.beforeRequest != nil {
			options.beforeRequest(request)
		}
		return nil
	}})
	go func() {
		p.err = run(ctx, store)
		cancel()
		close(p.hasEnded)
		stop()
	}()
	return p
}

// kill lets only the requests that are paused arrive, and only after resume.
func (p *process) kill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isKilled = true
	p.cancel()
}

func (p *process) getPausedRequest() blobtest.Request {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pausedRequest
}

func (p *process) waitForEnd() error {
	p.resume()
	<-p.hasEnded
	return p.err
}
