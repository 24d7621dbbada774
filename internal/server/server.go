// Package server assembles one node from its parts, and keeps it running.
//
// The parts that depend on the data directory form an instance. When an instance fails, the server
// starts another in the same process: on the same data if the failure may be transient, and on an
// empty directory, under a new identity, if the data is corrupt or its identity was declared lost.
// Data is quarantined, never deleted. The HTTP listener outlives instances.
package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/base/version"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/membership"
	"github.com/telwick/telwick/internal/control/recovery"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/server/dashboard"
	"github.com/telwick/telwick/internal/server/gateway"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// The delay before each new instance doubles from minRestartDelay. Run gives up after
	// maxRestartCount instances in a row that each ran for less than stableRunTime.
	minRestartDelay = 250 * time.Millisecond
	maxRestartCount = 8
	stableRunTime   = time.Minute
	// maxFullDiskRestartCount bounds the delay, and not the attempts, while the disk has no space.
	maxFullDiskRestartCount = 4
	// maxUnreadableCount instances in a row, over at least 15 s, must fail on an unreadable table before the
	// state is quarantined. An error of the whole disk fails them earlier, on another file.
	maxUnreadableCount = 7
	stateCheckInterval = time.Second
)

type server struct {
	frontend
	directory *dataDirectory
	disk      *diskmonitor.Monitor
	metrics   serverMetrics
	// instance is nil between instances.
	instance atomic.Pointer[instance]
	// unstoredMarkers holds, by store ID, the markers that last only as long as the process. Only runInstances uses it.
	unstoredMarkers map[uint64]*lineage.Marker
	// lastClusterID outlives a data directory that is deleted while the node runs. Only runInstances uses it.
	lastClusterID string
}

// Run runs a node until ctx ends, and then hands its leaderships over and returns nil. It returns
// an error if the node cannot start or keeps failing. It changes no process-wide setting.
func Run(ctx context.Context, config Config) error {
	config.setDefaults()
	s := &server{frontend: frontend{config: config, memory: planMemory(config.Memory)}, unstoredMarkers: map[uint64]*lineage.Marker{}}
	s.handshakes = wire.NewHandshakeGate(s.yieldIfDue)
	if err := s.loadConfig(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	var err error
	s.connections, err = s.createConnectionLimits()
	if err != nil {
		return err
	}
	s.directory, err = openDataDirectory(config.FS, config.DataDirectory)
	if err != nil {
		return err
	}
	defer s.directory.lock.Close()
	if err := config.validateMarkers(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	config.Logger.Info("starting", "version", version.Get(), "listen", config.Listen, "http_listen", config.HTTPListen,
		"advertise", config.Advertise, "data_directory", config.DataDirectory, "memory_bytes", config.Memory, "tls", s.serverTLS != nil)

	s.metrics = s.registerMetrics()
	s.disk = diskmonitor.New(config.FS, config.DataDirectory, config.Registry, config.Logger)
	monitorCtx, stopMonitor := context.WithCancel(context.WithoutCancel(ctx))
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer stopMonitor()
	monitor.Go(func() { s.disk.Run(monitorCtx, s.failInstance) })
	go s.watchState(monitorCtx) // Run does not wait for it, because a stalled disk can block it.

	s.gateway = gateway.New(gateway.Config{
		GetClient: s.getClient, GetScheduler: s.getScheduler, FindRoutes: s.findRoutes,
		MemoryBudget: s.memory.gateway, Connections: s.connections.Gateway, Metrics: config.Registry, Logger: config.Logger,
	})
	defer s.gateway.Close()
	s.http, err = s.listenHTTP(s.checkReadiness, dashboard.NewHandlers(s.getStatus))
	if err != nil {
		return err
	}
	defer s.http.close()
	return s.runInstances(ctx)
}

func (s *server) loadConfig() error {
	if err := s.config.validate(); err != nil || s.config.CertsDirectory == "" {
		return err
	}
	return s.loadNodeCertificate()
}

func (s *server) runInstances(ctx context.Context) error {
	restartCount, unreadableCount := 0, 0
	for isFirst := true; ; isFirst = false {
		startTime := time.Now()
		hasOpened, err := s.runInstance(ctx)
		if !errors.Is(err, storage.ErrUnreadableTable) || time.Since(startTime) >= stableRunTime {
			unreadableCount = 0
		} else {
			unreadableCount++
		}
		switch {
		case errors.Is(err, errCloseTimeout), errors.Is(err, membership.ErrDuplicateIdentity), errors.Is(err, identity.ErrOutdatedBinary),
			errors.Is(err, membership.ErrPeerLevelTooLow), errors.Is(err, ErrInvalidConfig):
			return err
		case errors.Is(err, errShutDown):
			s.config.Logger.Info("stopped")
			return nil
		case errors.Is(err, recovery.ErrReopen):
			continue
		case isStateUnusable(err), unreadableCount == maxUnreadableCount:
			unreadableCount = 0
			path, moveErr := s.directory.quarantineState()
			if moveErr != nil {
				return fmt.Errorf("quarantine the data: %w, after: %w", moveErr, err)
			}
			s.metrics.quarantineCount.Inc()
			s.config.Logger.Error("data quarantined; the node starts empty with a new identity", "path", path, "error", err)
		case errors.Is(err, syscall.ENOSPC):
			// Exiting would free nothing, so the node waits for space, and says so in /readyz.
			s.http.start()
			restartCount = min(restartCount, maxFullDiskRestartCount)
		case unreadableCount > 0:
			s.http.start()
		case isFirst && !hasOpened:
			return err // An occupied port, a newer format or a permission needs the operator.
		}
		if time.Since(startTime) >= stableRunTime {
			restartCount = 0
		}
		if restartCount == maxRestartCount {
			return fmt.Errorf("the node failed %d times in a row: %w", restartCount+1, err)
		}
		delay := minRestartDelay << restartCount
		restartCount++
		s.metrics.restartCount.Inc()
		s.config.Logger.Error("node is out of service; reopening", "delay", delay, "error", err)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}

// isStateUnusable reports whether err proves that reopening the same data cannot help.
func isStateUnusable(err error) bool {
	causes := []error{storage.ErrCorrupt, raftlog.ErrCorrupt, identity.ErrCorruptFile, membership.ErrIdentityLost, errStateIncomplete}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// watchState fails an instance whose identity, log or store is deleted. Writes to its open files would keep succeeding.
func (s *server) watchState(ctx context.Context) {
	for wakeup.Sleep(ctx, stateCheckInterval) == nil {
		current := s.instance.Load()
		if current == nil {
			continue
		}
		err := errors.Join(s.directory.checkStateIsComplete(), current.engine.CheckBlockDirectory())
		if errors.Is(err, errStateIncomplete) || errors.Is(err, os.ErrNotExist) {
			// err is not wrapped: the next instance decides whether anything is left to quarantine.
			current.fail(errors.New(err.Error()))
		}
	}
}

func (s *server) failInstance(err error) {
	if current := s.instance.Load(); current != nil {
		current.fail(err)
	}
}

// getJoinedInstance returns the instance, or a retryable error unless it belongs to a cluster.
func (s *server) getJoinedInstance() (*instance, error) {
	current := s.instance.Load()
	switch {
	case current == nil && s.disk.IsFull():
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is opening its data, and its disk is nearly full")
	case current == nil:
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node is opening its data")
	case current.member.Identity().GetClusterId() == "":
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node has not joined a cluster; %s", current.member.DescribeJoinWait())
	}
	return current, nil
}

func (s *server) getClient() (*kvclient.Client, error) {
	current, err := s.getJoinedInstance()
	if err != nil {
		return nil, err
	}
	return current.client, nil
}

func (s *server) getScheduler() (*admission.Scheduler, error) {
	current, err := s.getJoinedInstance()
	if err != nil {
		return nil, err
	}
	return current.scheduler, nil
}

func (s *server) findRoutes(_ context.Context, interval position.Interval) ([]*pb.Route, error) {
	current, err := s.getJoinedInstance()
	if err != nil {
		return nil, err
	}
	return current.member.FindRoutes(interval), nil
}

func (s *server) getStatus(ctx context.Context) (*admin.Status, error) {
	current, err := s.getJoinedInstance()
	if err != nil {
		return nil, err
	}
	return current.admin.GetStatus(ctx)
}

// checkReadiness returns why the node is not ready, or nil.
func (s *server) checkReadiness() error {
	current, err := s.getJoinedInstance()
	if err != nil {
		return err
	}
	return current.checkReadiness()
}

func (s *server) isReady() bool { return s.checkReadiness() == nil }

func (s *server) yieldIfDue() {
	if i := s.instance.Load(); i != nil {
		i.scheduler.YieldIfDue()
	}
}
