package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/internal/protocol/wire"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

const (
	holdsPath = "/v1/holds"
	// A request adds up to maxAddedHoldCount holds, in maxAddHoldsSize bytes of gRPC or twice that of JSON.
	maxAddedHoldCount = limits.MaxBatchMutations
	maxAddHoldsSize   = 4 << 20
	// A page ends once it has holdPageCount holds. holdPageMemory covers it, and the pages of partitions that make it up.
	holdPageCount  = 4096
	holdPageMemory = 8 << 20
)

// jsonHold has bytes in base64, like every key of the interface.
type jsonHold struct {
	Case   string `json:"case"`
	Key    []byte `json:"key,omitempty"`
	Prefix []byte `json:"prefix,omitempty"`
}

// holdList is a JSON array whose decoding stops at the limit on the number of holds.
type holdList []jsonHold

var errTooManyHolds = newTooLargeError("the request has more than the limit of %d holds", maxAddedHoldCount)

func (l *holdList) UnmarshalJSONFrom(decoder *jsontext.Decoder) (err error) {
	*l, err = decodeBoundedList[jsonHold](decoder, maxAddedHoldCount, errTooManyHolds)
	return err
}

func (g *Gateway) addHolds(ctx context.Context, requested []jsonHold) error {
	store, err := g.getClient()
	if err != nil {
		return err
	}
	holds := make([]hold.Hold, len(requested))
	for i, h := range requested {
		if holds[i], err = hold.New(h.Case, h.Key, h.Prefix); err != nil {
			return fmt.Errorf("hold %d: %w", i, err)
		}
	}
	return store.AddHolds(ctx, holds)
}

// visitHoldPage calls visit with the page that starts at token, while it has a lease for it.
func (g *Gateway) visitHoldPage(ctx context.Context, caller, caseID, token string, visit func(*kvclient.Client, kvclient.HoldPage) error) error {
	unread, err := scanrange.Parameters{Token: token}.Resolve()
	if err != nil {
		return err
	}
	store, err := g.getClient()
	if err != nil {
		return err
	}
	lease, err := g.batchMemory.acquire(ctx, caller, holdPageMemory)
	if err != nil {
		return err
	}
	defer lease.release()
	page, err := store.CollectHolds(ctx, kvclient.HoldQuery{Interval: unread, Case: caseID}, holdPageCount)
	if err != nil {
		return err
	}
	return visit(store, page)
}

// removeHolds logs the caller, because the nodes see only the embedded client.
func (g *Gateway) removeHolds(ctx context.Context, caller, callerName string, request *telwickv1.RemoveHoldsRequest) (response *telwickv1.RemoveHoldsResponse, err error) {
	if err := hold.ValidateCase(request.CaseId); err != nil {
		return nil, err
	}
	g.logger.Info("administrative request", "method", "RemoveHolds", "caller", callerName, "remote", caller, "case", request.CaseId)
	err = g.visitHoldPage(ctx, caller, request.CaseId, request.Token, func(store *kvclient.Client, page kvclient.HoldPage) error {
		response = &telwickv1.RemoveHoldsResponse{RemovedCount: uint64(len(page.Holds)), NextToken: page.Interval.End.Token(), Done: page.Interval.End.IsEnd()}
		return store.RemoveHoldPage(ctx, page)
	})
	return response, err
}

func (g *Gateway) serveAddHolds(response http.ResponseWriter, request *http.Request) error {
	var decoded struct {
		Holds holdList `json:"holds"`
	}
	lease, err := g.batchMemory.readBody(response, request, 2*maxAddHoldsSize, func(body io.Reader) error {
		return decodeListBody(body, &decoded, (*[]jsonHold)(&decoded.Holds), `{"holds": [{"case", "key" or "prefix"}]}, with each key and prefix in standard base64`)
	})
	if err != nil {
		return err
	}
	defer lease.release()
	return writeJSON(response, struct{}{}, g.addHolds(request.Context(), decoded.Holds))
}

// parseHoldQuery refuses an empty case, with which a script's unset variable would select every case.
func parseHoldQuery(request *http.Request) (caseID, token string, err error) {
	err = parseQuery(request.URL.RawQuery, func(name, value string) error {
		switch name {
		case "case":
			caseID = value
			return hold.ValidateCase(value)
		case "token":
			token = value
			return nil
		}
		return errors.New("expected case or token")
	})
	return caseID, token, err
}

func (g *Gateway) serveListHolds(response http.ResponseWriter, request *http.Request) error {
	caseID, token, err := parseHoldQuery(request)
	if err != nil {
		return err
	}
	var reply struct {
		Holds     []jsonHold `json:"holds"`
		NextToken string     `json:"next_token"`
		Done      bool       `json:"done"`
	}
	err = g.visitHoldPage(request.Context(), request.RemoteAddr, caseID, token, func(_ *kvclient.Client, page kvclient.HoldPage) error {
		reply.Holds, reply.NextToken, reply.Done = make([]jsonHold, len(page.Holds)), page.Interval.End.Token(), page.Interval.End.IsEnd()
		for i, h := range page.Holds {
			reply.Holds[i].Case = h.Case
			reply.Holds[i].Key, reply.Holds[i].Prefix = h.GetKeyOrPrefix()
		}
		return nil
	})
	return writeJSON(response, reply, err)
}

func (g *Gateway) serveRemoveHolds(response http.ResponseWriter, request *http.Request) error {
	caseID, token, err := parseHoldQuery(request)
	if err != nil {
		return err
	}
	page, err := g.removeHolds(request.Context(), request.RemoteAddr, wire.GetCallerName(request.TLS), &telwickv1.RemoveHoldsRequest{CaseId: caseID, Token: token})
	if err == nil {
		writeBody(response, jsonContentType, fmt.Appendf(nil, `{"removed_count":%d,"next_token":%q,"done":%t}`+"\n", page.RemovedCount, page.NextToken, page.Done))
	}
	return err
}

func (s grpcService) AddHolds(ctx context.Context, request *telwickv1.AddHoldsRequest) (*telwickv1.AddHoldsResponse, error) {
	holds := make([]jsonHold, len(request.Holds))
	for i, h := range request.Holds {
		holds[i] = jsonHold{h.CaseId, h.Key, h.Prefix}
	}
	return &telwickv1.AddHoldsResponse{}, s.gateway.addHolds(ctx, holds)
}

func (s grpcService) ListHolds(ctx context.Context, request *telwickv1.ListHoldsRequest) (*telwickv1.ListHoldsResponse, error) {
	response := &telwickv1.ListHoldsResponse{}
	return response, s.gateway.visitHoldPage(ctx, getGRPCCaller(ctx).address.String(), request.CaseId, request.Token, func(_ *kvclient.Client, page kvclient.HoldPage) error {
		response.NextToken, response.Done = page.Interval.End.Token(), page.Interval.End.IsEnd()
		for _, h := range page.Holds {
			key, prefix := h.GetKeyOrPrefix()
			response.Holds = append(response.Holds, &telwickv1.Hold{CaseId: h.Case, Key: key, Prefix: prefix})
		}
		return nil
	})
}

func (s grpcService) RemoveHolds(ctx context.Context, request *telwickv1.RemoveHoldsRequest) (*telwickv1.RemoveHoldsResponse, error) {
	address := getGRPCCaller(ctx).address
	return s.gateway.removeHolds(ctx, address.String(), wire.GetAddressCallerName(address), request)
}
