package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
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

// parseHistoryQuery returns the range and the timeout of request. It accepts the parameter history unless that is nil.
func parseHistoryQuery(request *http.Request, maxTimeout time.Duration, history *string) (position.Interval, time.Duration, error) {
	var parameters scanrange.Parameters
	var timeoutMs uint32
	queryErr := parseQuery(request.URL.RawQuery, func(name, value string) (err error) {
		switch {
		case name == "prefix":
			parameters.Prefix = []byte(value)
		case name == "segment":
			parameters.Segment = value
		case name == "timeout_ms":
			timeoutMs, err = parseUpperBound(value)
		case name == "history" && history != nil:
			*history = value
		default:
			err = errors.New("expected prefix, segment or timeout_ms, or history in a verification")
		}
		return err
	})
	interval, err := parameters.Resolve()
	return interval, time.Duration(lowerLimit(timeoutMs, int(maxTimeout.Milliseconds()))) * time.Millisecond, cmp.Or(queryErr, err)
}

// historyList is the response to /v1/histories.
type historyList struct {
	Histories []rangeHistoryEntry `json:"histories"`
	// IsPartial is true if a partition has not answered, so that a later list may have more.
	IsPartial bool `json:"is_partial"`
	// HasWitnesses tells that the histories also cover such a partition, unlike those of release 0.3.0.
	HasWitnesses bool `json:"has_witnesses"`
	// Recoveries holds those that preceded the request.
	Recoveries json.RawMessage `json:"recoveries"`
}

// serveHistories lists the histories of a range.
func (g *Gateway) serveHistories(response http.ResponseWriter, request *http.Request) error {
	interval, timeout, err := parseHistoryQuery(request, watermark.InitialTimeout, nil)
	if err != nil {
		return err
	}
	routes, err := g.findRoutes(request.Context(), interval)
	if err != nil {
		return err
	}
	lease := &lease{budget: g.batchMemory}
	if size := int64(len(routes) * partitionHistoryCost); size > maxUnleasedSize {
		if lease, err = g.batchMemory.acquire(request.Context(), request.RemoteAddr, 2*size); err != nil {
			return err
		}
	}
	defer lease.release()
	list, err := g.fetchHistoryList(request.Context(), interval, routes, timeout)
	if err != nil {
		return err
	}
	body, err := json.Marshal(list)
	if err == nil {
		writeLeasedBody(response, getHTTPConn(request), jsonContentType, append(body, '\n'), lease)
	}
	return err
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
		Recoveries: appendJSONRecoveries(nil, listRecoveries(routes, earlier...)),
	}, nil
}

func (g *Gateway) serveHistoryVerification(response http.ResponseWriter, request *http.Request) error {
	var text string
	interval, timeout, err := parseHistoryQuery(request, historyTimeout, &text)
	if err != nil {
		return err
	}
	history, err := parseRangeHistory(text)
	if err == nil {
		err = g.verifyHistory(request.Context(), history, interval, timeout)
	}
	if err == nil {
		writeBody(response, jsonContentType, []byte("{}\n"))
	}
	return err
}
