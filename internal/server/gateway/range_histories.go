package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

const (
	// maxRangeKeySize bounds the keys in the heads of an entry, and so the URL of its verification.
	maxRangeKeySize = 2 << 10
	// partitionHistoryCost stands for the memory of one partition in a listing, in bytes.
	partitionHistoryCost = 256
)

// rangeHistoryEntry is an element of the response to /v1/histories.
type rangeHistoryEntry struct {
	position.Interval
	// IsComplete is false if the history lacks a partition of the interval.
	IsComplete bool   `json:"is_complete"`
	History    string `json:"history"`
}

// listEntries divides the heads of h, which are sorted, into entries that together cover h.interval.
func (h seenHistory) listEntries(listTime time.Time) []rangeHistoryEntry {
	entries := []rangeHistoryEntry{}
	for heads, rest := h.heads, h.interval; !rest.IsEmpty(); rest.Start = h.interval.End {
		count := 0
		for keySize := 0; count < min(len(heads), maxRangeHeadCount-watermark.MaxWitnessCount) && keySize < maxRangeKeySize; count++ {
			keySize += len(heads[count].Interval.Start.Key()) + len(heads[count].Interval.End.Key())
		}
		h.heads, heads, h.interval = heads[:count], heads[count:], rest
		if len(heads) > 0 {
			h.interval.End = position.Max(heads[0].Interval.Start, rest.Start.Successor())
		}
		entries = append(entries, rangeHistoryEntry{Interval: h.interval, IsComplete: h.isCompleteIn(rest), History: h.formatRange(listTime)})
	}
	return entries
}

// parseHistoryQuery accepts the parameter history only if isVerification is true.
func parseHistoryQuery(query string, isVerification bool) (*telwickv1.VerifyHistoryRequest, error) {
	request := &telwickv1.VerifyHistoryRequest{}
	return request, parseQuery(query, func(name, value string) (err error) {
		switch {
		case name == "prefix":
			request.Prefix = []byte(value)
		case name == "segment":
			request.Segment = value
		case name == "timeout_ms":
			request.TimeoutMs, err = parseUpperBound(value)
		case name == "history" && isVerification:
			request.History = value
		default:
			err = errors.New("expected prefix, segment or timeout_ms, or history in a verification")
		}
		return err
	})
}

// historyRequest holds the fields that a listing and a verification share.
type historyRequest interface {
	GetPrefix() []byte
	GetSegment() string
	GetTimeoutMs() uint32
}

// resolveHistoryRequest returns the range and the timeout of request.
func resolveHistoryRequest(request historyRequest, maxTimeout time.Duration) (position.Interval, time.Duration, error) {
	interval, err := scanrange.Parameters{Prefix: request.GetPrefix(), Segment: request.GetSegment()}.Resolve()
	return interval, time.Duration(lowerLimit(request.GetTimeoutMs(), int(maxTimeout.Milliseconds()))) * time.Millisecond, err
}

// historyList is the response to /v1/histories.
type historyList struct {
	Histories []rangeHistoryEntry `json:"histories"`
	// IsPartial is true if a partition has not answered, so that a later list may have more.
	IsPartial bool `json:"is_partial"`
	// HasWitnesses tells that the histories also cover such a partition, unlike those of release 0.3.0.
	HasWitnesses bool `json:"has_witnesses"`
	// Recoveries holds those that preceded the request.
	Recoveries recoveryList `json:"recoveries"`
}

type recoveryList []*telwickv1.Recovery

// MarshalJSON gives the list the form that it has in a page.
func (l recoveryList) MarshalJSON() ([]byte, error) { return appendJSONRecoveries(nil, l), nil }

func (g *Gateway) serveHistories(response http.ResponseWriter, request *http.Request) error {
	query, err := parseHistoryQuery(request.URL.RawQuery, false)
	if err != nil {
		return err
	}
	list, lease, err := g.listHistories(request.Context(), request.RemoteAddr, query)
	if err != nil {
		return err
	}
	defer lease.release()
	body, err := json.Marshal(list)
	if err == nil {
		writeLeasedBody(response, getHTTPConn(request), jsonContentType, append(body, '\n'), lease)
	}
	return err
}

func (g *Gateway) callListHistories(ctx context.Context, caller grpcCaller, request *telwickv1.ListHistoriesRequest) (proto.Message, error) {
	list, lease, err := g.listHistories(ctx, caller.address.String(), request)
	if err != nil {
		return nil, err
	}
	response := &telwickv1.ListHistoriesResponse{IsPartial: list.IsPartial, Recoveries: list.Recoveries}
	for _, entry := range list.Histories {
		response.Histories = append(response.Histories,
			&telwickv1.RangeHistory{Start: entry.Start.Token(), End: entry.End.Token(), IsComplete: entry.IsComplete, History: entry.History})
	}
	return leasedResponse{Message: response, lease: lease, conn: caller.conn}, nil
}

// listHistories returns the histories of a range, and a lease that the caller must release unless there is an error.
func (g *Gateway) listHistories(ctx context.Context, caller string, request historyRequest) (historyList, *lease, error) {
	interval, timeout, err := resolveHistoryRequest(request, watermark.InitialTimeout)
	if err != nil {
		return historyList{}, nil, err
	}
	routes, err := g.findRoutes(ctx, interval)
	if err != nil {
		return historyList{}, nil, err
	}
	lease := &lease{budget: g.batchMemory}
	if size := int64(len(routes) * partitionHistoryCost); size > maxUnleasedSize {
		if lease, err = g.batchMemory.acquire(ctx, caller, 2*size); err != nil {
			return historyList{}, nil, err
		}
	}
	list, err := g.fetchHistoryList(ctx, interval, routes, timeout)
	if err != nil {
		lease.release()
	}
	return list, lease, err
}

// fetchHistoryList returns the heads of the partitions of interval that answer within timeout.
func (g *Gateway) fetchHistoryList(ctx context.Context, interval position.Interval, routes []*pb.Route, timeout time.Duration) (historyList, error) {
	h, listTime := seenHistory{interval: interval}, time.Now()
	store, err := g.getClient()
	if err == nil {
		h.clusterID, err = store.GetClusterID(ctx)
	}
	if err != nil {
		return historyList{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var witnessQuery sync.WaitGroup
	witnessQuery.Go(func() { h.witnesses = g.getWitnesses(ctx, store) })
	fetched, unanswered := store.FetchAvailableWatermarks(ctx, interval), position.NewSet(interval)
	witnessQuery.Wait()
	var seen watermark.Set
	for _, w := range fetched {
		unanswered.Remove(w.Interval)
		if w.IsHeadShared {
			seen.AddHead(w)
		}
	}
	if h.heads = seen.ListHeads(); !h.isCompleteIn(interval) && h.witnesses == (watermark.Witnesses{}) {
		return historyList{}, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a partition has not answered, and no node has reported its uptime")
	}
	earlier := slices.DeleteFunc(fetched, func(w watermark.Watermark) bool { return w.MaxRecoveryTime.After(listTime) })
	return historyList{
		Histories: h.listEntries(listTime), IsPartial: !unanswered.IsEmpty(), HasWitnesses: h.witnesses != watermark.Witnesses{},
		Recoveries: listRecoveries(routes, earlier...),
	}, nil
}

func (g *Gateway) serveHistoryVerification(response http.ResponseWriter, request *http.Request) error {
	query, err := parseHistoryQuery(request.URL.RawQuery, true)
	if err == nil {
		err = g.verifyRangeHistory(request.Context(), query)
	}
	if err == nil {
		writeBody(response, jsonContentType, []byte("{}\n"))
	}
	return err
}

func (s grpcService) VerifyHistory(ctx context.Context, request *telwickv1.VerifyHistoryRequest) (*telwickv1.VerifyHistoryResponse, error) {
	return &telwickv1.VerifyHistoryResponse{}, s.gateway.verifyRangeHistory(ctx, request)
}

func (g *Gateway) verifyRangeHistory(ctx context.Context, request *telwickv1.VerifyHistoryRequest) error {
	interval, timeout, err := resolveHistoryRequest(request, historyTimeout)
	if err != nil {
		return err
	}
	history, err := parseRangeHistory(request.History)
	if err != nil {
		return err
	}
	return g.verifyHistory(ctx, history, interval, timeout)
}
