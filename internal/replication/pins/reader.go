package pins

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// Reader reads one page of a pin. It needs no read barrier, since a pin never changes, and holds no resources.
type Reader struct {
	pin       *statemachine.Pin
	watermark *pb.Watermark
	noPinErr  func() error
	// onPage gets the record count of each page.
	onPage func(int)
	// onDamage gets the error for which the reader has closed the pin.
	onDamage func(error)
}

// OpenReader returns the reader of the pin that has the position from of a cut.
func (t *Table) OpenReader(cutID uint64, from position.Position, onPage func(int), onDamage func(error)) (*Reader, error) {
	newNoPinError := func() error {
		return pb.NewCutError(pb.CutFailure_CUT_FAILURE_NO_PIN, "the node has no pin of cut %s at position %v", pb.FormatCutID(cutID), from)
	}
	found := t.Find(cutID, from)
	if found == nil {
		return nil, newNoPinError()
	}
	return &Reader{pin: found, watermark: proto.CloneOf(found.Watermark), noPinErr: newNoPinError, onPage: onPage, onDamage: onDamage}, nil
}

// GetWatermark describes the replica at the cut.
func (r *Reader) GetWatermark() *pb.Watermark { return r.watermark }

// GetHolds returns the holds of the replica at the cut.
func (r *Reader) GetHolds() *hold.Table { return r.pin.Holds }

// AddHead is statemachine.History.AddHead.
func (r *Reader) AddHead(watermark *pb.Watermark) *pb.Watermark {
	return r.pin.History.AddHead(watermark)
}

// Continues is statemachine.History.Continues.
func (r *Reader) Continues(since *pb.ChangeRequest) bool { return r.pin.History.Continues(since) }

// ReadPage returns the records in [interval.Start, next), and no routes.
func (r *Reader) ReadPage(interval position.Interval, options storage.PageOptions) (body *page.Body, next position.Position, routes []*pb.Route, err error) {
	body, next, err = r.readView(interval, func(view *storage.View) (*page.Body, position.Position, error) { return view.ReadPage(options) })
	return body, next, nil, err
}

// ReadChanges is ReadPage for the changes since a watermark that GetWatermark continues.
func (r *Reader) ReadChanges(interval position.Interval, options storage.PageOptions, request *pb.ChangeRequest) (body *page.Body,
	deletions page.Deletions, next position.Position, routes []*pb.Route, err error) {
	body, next, err = r.readView(interval, func(view *storage.View) (body *page.Body, next position.Position, err error) {
		body, deletions, next, err = view.ReadChanges(options, r.pin.Recent.NewChangeOptions(request))
		return body, next, err
	})
	return body, deletions, next, nil, err
}

// readView closes a pin that is damaged. That says nothing about the live replica, which may have other files.
func (r *Reader) readView(interval position.Interval, read storage.PageReader) (body *page.Body, next position.Position, err error) {
	view, err := r.pin.Records.OpenView(interval)
	if err == nil {
		body, next, err = view.ReadAndClose(read)
	}
	switch {
	case err == nil:
		r.onPage(body.RecordCount())
		return body, next, nil
	case storage.IsTemporary(err):
		return nil, next, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node failed to read a pin: %v", err)
	case !errors.Is(err, storage.ErrNotPinned):
		r.pin.Records.Close()
		r.onDamage(err)
	}
	return nil, next, r.noPinErr()
}
