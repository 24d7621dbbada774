package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// A range history is rangeHistoryPrefix, the cluster ID, a dot, and the unpadded URL-safe base64 of its
// time in Unix microseconds, its packed heads and the CRC-32 of both. One with a restore marker has
// markerHistoryPrefix, and after the time one byte with the index of the marker's head.
const (
	rangeHistoryPrefix   = "h1."
	markerHistoryPrefix  = "h2."
	rangeHistoryTimeSize = 8
	// These bound the requests of one verification, and the length of its URL.
	maxRangeHeadCount = 64
	maxRangeKeySize   = 2 << 10
	// partitionHistoryCost stands for the memory of one partition in a listing, in bytes.
	partitionHistoryCost = 256
)

func (h seenHistory) formatRange() string {
	prefix, payload := rangeHistoryPrefix, binary.BigEndian.AppendUint64(nil, uint64(h.time.UnixMicro()))
	if markerIndex := slices.IndexFunc(h.heads, h.isMarker); markerIndex >= 0 {
		prefix, payload = markerHistoryPrefix, append(payload, byte(markerIndex))
	}
	payload = watermark.PackHeads(payload, h.heads)
	payload = binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload))
	return prefix + h.clusterID + "." + base64.RawURLEncoding.EncodeToString(payload)
}

func parseRangeHistory(text string) (h seenHistory, err error) {
	rest, hasMarker := strings.CutPrefix(text, markerHistoryPrefix)
	clusterID, encoded, _ := strings.Cut(strings.TrimPrefix(rest, rangeHistoryPrefix), ".")
	payload, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil && len(payload) > rangeHistoryTimeSize+crc32.Size {
		h.clusterID, h.time = clusterID, time.UnixMicro(int64(binary.BigEndian.Uint64(payload)))
		packed := payload[rangeHistoryTimeSize : len(payload)-crc32.Size]
		if !hasMarker {
			h.heads, err = watermark.UnpackHeads(packed)
		} else if h.heads, err = watermark.UnpackHeads(packed[1:]); int(packed[0]) < len(h.heads) {
			h.markerPosition = &h.heads[packed[0]].Interval.Start
		}
	}
	// Encoding again checks the prefix and the checksum.
	if err != nil || len(h.heads) == 0 || len(h.heads) > maxRangeHeadCount || h.formatRange() != text {
		return seenHistory{}, newInvalidError("history is %.40q; expected one from /v1/histories", text)
	}
	return h, nil
}

// rangeHistoryEntry is an element of the response to /v1/histories.
type rangeHistoryEntry struct {
	position.Interval
	// IsComplete is false if the history lacks a partition of the interval.
	IsComplete bool   `json:"is_complete"`
	History    string `json:"history"`
}

// listEntries divides the heads of h, which are sorted, into entries that together cover interval.
func (h seenHistory) listEntries(interval position.Interval) []rangeHistoryEntry {
	entries := []rangeHistoryEntry{}
	for rest := h.heads; len(rest) > 0; {
		count := 0
		for keySize := 0; count < min(len(rest), maxRangeHeadCount) && keySize < maxRangeKeySize; count++ {
			keySize += len(rest[count].Interval.Start.Key()) + len(rest[count].Interval.End.Key())
		}
		h.heads, rest = rest[:count], rest[count:]
		part := interval
		if len(rest) > 0 {
			part.End, interval.Start = rest[0].Interval.Start, rest[0].Interval.Start
		}
		entries = append(entries, rangeHistoryEntry{Interval: part, IsComplete: h.coversInterval(part), History: h.formatRange()})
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
	// Recoveries holds those that preceded the request.
	Recoveries json.RawMessage `json:"recoveries"`
}

// serveHistories lists the histories of a range.
func (g *Gateway) serveHistories(response http.ResponseWriter, request *http.Request) error {
	interval, timeout, err := parseHistoryQuery(request, kvclient.InitialWatermarkTimeout, nil)
	if err != nil {
		return err
	}
	routes, err := g.findRoutes(interval)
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
	var h seenHistory
	store, err := g.getClient()
	if err == nil {
		h.clusterID, err = store.GetClusterID(ctx)
	}
	if err != nil {
		return historyList{}, err
	}
	h.time = time.Now()
	queryCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	fetched, unanswered := store.FetchAvailableWatermarks(queryCtx, interval), position.NewSet(interval)
	for _, w := range fetched {
		unanswered.Remove(w.Interval)
	}
	markerCtx, cancel := context.WithTimeout(ctx, timeout/2)
	defer cancel()
	marker, isWritten := store.WriteRestoreMarker(markerCtx, interval, unanswered.Intervals())
	if isWritten {
		h.markerPosition = &marker.HeadPosition
	}
	var watermarks watermark.Set
	watermarks.AddHead(marker)
	for _, w := range fetched {
		if w.Interval != marker.Interval || !marker.IsHeadShared {
			watermarks.AddHead(w)
		}
	}
	h.heads = watermarks.ListHeads()
	earlier := slices.DeleteFunc(fetched, func(w watermark.Watermark) bool { return w.MaxRecoveryTime.After(h.time) })
	return historyList{
		Histories: h.listEntries(interval), IsPartial: !unanswered.IsEmpty(), Recoveries: appendJSONRecoveries(nil, listRecoveries(routes, earlier...)),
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
		err = g.verifyHeads(request.Context(), history, interval, timeout)
	}
	if err == nil {
		writeBody(response, jsonContentType, []byte("{}\n"))
	}
	return err
}
