package node

import (
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// ReadChanges is ReadPage for the changes since a watermark that GetWatermark continues.
func (r *Reader) ReadChanges(interval position.Interval, options storage.PageOptions, request *pb.ChangeRequest) (body *page.Body,
	deletions page.Deletions, next position.Position, routes []*pb.Route, err error) {
	changes := r.records.GetRecentWrites().NewChangeOptions(request)
	body, next, routes, err = r.readView(interval, func(view *storage.View) (body *page.Body, next position.Position, err error) {
		body, deletions, next, err = view.ReadChanges(options, changes)
		return body, next, err
	})
	return body, deletions, next, routes, err
}

// AddHead is statemachine.History.AddHead.
func (r *Reader) AddHead(watermark *pb.Watermark) *pb.Watermark {
	return r.records.GetHistory().AddHead(watermark)
}

// Continues is statemachine.History.Continues.
func (r *Reader) Continues(since *pb.ChangeRequest) bool {
	return r.records.GetHistory().Continues(since)
}
