package controller

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/jobrecord"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// loadTimeout bounds the start of a controller.
const loadTimeout = 30 * time.Second

// Node is the set of replicas in this process. *node.Node implements it.
type Node interface {
	Store
	GetSystemTerm() (term uint64, isLeader bool)
}

// HostConfig configures a Host.
type HostConfig struct {
	// Address is the node's advertised address.
	Address string
	// GetTimeline returns the node's timeline, which does not change while the node runs its replicas.
	GetTimeline func() *pb.Timeline
	// Router holds the node's copy of the directory, which Publish updates.
	Router  *rpc.Router
	Publish func(*pb.DirectoryUpdate)
	// OnStart is called when a controller has begun to serve.
	OnStart func()
	// GetLeaseAge supplies ReportResponse.LeaseAgeMs.
	GetLeaseAge func() time.Duration
	ReleaseLock jobrecord.LockReleaser
	// Clock holds the time that the node has from its last controller. A new one continues it.
	Clock  *clusterclock.Estimate
	Logger *slog.Logger
}

// Host runs the controller while its node leads the system partition. It is safe for concurrent use.
type Host struct {
	config     HostConfig
	current    atomic.Pointer[Controller]
	termSignal wakeup.Signal
}

// NewHost returns a host without a controller.
func NewHost(config HostConfig) *Host { return &Host{config: config, termSignal: wakeup.NewSignal()} }

// HasController reports whether the controller runs on this node.
func (h *Host) HasController() bool { return h.current.Load() != nil }

// CheckLeadership starts or stops the controller if the leader of the system partition has changed.
func (h *Host) CheckLeadership(node Node) {
	if _, isLeader := node.GetSystemTerm(); isLeader || h.current.Load() != nil {
		h.termSignal.Notify()
	}
}

// Run runs a controller for each term in which node leads the system partition, until ctx ends.
func (h *Host) Run(ctx context.Context, node Node) {
	for {
		select {
		case <-h.termSignal:
		case <-ctx.Done():
			return
		}
		if term, isLeader := node.GetSystemTerm(); isLeader {
			h.superviseController(ctx, node, term)
		}
	}
}

// superviseController returns when the term has ended or the controller has failed.
func (h *Host) superviseController(ctx context.Context, node Node, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- h.runController(ctx, node, term) }()
	for {
		select {
		case <-h.termSignal:
			if currentTerm, isLeader := node.GetSystemTerm(); !isLeader || currentTerm != term {
				cancel()
			}
		case err := <-done:
			if ctx.Err() == nil {
				h.config.Logger.Warn("the controller failed", "term", term, "error", err)
			} else {
				h.config.Logger.Info("the controller stopped", "term", term)
				h.termSignal.Notify()
			}
			return
		}
	}
}

func (h *Host) runController(ctx context.Context, node Node, term uint64) error {
	loadContext, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	clock := h.config.Clock.Clone()
	if _, isKnown := clock.Get(); !isKnown {
		measureClock(ctx, h.config.Router, clock)
	}
	current, err := Load(loadContext, Config{
		Store: node, Term: term, Timeline: h.config.GetTimeline(), Router: h.config.Router, Publish: h.config.Publish,
		ReleaseLock: h.config.ReleaseLock, Clock: clock, Logger: h.config.Logger,
	})
	if err != nil {
		return err
	}
	if clock.GetSkew() != 0 { // The other clocks may have stepped too, or this machine has slept.
		measureClock(ctx, h.config.Router, clock)
	}
	var tracker sync.WaitGroup
	defer tracker.Wait()
	trackContext, stopTracker := context.WithCancel(ctx)
	defer stopTracker()
	tracker.Go(func() { trackClock(trackContext, h.config.Router, clock) })
	h.config.Logger.Info("the controller started", "term", term)
	h.current.Store(current)
	defer h.current.Store(nil)
	h.config.OnStart()
	return current.Run(ctx)
}

// Register serves the methods of the controller on server.
func (h *Host) Register(server *wire.Server) {
	handleOnController(h, server, wire.MethodReport, func(current *Controller, ctx context.Context, report *pb.NodeReport) (*pb.ReportResponse, error) {
		response, err := current.HandleReport(ctx, report)
		if err == nil {
			response.LeaseAgeMs = uint32(h.config.GetLeaseAge().Milliseconds())
			if clock, isKnown := current.config.Clock.Get(); isKnown {
				response.ClusterTimeUnixNs = clock.Now().UnixNano()
			}
		}
		return response, err
	})
	handleOnController(h, server, wire.MethodRegister, (*Controller).Register)
	handleOnController(h, server, wire.MethodSetSetting, (*Controller).SetSetting)
	handleOnController(h, server, wire.MethodGetSettings, (*Controller).GetSettings)
	handleOnController(h, server, wire.MethodClaimReadOnly, (*Controller).ClaimReadOnly)
	handleOnController(h, server, wire.MethodStartMaintenance, (*Controller).StartMaintenance)
	handleOnController(h, server, wire.MethodStopMaintenance, (*Controller).StopMaintenance)
	h.registerCutMethods(server)
	h.registerJobMethods(server)
	handleOnController(h, server, wire.MethodDrain, (*Controller).Drain)
	handleOnController(h, server, wire.MethodRecordLoss, (*Controller).RecordLoss)
	handleOnController(h, server, wire.MethodRecommission, (*Controller).Recommission)
}

// handleOnController serves method with the running controller, or redirects the caller.
func handleOnController[Request, Response proto.Message](h *Host, server *wire.Server, method wire.Method[Request, Response],
	handle func(*Controller, context.Context, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		if current := h.current.Load(); current != nil {
			return handle(current, ctx, request)
		}
		redirect := pb.Errorf(pb.Code_CODE_NOT_LEADER, "the node at %s does not run the controller; the system partition may have no quorum", h.config.Address)
		if route := h.config.Router.Table.GetRoute(pb.SystemPartitionID); route != nil {
			redirect.Routes = []*pb.Route{route}
		}
		return response, redirect
	})
}
