package controller

import (
	"context"

	"github.com/telwick/telwick/internal/control/cuts"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func loadCuts(config Config, version uint64, records []page.Record) (*cuts.Coordinator, error) {
	write := func(ctx context.Context, mutations []*pb.Mutation) error {
		if len(mutations) == 0 {
			return writeBarrier(ctx, config)
		}
		return writeMutations(ctx, config, mutations)
	}
	return cuts.Load(cuts.Config{ControllerVersion: version, Write: write, Router: config.Router, Clock: config.Clock, Logger: config.Logger}, records)
}

func (h *Host) registerCutMethods(server *wire.Server) {
	cuts.RegisterRelay(server, h.config.Router)
	handleOnController(h, server, wire.MethodCreateCut, func(c *Controller, ctx context.Context, request *pb.CutRequest) (*pb.Cut, error) {
		return c.cuts.Create(ctx, request)
	})
	handleOnController(h, server, wire.MethodUpdateCut, func(c *Controller, ctx context.Context, update *pb.CutUpdate) (*pb.Cut, error) {
		return c.cuts.Update(ctx, update)
	})
	handleOnController(h, server, wire.MethodListCuts, func(c *Controller, ctx context.Context, _ *pb.Empty) (*pb.CutList, error) {
		return c.cuts.List(ctx)
	})
}
