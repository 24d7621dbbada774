package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	pollInterval = 20 * time.Millisecond
	// terminateTimeout bounds the wait for a graceful shutdown.
	terminateTimeout = 30 * time.Second
	logTailSize      = 4 << 10
)

// Node is one server. It keeps its addresses and its data directory across restarts.
type Node struct {
	Address       string
	HTTPAddress   string
	DataDirectory string
	// LogPath is the file that receives the output of every run of the server.
	LogPath string
	// Binary is the executable of the next Start.
	Binary string
	// ExtraArguments follow Config.ExtraArguments at the next Start.
	ExtraArguments []string

	cluster   *Cluster
	index     int
	isGateway bool

	mutex   sync.Mutex
	process *process // The latest run, or nil before the first.
}

type process struct {
	*os.Process
	exited chan struct{}
	// waitError is set before exited is closed.
	waitError error
}

// Start starts the process, and returns when it answers /healthz. It does not wait for readiness,
// which can depend on other nodes.
func (n *Node) Start(ctx context.Context) error {
	if err := n.startProcess(); err != nil {
		return fmt.Errorf("start node %s: %w", n.Address, err)
	}
	return n.waitForPath(ctx, "/healthz")
}

// WaitUntilReady returns when the node answers /readyz with 200. It fails if the process exits.
func (n *Node) WaitUntilReady(ctx context.Context) error { return n.waitForPath(ctx, "/readyz") }

// PID returns the process ID, or 0 if the node is not running.
func (n *Node) PID() int {
	if process := n.getProcess(); process.isRunning() {
		return process.Pid
	}
	return 0
}

// Exited returns a channel that is closed when the latest process has exited.
func (n *Node) Exited() <-chan struct{} { return n.getProcess().exited }

// Kill sends SIGKILL, and waits for the process to exit. It accepts a node that is not running.
func (n *Node) Kill() error {
	process := n.getProcess()
	if !process.isRunning() {
		return nil
	}
	if err := process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-process.exited
	return nil
}

// Terminate sends SIGTERM, and waits for the process to exit. It fails unless the exit code is 0.
func (n *Node) Terminate() error {
	process := n.getProcess()
	if err := n.sendSignal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-process.exited:
		return process.waitError
	case <-time.After(terminateTimeout):
		return errors.Join(fmt.Errorf("node %s did not exit within %s of SIGTERM", n.Address, terminateTimeout), n.Kill())
	}
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

// GetURL returns the URL of path on the HTTP address of the node.
func (n *Node) GetURL(path string) string {
	if n.cluster.config.CertsDirectory != "" && !n.isGateway {
		return "https://" + n.HTTPAddress + path
	}
	return "http://" + n.HTTPAddress + path
}

// ReadLogTail returns the end of the log, for error messages.
func (n *Node) ReadLogTail() string {
	log, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailSize):])
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) sendSignal(signal syscall.Signal) error {
	process := n.getProcess()
	if !process.isRunning() {
		return fmt.Errorf("node %s is not running", n.Address)
	}
	return process.Signal(signal)
}

// GetRuntimeDirectory returns the directory of the node's boot marker. Removing it acts as a reboot.
func (n *Node) GetRuntimeDirectory() string {
	return filepath.Join(n.cluster.runtimeDirectory, strings.ReplaceAll(n.Address, ":", "-"))
}

func (n *Node) buildCommandLine() []string {
	if n.isGateway {
		return n.buildGatewayCommandLine()
	}
	config := n.cluster.config
	arguments := []string{
		n.Binary, "server", "--data-dir", n.DataDirectory, "--listen", n.Address, "--http-listen", n.HTTPAddress,
		"--join", strings.Join(n.cluster.joinAddresses, ","), "--exit-on-stdin-close",
	}
	if len(config.Zones) > 0 {
		arguments = append(arguments, "--zone", config.Zones[n.index%len(config.Zones)])
	}
	if config.CertsDirectory != "" {
		arguments = append(arguments, "--certs-dir", config.CertsDirectory)
	} else if len(config.Hosts) > 0 {
		arguments = append(arguments, "--insecure")
	}
	if config.WrapCommand != nil {
		arguments = slices.Concat(config.WrapCommand(n.index), arguments)
	}
	return slices.Concat(arguments, config.ExtraArguments, n.ExtraArguments)
}

func (n *Node) startProcess() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process.isRunning() {
		return errors.New("it is already running")
	}
	log, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	commandLine := n.buildCommandLine()
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Env = append(os.Environ(), "TELWICK_RUNTIME_DIR="+n.GetRuntimeDirectory(), "TELWICK_CLUSTER_NAME="+n.cluster.config.getClusterName())
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newProcessAttributes()
	// The command holds the write end until Wait returns, or until this process ends.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	started, process := make(chan error), &process{exited: make(chan struct{})}
	go func() {
		// Linux sends the parent-death signal when the creating thread exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			process.waitError = command.Wait()
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	process.Process, n.process = command.Process, process
	return nil
}

func (n *Node) waitForPath(ctx context.Context, path string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	process := n.getProcess()
	for {
		err := n.checkPath(ctx, path)
		if err == nil {
			return nil
		}
		select {
		case <-process.exited:
			return fmt.Errorf("node %s exited (%v); its log ends:\n%s", n.Address, process.waitError, n.ReadLogTail()) //nolint:errorlint // waitError may be nil.
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w: %w; the log ends:\n%s", n.GetURL(path), ctx.Err(), err, n.ReadLogTail())
		case <-time.After(pollInterval):
		}
	}
}

func (n *Node) checkPath(ctx context.Context, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.GetURL(path), nil)
	if err != nil {
		return err
	}
	response, err := n.cluster.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return err
}
