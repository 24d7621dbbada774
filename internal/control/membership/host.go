package membership

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// hostController runs a controller for each term in which the node leads the system partition.
func (m *Member) hostController(ctx context.Context, node Node) {
	for {
		select {
		case <-m.hostSignal:
		case <-ctx.Done():
			return
		}
		if term, isLeader := node.GetSystemTerm(); isLeader {
			m.superviseController(ctx, node, term)
		}
	}
}

// superviseController returns when the term has ended or the controller has failed.
func (m *Member) superviseController(ctx context.Context, node Node, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- m.runController(ctx, node, term) }()
	for {
		select {
		case <-m.hostSignal:
			if currentTerm, isLeader := node.GetSystemTerm(); !isLeader || currentTerm != term {
				cancel()
			}
		case err := <-done:
			if ctx.Err() == nil {
				m.logger.Warn("the controller failed", "term", term, "error", err)
			} else {
				m.logger.Info("the controller stopped", "term", term)
				m.hostSignal.Notify()
			}
			return
		}
	}
}

func (m *Member) runController(ctx context.Context, node Node, term uint64) error {
	publish := func(update *pb.DirectoryUpdate) {
		update.ClusterId = m.state.Load().ClusterId
		m.applyUpdate(update)
	}
	loadContext, cancel := context.WithTimeout(ctx, 10*callTimeout)
	defer cancel()
	current, err := controller.Load(loadContext, controller.Config{Store: node, Term: term, Router: m.router, Publish: publish, Logger: m.logger})
	if err != nil {
		return err
	}
	m.logger.Info("the controller started", "term", term)
	m.controller.Store(current)
	defer m.controller.Store(nil)
	m.reportSignal.Notify()
	return current.Run(ctx)
}

func (m *Member) registerControllerHandlers(server *wire.Server) {
	handleOnController(m, server, wire.MethodReport, (*controller.Controller).HandleReport)
	handleOnController(m, server, wire.MethodRegister, (*controller.Controller).Register)
	handleOnController(m, server, wire.MethodSetSetting, (*controller.Controller).SetSetting)
	handleOnController(m, server, wire.MethodDrain, (*controller.Controller).Drain)
}

// handleOnController serves method with the running controller, or redirects the caller.
func handleOnController[Request, Response proto.Message](m *Member, server *wire.Server, method wire.Method[Request, Response],
	handle func(*controller.Controller, context.Context, Request) (Response, error),
) {
	method.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		if current := m.controller.Load(); current != nil {
			return handle(current, ctx, request)
		}
		redirect := pb.Errorf(pb.Code_CODE_NOT_LEADER, "the node at %s does not run the controller; the system partition may have no quorum", m.config.Address)
		if route := m.table.GetRoute(pb.SystemPartitionID); route != nil {
			redirect.Routes = []*pb.Route{route}
		}
		return response, redirect
	})
}
