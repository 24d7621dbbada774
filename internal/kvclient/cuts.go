package kvclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	// DefaultCutTTL is the TTL of a cut for which none is given.
	DefaultCutTTL = time.Hour
	// MinCutTTL is the shortest TTL.
	MinCutTTL = time.Second
	// cutIDLength is the number of hexadecimal digits in the ID of a cut.
	cutIDLength = 16
)

var (
	// ErrCutLost reports a cut that has expired, was deleted or never existed, or a position of which no pin remains.
	ErrCutLost error = pb.NewCutError(pb.CutFailure_CUT_FAILURE_LOST, "the cut is lost")
	// ErrCutUnavailable reports that no cut could be made within Config.Timeout. It wraps ErrUnavailable.
	ErrCutUnavailable = fmt.Errorf("%w: no cut can be made", ErrUnavailable)
	// ErrNoRoomForCut reports that the nodes' disks or memory, or the number of cuts, admit no further one. It wraps ErrDiskFull.
	ErrNoRoomForCut = fmt.Errorf("%w: the cut does not fit", ErrDiskFull)
	// ErrCutsUnsupported reports a cluster below feature level 2. It wraps ErrInvalidArgument.
	ErrCutsUnsupported = fmt.Errorf("%w: the cluster has no cuts", ErrInvalidArgument)
)

// Cut is a state of the cluster that scans can read: if write B was sent after write A was acknowledged or
// read, and B is in the cut, then so is A.
type Cut struct {
	ID string `json:"id"`
	// Time and Expires are from the median of the nodes' clocks.
	Time    time.Time `json:"time"`
	Expires time.Time `json:"expires"`
	// Interval is the range that the cut holds.
	Interval position.Interval `json:"-"`
	// IsShared is true for a cut of CutOptions.MaxSharedAge.
	IsShared bool `json:"-"`
	// LongestPause is the longest time for which a node has held its writes to make the cut.
	LongestPause time.Duration `json:"-"`
}

// CutOptions describes a new cut. The zero value holds the whole order for DefaultCutTTL.
type CutOptions struct {
	// TTL is how long the cut lasts unless it is renewed, up to the setting max-cut-age.
	TTL time.Duration
	// Interval and Prefix limit the range as in ScanOptions. Only the leaders of that range pause.
	Interval *position.Interval
	Prefix   []byte
	// IsShort reserves no room for a second copy of the stores. The cut is lost if a disk fills.
	IsShort bool
	// MaxSharedAge, unless it is 0, asks for a short cut that all such callers share: the latest, if it is younger
	// than this, and otherwise a new one. So the cut may lack writes that preceded the call. The last six shared cuts
	// of a range remain, each for its TTL. A renewal keeps an older one. If a node lacks memory for a new one, the one that
	// expires first is deleted. Callers must not delete or release them.
	MaxSharedAge time.Duration
	// FailsIfDelayed returns a *CutDelayError instead of waiting until the nodes admit another pause.
	FailsIfDelayed bool
}

// CutDelayError reports that no cut can be made within Delay.
type CutDelayError struct {
	Delay time.Duration
	cause error
}

func (e *CutDelayError) Error() string { return e.cause.Error() }

// CreateCut returns a cut that holds every write that was acknowledged before the call.
func (c *Client) CreateCut(ctx context.Context, options CutOptions) (Cut, error) {
	scope := ScanOptions{Interval: options.Interval, Prefix: options.Prefix}
	ttlMs, err := convertCutTTL(options.TTL)
	if err := cmp.Or(err, scope.validate()); err != nil {
		return Cut{}, err
	}
	interval := scope.getInterval().Intersect(position.OfPrefix(options.Prefix))
	if interval.IsEmpty() {
		return Cut{}, wrapf(ErrInvalidArgument, "the range of the cut is empty")
	}
	request := &pb.CutRequest{
		RequestId: rand.Uint64() | 1, TtlMs: ttlMs, Range: pb.EncodeSet(position.NewSet(interval)), IsShort: options.IsShort, MaxSharedAgeMs: options.MaxSharedAge.Milliseconds(),
	}
	isShort := options.IsShort || request.MaxSharedAgeMs > 0
	var delay time.Duration
	record, err := callForCut(ctx, c, wire.MethodCreateCut, request, func(refusal *pb.Error) bool {
		if options.FailsIfDelayed && refusal.Code == pb.Code_CODE_OVERLOADED {
			delay = time.Duration(refusal.RetryAfterMs) * time.Millisecond
			return delay > 0
		}
		return refusal.CutFailure == pb.CutFailure_CUT_FAILURE_NO_ROOM && !isShort // Other short cuts soon make room.
	})
	switch {
	case err == nil:
		return newCut(record), nil
	case delay > 0:
		return Cut{}, &CutDelayError{delay, err}
	case errors.Is(err, ErrDiskFull) && !errors.Is(err, ErrNoRoomForCut):
		return Cut{}, replaceClass(err, ErrNoRoomForCut)
	case errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded):
		return Cut{}, replaceClass(err, ErrCutUnavailable)
	}
	return Cut{}, err
}

// reclassifiedError has the class of a cut's error in place of a general one.
type reclassifiedError struct{ class, cause error }

func replaceClass(cause, class error) error { return reclassifiedError{class, cause} }

func (e reclassifiedError) Error() string {
	return e.class.Error() + strings.TrimPrefix(e.cause.Error(), findClass(e.cause).Error())
}

func (e reclassifiedError) Unwrap() []error { return []error{e.class, e.cause} }

// GetCut returns the record of a cut, or ErrCutLost. Its pins may be lost all the same.
func (c *Client) GetCut(ctx context.Context, id string) (Cut, error) {
	return c.updateCut(ctx, id, &pb.CutUpdate{})
}

// RenewCut makes a cut last for ttl from now, up to the setting max-cut-age. Zero means DefaultCutTTL.
func (c *Client) RenewCut(ctx context.Context, id string, ttl time.Duration) (Cut, error) {
	ttlMs, err := convertCutTTL(ttl)
	if err != nil {
		return Cut{}, err
	}
	return c.updateCut(ctx, id, &pb.CutUpdate{TtlMs: ttlMs})
}

// KeepCut renews a cut for ttl, three times in each ttl, until stop is called or ctx ends. A page reports a cut that it fails to keep.
func (c *Client) KeepCut(ctx context.Context, id string, ttl time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for wakeup.Sleep(ctx, max(cmp.Or(ttl, DefaultCutTTL), MinCutTTL)/3) == nil {
			if _, err := c.RenewCut(ctx, id, ttl); errors.Is(err, ErrCutLost) {
				return
			}
		}
	})
	return func() {
		cancel()
		renewer.Wait()
	}
}

// ReleaseCutIntervals frees the files of intervals, whose pages may then fail with ErrCutLost. The cut ends with the
// last of its range. Only the 4,096 longest intervals are remembered, so each call should name all that are finished.
func (c *Client) ReleaseCutIntervals(ctx context.Context, id string, intervals ...position.Interval) error {
	_, err := c.updateCut(ctx, id, &pb.CutUpdate{Released: pb.EncodeReleasedSet(position.NewSet(intervals...))})
	return ignoreLostCut(err)
}

// DeleteCut releases a cut. It succeeds if the cut has already ended.
func (c *Client) DeleteCut(ctx context.Context, id string) error {
	_, err := c.updateCut(ctx, id, &pb.CutUpdate{Deletes: true})
	return ignoreLostCut(err)
}

func ignoreLostCut(err error) error {
	if errors.Is(err, ErrCutLost) {
		return nil
	}
	return err
}

// ListCuts returns the cuts, oldest first.
func (c *Client) ListCuts(ctx context.Context) ([]Cut, error) {
	list, err := callForCut(ctx, c, wire.MethodListCuts, &pb.Empty{}, nil)
	if err != nil {
		return nil, err
	}
	cuts := make([]Cut, len(list.GetCuts()))
	for i, record := range list.GetCuts() {
		cuts[i] = newCut(record)
	}
	return cuts, nil
}

func (c *Client) updateCut(ctx context.Context, id string, update *pb.CutUpdate) (_ Cut, err error) {
	if update.CutId, err = parseCutID(id); err != nil {
		return Cut{}, err
	}
	record, err := callForCut(ctx, c, wire.MethodUpdateCut, update, nil)
	if err != nil {
		return Cut{}, err
	}
	return newCut(record), nil
}

// callForCut returns the controller's answer, with a public error. endsCall, unless nil, selects retryable refusals that are final.
func callForCut[Request, Response proto.Message](ctx context.Context, c *Client, method wire.Method[Request, Response], request Request,
	endsCall func(*pb.Error) bool) (response Response, err error) {
	if err := c.checkCutsAreSupported(ctx); err != nil {
		return response, err
	}
	isFinal := func(err error) bool {
		refusal := pb.ToError(err)
		return (endsCall != nil && endsCall(refusal)) || (!refusal.IsRetryable() && refusal.Code != pb.Code_CODE_INTERNAL)
	}
	response, err = controllerCall[Request, Response]{client: c, method: method, request: request, isFinal: isFinal}.run(ctx)
	if refusal, isRefusal := err.(*pb.Error); isRefusal && isFinal(refusal) { //nolint:errorlint // The error of a timeout wraps the last refusal.
		err = classifyCutError(refusal)
	}
	return response, err
}

func classifyCutError(refusal *pb.Error) error {
	switch refusal.CutFailure {
	case pb.CutFailure_CUT_FAILURE_LOST:
		return wrapf(ErrCutLost, "%v", refusal)
	case pb.CutFailure_CUT_FAILURE_NO_ROOM:
		return wrapf(ErrNoRoomForCut, "%v", refusal)
	case pb.CutFailure_CUT_FAILURE_UNSUPPORTED:
		return wrapf(ErrCutsUnsupported, "%v", refusal)
	default:
		return classifyError(refusal)
	}
}

func (c *Client) checkCutsAreSupported(ctx context.Context) error {
	return c.requireLevel2(ctx, "a cut", ErrCutsUnsupported)
}

func newCut(record *pb.Cut) Cut {
	return Cut{
		ID: pb.FormatCutID(record.Id), Time: time.UnixMilli(record.TimeMs).UTC(), Expires: time.UnixMilli(record.ExpiryTimeMs).UTC(),
		Interval: pb.DecodeRange(record.Range), IsShared: record.IsShared, LongestPause: time.Duration(record.LongestPauseUs) * time.Microsecond,
	}
}

func convertCutTTL(ttl time.Duration) (ttlMs int64, err error) {
	if ttl != 0 && ttl < MinCutTTL {
		return 0, wrapf(ErrInvalidArgument, "the TTL of the cut is %v; expected at least %v", ttl, MinCutTTL)
	}
	return cmp.Or(ttl, DefaultCutTTL).Milliseconds(), nil
}

// ValidateCutID returns ErrInvalidArgument unless id has the form of Cut.ID.
func ValidateCutID(id string) error {
	_, err := parseCutID(id)
	return err
}

func parseCutID(id string) (uint64, error) {
	number, err := strconv.ParseUint(id, 16, 64)
	if err != nil || len(id) != cutIDLength {
		return 0, wrapf(ErrInvalidArgument, "the cut ID is %.40q; expected %d hexadecimal digits", id, cutIDLength)
	}
	if number == 0 { // In a request, 0 means no cut.
		return 0, wrapf(ErrCutLost, "cut %s never existed", id)
	}
	return number, nil
}
