package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// changeCursor is the progress of a change scan. Its token is the mark of the pages since the last
// watermark that it returned, so a caller gets one watermark for each partition, and not for each page.
type changeCursor struct {
	// pending is of the scope of the request, or has version 0.
	pending watermark.Mark
	// scope is that of the watermarks, and tokenScope that of the tokens.
	scope, tokenScope watermark.Scope
	end               position.Position
}

type changeEncoder func(*telwickv1.ScanChangesResponse) (*[]byte, error)

// newChangeCall returns the call, without caller and coding, that answers request through encode.
func (g *Gateway) newChangeCall(ctx context.Context, request *telwickv1.ScanChangesRequest, encode changeEncoder) (scanCall, error) {
	requested, err := scanrange.Parameters{Segment: request.Segment}.Resolve()
	if err != nil {
		return scanCall{}, err
	}
	clusterID, err := g.getClusterID(ctx)
	if err != nil {
		return scanCall{}, err
	}
	scope := watermark.NewScope(clusterID, request.Prefix)
	changes := &kvclient.ChangeOptions{ClusterID: clusterID, Fallback: page.ProofUnchangedKeys, IsAppliedInPlace: true}
	if request.Since != "" {
		since, err := parseSince(request.Since, scope)
		switch {
		case err != nil:
			return scanCall{}, newInvalidError("since: %v", err)
		case request.Segment != "":
			return scanCall{}, newInvalidError("since names its own range, so it excludes segment")
		}
		requested, changes.Since = since.Interval, watermark.Marks{since}
		if request.Resumed {
			changes.Since = changes.Since.ExtendHeads()
		}
	}
	cursor := changeCursor{
		pending: watermark.Mark{Interval: position.Interval{Start: requested.Start, End: requested.Start}},
		scope:   scope, tokenScope: scope + watermark.Scope(formatTokenSuffix(request.Since)), end: requested.End,
	}
	if request.Token != "" {
		cursor.pending, err = parseChangeToken(request.Token, request.Since, cursor.tokenScope)
		switch {
		case err != nil:
			return scanCall{}, newInvalidError("token: %v", err)
		case cursor.pending.Interval.Start.Less(requested.Start) || requested.End.Less(cursor.pending.Interval.End):
			return scanCall{}, newInvalidError("token is outside the requested range; repeat the since or segment of the scan that returned it")
		case cursor.pending.Interval.End == requested.End:
			return scanCall{}, newInvalidError("token is from the last page of a scan; start the next scan without a token")
		}
	}
	return scanCall{
		request: &telwickv1.ScanRequest{
			Token: cursor.pending.Interval.End.Token(), End: requested.End.Token(), Prefix: request.Prefix, Limit: request.Limit, MaxBytes: request.MaxBytes,
			Cut: request.Cut,
		},
		changes: changes,
		encode: func(p *kvclient.Page, _ pageMetadata, _ func()) (*[]byte, error) {
			return encode(cursor.buildResponse(p, request.Prefix))
		},
	}, nil
}

func (c changeCursor) buildResponse(p *kvclient.Page, prefix []byte) *telwickv1.ScanChangesResponse {
	response := &telwickv1.ScanChangesResponse{Records: convertRecords(p.Records), Done: p.Done, ClusterId: p.ClusterID}
	response.DeletedKeys, response.UnchangedKeys, response.ListsAllKeys = p.Deletions.SplitKeys()
	mark := p.Watermark.ToMark(position.Interval{Start: c.pending.Interval.Start, End: p.Interval.End})
	if p.Done {
		mark.Interval.End = c.end // No later key has the prefix.
	}
	switch {
	case c.pending.Interval.IsEmpty():
	case c.pending.CanJoin(mark) && c.pending.Version <= mark.Version:
		mark = c.pending.Join(mark)
	default: // The earlier pages may hold writes that are lost.
		mark.Version = 0
	}
	matching := p.LimitToPrefix(prefix)
	response.Start, response.End = matching.Start.Token(), matching.End.Token()
	if p.Done || !p.Watermark.Interval.Contains(mark.Interval.End) {
		response.Watermark = mark.FormatToken(c.scope)
		mark.Interval.Start = mark.Interval.End
	}
	response.NextToken = mark.FormatToken(c.tokenScope)
	return response
}

func (g *Gateway) serveChanges(response http.ResponseWriter, request *http.Request) error {
	var since string
	var isResumed bool
	var scan telwickv1.ScanRequest
	err := parseQuery(request.URL.RawQuery, func(name, value string) (err error) {
		switch name {
		case "since":
			since = value
			return nil
		case "resumed":
			isResumed, err = parseBool(value)
			return err
		case "token", "segment", "prefix", "limit", "max_bytes", "cut":
			return setScanParameter(&scan, name, value)
		}
		return errors.New("expected since, resumed, token, segment, prefix, limit, max_bytes or cut")
	})
	if err != nil {
		return err
	}
	call, err := g.newChangeCall(request.Context(), &telwickv1.ScanChangesRequest{
		Since: since, Resumed: isResumed, Token: scan.Token, Segment: scan.Segment, Prefix: scan.Prefix, Limit: scan.Limit, MaxBytes: scan.MaxBytes,
		Cut: scan.Cut,
	}, g.encodeJSONChanges)
	if err != nil {
		return err
	}
	return g.servePage(response, request, call)
}

func (g *Gateway) encodeJSONChanges(response *telwickv1.ScanChangesResponse) (*[]byte, error) {
	type record struct {
		Key     []byte `json:"key"`
		Value   []byte `json:"value"`
		Version uint64 `json:"version,string"`
	}
	// No field is ever null.
	records := make([]record, len(response.Records))
	for i, r := range response.Records {
		records[i] = record{r.Key, r.Value, r.Version}
		if r.Value == nil {
			records[i].Value = []byte{}
		}
	}
	content, err := json.Marshal(struct {
		Records       []record `json:"records"`
		DeletedKeys   [][]byte `json:"deleted_keys"`
		ListsAllKeys  bool     `json:"lists_all_keys"`
		UnchangedKeys [][]byte `json:"unchanged_keys"`
		Start         string   `json:"start"`
		End           string   `json:"end"`
		Watermark     string   `json:"watermark"`
		NextToken     string   `json:"next_token"`
		Done          bool     `json:"done"`
		ClusterID     string   `json:"cluster_id"`
	}{
		records, append([][]byte{}, response.DeletedKeys...), response.ListsAllKeys, append([][]byte{}, response.UnchangedKeys...),
		response.Start, response.End, response.Watermark, response.NextToken, response.Done, response.ClusterId,
	})
	buffer := g.buffers.Get(len(content))
	copy(*buffer, content)
	return buffer, err
}
