package simulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// copyJobName occurs in no request but a change of the lock.
const copyJobName = "simulated-copy"

// copyProcess is one run of `copy --follow`.
type copyProcess struct {
	checkpointPath string
	sourceHost     *simnet.Host
	// destinationNetwork delays the requests of the process.
	destinationNetwork *delayedNetwork
	cancel             context.CancelFunc
	exited             chan struct{}
	// err is set before exited is closed.
	err error
}

func (p *copyProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// resume ends a suspension or a delay.
func (p *copyProcess) resume() {
	p.sourceHost.SetPaused(false)
	p.destinationNetwork.release()
}

// copyJob runs the processes of one copy, as cron and an operator would. One goroutine at a time may use it.
type copyJob struct {
	source, destination *simulation
	directory           string
	// hasCopiedCheckpoint means that a checkpoint may be outdated. isOverwriting adds --overwrite.
	hasCopiedCheckpoint, isOverwriting bool
	// processes is in the order of their starts.
	processes  []*copyProcess
	goroutines sync.WaitGroup
}

func (j *copyJob) getLatest() *copyProcess { return j.processes[len(j.processes)-1] }

func (j *copyJob) newCheckpointPath() string {
	return filepath.Join(j.directory, fmt.Sprint("checkpoint", len(j.processes)))
}

func (j *copyJob) startProcess(checkpointPath string) {
	s, name := j.destination, fmt.Sprint("copy", len(j.processes)+1)
	ctx, cancel := context.WithCancel(s.t.Context())
	p := &copyProcess{
		checkpointPath: checkpointPath, cancel: cancel, exited: make(chan struct{}),
		sourceHost:         j.source.network.StartHost(fmt.Sprint(name, "-", j.source.workload.readClock())),
		destinationNetwork: &delayedNetwork{DialNetwork: s.network.StartHost(name)},
	}
	j.processes = append(j.processes, p)
	s.logger.Info("copy starts", "process", name, "checkpoint", filepath.Base(checkpointPath))
	source, destination := newInternalClient(j.source, p.sourceHost), newInternalClient(s, p.destinationNetwork)
	options := copyjob.CopyOptions{
		CheckpointPath: checkpointPath, JobName: copyJobName, Follow: true, Delete: true, Overwrite: j.isOverwriting,
		Workers: pick(s.random, 1, 4), MaxCheckpointAge: time.Hour,
	}
	j.goroutines.Go(func() {
		defer close(p.exited)
		defer source.Close()
		defer destination.Close()
		_, p.err = copyjob.Copy(ctx, source, destination, options)
		s.logger.Info("copy ended", "process", name, "error", strings.ReplaceAll(fmt.Sprint(p.err), j.directory, ""))
		if errors.Is(p.err, job.ErrSuperseded) {
			s.count("copy processes superseded")
		}
	})
}

// restartIfExited reruns the command after a failure. No other writer is admitted before the cut-over, so only
// a checkpoint that was copied before its destination was seen to be empty may be refused, until --overwrite.
func (j *copyJob) restartIfExited() error {
	latest := j.getLatest()
	if !latest.hasExited() || latest.err == nil {
		return nil
	}
	if pb.HasCode(latest.err, pb.Code_CODE_INVALID_ARGUMENT) {
		if !j.hasCopiedCheckpoint || j.isOverwriting || !strings.Contains(latest.err.Error(), "the destination has records") {
			return fmt.Errorf("the copy was refused: %w", latest.err)
		}
		j.isOverwriting = true
	}
	j.startProcess(latest.checkpointPath)
	return nil
}

func (j *copyJob) hasSucceeded() bool {
	return slices.ContainsFunc(j.processes, func(p *copyProcess) bool { return p.hasExited() && p.err == nil })
}

// injectFault disturbs the latest process and starts another, or resumes an earlier one.
func (j *copyJob) injectFault(ctx context.Context) error {
	s, latest := j.destination, j.getLatest()
	name := pick(s.random, "interrupt", "delay", "delay", "suspension", "second process", "resume")
	s.logger.Info("FAULT copy "+name, "process", len(j.processes))
	s.count("copy fault: " + name)
	switch name {
	case "resume":
		pick(s.random, j.processes...).resume()
		return nil
	case "interrupt":
		latest.cancel()
	case "delay", "suspension":
		// The process then has requests in flight, whose records the source overwrites.
		latest.destinationNetwork.holdFrom("")
		sleep(ctx, drawDuration(s.random, 2*time.Second))
		latest.sourceHost.SetPaused(name == "suspension")
	}
	return j.startSuccessor()
}

// startSuccessor starts a process with the checkpoint of the latest one.
func (j *copyJob) startSuccessor() error {
	latest := j.getLatest()
	if j.destination.random.IntN(2) == 0 {
		j.startProcess(latest.checkpointPath)
		return nil
	}
	// With a copy of the file, as on another host, only the destination can stop the earlier process.
	content, err := os.ReadFile(latest.checkpointPath)
	if err != nil {
		return err
	}
	path := j.newCheckpointPath()
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	j.hasCopiedCheckpoint = true
	j.startProcess(path)
	return nil
}

func (j *copyJob) resumeAll() {
	for _, p := range j.processes {
		p.resume()
	}
}

func (j *copyJob) stop() {
	j.resumeAll()
	for _, p := range j.processes {
		p.cancel()
	}
	j.goroutines.Wait()
}

func newInternalClient(s *simulation, network wire.DialNetwork) *kvclient.Client {
	c, err := kvclient.New(kvclient.Config{Endpoints: listEndpoints(s.machines), Network: network, Timeout: copyClientTimeout})
	if err != nil {
		s.t.Fatal(err)
	}
	return c
}
