package jobmodel

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/kvclient"
)

// process is one run of the command of a segment.
type process struct {
	model          *model
	name           string
	segmentIndex   int
	checkpointPath string
	startTime      time.Time
	clients        []*kvclient.Client
	networks       []*faultyNetwork
	// killed is closed by kill, and exited once err and exitTime are set.
	killed, exited chan struct{}
	err            error
	exitTime       time.Time

	// mutex guards the fields below.
	mutex   sync.Mutex
	notices bytes.Buffer
	// lastWriteTime is zero until the process sends a change of records or holds.
	lastWriteTime time.Time
	isKilled      bool
	// checkpointAtKill is nil if the file did not exist then.
	checkpointAtKill []byte
}

func (m *model) startProcess(segmentIndex int) *process {
	segment := &m.segments[segmentIndex]
	m.processCount++
	p := &process{
		model: m, name: fmt.Sprintf("process %d of segment %d", m.processCount, segmentIndex), segmentIndex: segmentIndex,
		checkpointPath: segment.checkpointPath, startTime: time.Now(), killed: make(chan struct{}), exited: make(chan struct{}),
	}
	for _, c := range []*cluster{m.source, m.destination} {
		if c != nil {
			client, network := c.connect(p.chooseFault)
			p.clients, p.networks = append(p.clients, client), append(p.networks, network)
		}
	}
	m.logEvent("%s starts", p.name)
	segment.isDone, m.processes = false, append(m.processes, p)
	ctx, cancel := context.WithCancel(m.Context())
	go func() {
		select {
		case <-p.killed:
		case <-ctx.Done():
		}
		for _, client := range p.clients {
			_ = client.Close()
		}
		cancel()
	}()
	command, workerCount, hasRateLimit := m.command, 1+m.random.drawNumber(3), m.random.drawChance(70)
	go func() {
		defer close(p.exited)
		defer cancel()
		p.err, p.exitTime = p.runCommand(ctx, command, workerCount, hasRateLimit), time.Now()
		p.undoSavesAfterKill()
	}()
	return p
}

func (p *process) runCommand(ctx context.Context, command jobCommand, workerCount int, hasRateLimit bool) error {
	m := p.model
	settings := newJobProcess(p.segmentIndex, command.segmentCount)
	settings.Progress = p
	if hasRateLimit {
		settings.Limiter = ratelimit.New(float64(len(m.keys)) / 10)
	}
	if m.export == nil {
		_, err := copyjob.Copy(ctx, p.clients[0], p.clients[1], copyjob.CopyOptions{
			CheckpointPath: p.checkpointPath, JobID: command.jobID, Delete: command.deletes, Overwrite: command.overwrites, Follow: command.follows,
			MaxDeletes: command.maxDeletes, Workers: workerCount, MaxCheckpointAge: maxCheckpointAge, Process: settings,
		})
		return err
	}
	options := importjob.ImportOptions{CheckpointPath: p.checkpointPath, JobID: command.jobID, Workers: workerCount, MaxCheckpointAge: maxCheckpointAge, Process: settings}
	if m.textPath != "" {
		input, err := os.Open(m.textPath)
		if err != nil {
			return err
		}
		defer input.Close()
		_, err = importjob.ImportText(ctx, p.clients[0], input, options)
		return err
	}
	if command.deletes {
		options.Mode, options.MaxDeletes = importjob.ImportDelete, command.maxDeletes
	} else if command.overwrites {
		options.Mode = importjob.ImportOverwrite
	}
	return runImport(ctx, p.clients[0], m.export, options)
}

// Write receives the notices of the process.
func (p *process) Write(text []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.notices.Write(text)
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// kill is SIGKILL: the process sends nothing more, and its later saves of the checkpoint are undone.
func (p *process) kill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isKilled || p.hasExited() {
		return
	}
	for _, network := range p.networks {
		network.Kill()
	}
	p.isKilled = true
	p.checkpointAtKill, _ = os.ReadFile(p.checkpointPath)
	close(p.killed)
}

func (p *process) undoSavesAfterKill() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.checkpointAtKill != nil {
		temporaryPath := p.checkpointPath + p.name
		require.NoError(p.model, os.WriteFile(temporaryPath, p.checkpointAtKill, 0o600))
		require.NoError(p.model, os.Rename(temporaryPath, p.checkpointPath))
	}
}

// setPaused delays everything that the process sends and receives.
func (p *process) setPaused(isPaused bool) {
	for _, network := range p.networks {
		network.SetPaused(isPaused)
	}
}

func (p *process) chooseFault(sent request) requestFault {
	m := p.model
	p.mutex.Lock()
	if (sent.writesRecords || sent.changesHolds) && !p.isKilled {
		p.lastWriteTime = time.Now()
	}
	if sent.finishesSegment && !p.isKilled {
		m.recordFinishRequest(p.startTime, p.lastWriteTime)
	}
	p.mutex.Unlock()
	if sent.writesRecords && m.swapWithholding(false) {
		m.logEvent("%s at %+v: withhold after a release", p.name, sent)
		return faultWithhold
	}
	if !m.drawRequestFault(sent) {
		return faultNone
	}
	name := drawElement(m.random, m.requestFaults...)
	m.logEvent("%s at %+v: %s", p.name, sent, name)
	return requestFaults[name](p)
}

var requestFaults = map[string]func(*process) requestFault{
	"withhold":      func(*process) requestFault { return faultWithhold },
	"lose response": func(*process) requestFault { return faultLoseResponse },
	"reset":         func(*process) requestFault { return faultReset },
	"kill": func(p *process) requestFault {
		p.kill()
		return faultDrop
	},
	"withhold and kill": func(p *process) requestFault {
		p.kill()
		return faultWithhold
	},
	"kill after sending": func(p *process) requestFault {
		time.AfterFunc(time.Nanosecond, p.kill)
		return faultNone
	},
	"pause": func(p *process) requestFault {
		time.AfterFunc(time.Nanosecond, func() { p.setPaused(true) })
		time.AfterFunc(p.model.drawDuration(), func() { p.setPaused(false) })
		return faultNone
	},
	"pause across an event": func(p *process) requestFault {
		time.AfterFunc(time.Nanosecond, func() { p.setPaused(true) })
		return faultNone
	},
}
