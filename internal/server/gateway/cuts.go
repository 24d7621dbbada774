package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/telwick/telwick/internal/kvclient"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

const (
	cutsPath      = "/v1/cuts"
	cutPathPrefix = cutsPath + "/"
)

// callWithClient runs a call of the embedded client.
func callWithClient[Result any](g *Gateway, call func(*kvclient.Client) (Result, error)) (result Result, err error) {
	store, err := g.getClient()
	if err != nil {
		return result, err
	}
	return call(store)
}

func (g *Gateway) createCut(ctx context.Context, options kvclient.CutOptions) (kvclient.Cut, error) {
	return callWithClient(g, func(store *kvclient.Client) (kvclient.Cut, error) { return store.CreateCut(ctx, options) })
}

func (g *Gateway) renewCut(ctx context.Context, id string, ttl time.Duration) (kvclient.Cut, error) {
	return callWithClient(g, func(store *kvclient.Client) (kvclient.Cut, error) { return store.RenewCut(ctx, id, ttl) })
}

func (g *Gateway) deleteCut(ctx context.Context, id string) (struct{}, error) {
	return callWithClient(g, func(store *kvclient.Client) (struct{}, error) { return struct{}{}, store.DeleteCut(ctx, id) })
}

func (g *Gateway) listCuts(ctx context.Context) ([]kvclient.Cut, error) {
	return callWithClient(g, func(store *kvclient.Client) ([]kvclient.Cut, error) { return store.ListCuts(ctx) })
}

// parseCutParameter refuses an empty ID, with which a script's unset variable would read the live records.
func parseCutParameter(value string) (string, error) {
	if value == "" {
		return "", errors.New("expected the ID of a cut")
	}
	return value, nil
}

// parseTTL returns 0 for an empty value.
func parseTTL(value string) (time.Duration, error) {
	ttl, err := time.ParseDuration(value)
	if value != "" && (err != nil || ttl < kvclient.MinCutTTL) {
		return 0, errors.New("expected a duration of at least 1s, such as 90s or 1h")
	}
	return ttl, nil
}

func getCutID(request *http.Request) string { return request.URL.Path[len(cutPathPrefix):] }

func writeJSON[Value any](response http.ResponseWriter, value Value, err error) error {
	if err != nil {
		return err
	}
	body, err := json.Marshal(value)
	if err == nil {
		writeBody(response, jsonContentType, append(body, '\n'))
	}
	return err
}

func (g *Gateway) serveCreateCut(response http.ResponseWriter, request *http.Request) error {
	var options kvclient.CutOptions
	err := parseQuery(request.URL.RawQuery, func(name, value string) (err error) {
		switch name {
		case "ttl":
			options.TTL, err = parseTTL(value)
		case "prefix":
			options.Prefix = []byte(value)
		default:
			err = errors.New("expected ttl or prefix")
		}
		return err
	})
	if err != nil {
		return err
	}
	cut, err := g.createCut(request.Context(), options)
	return writeJSON(response, cut, err)
}

func (g *Gateway) serveRenewCut(response http.ResponseWriter, request *http.Request) error {
	var ttl time.Duration
	err := parseQuery(request.URL.RawQuery, func(name, value string) (err error) {
		if name != "ttl" {
			return errors.New("expected ttl")
		}
		ttl, err = parseTTL(value)
		return err
	})
	if err != nil {
		return err
	}
	cut, err := g.renewCut(request.Context(), getCutID(request), ttl)
	return writeJSON(response, cut, err)
}

func (g *Gateway) serveGetCut(response http.ResponseWriter, request *http.Request) error {
	cut, err := callWithClient(g, func(store *kvclient.Client) (kvclient.Cut, error) {
		return store.GetCut(request.Context(), getCutID(request))
	})
	return writeJSON(response, cut, err)
}

func (g *Gateway) serveDeleteCut(response http.ResponseWriter, request *http.Request) error {
	empty, err := g.deleteCut(request.Context(), getCutID(request))
	return writeJSON(response, empty, err)
}

func (g *Gateway) serveListCuts(response http.ResponseWriter, request *http.Request) error {
	cuts, err := g.listCuts(request.Context())
	return writeJSON(response, cuts, err)
}

// convertTTL returns 0 for nil.
func convertTTL(ttl *durationpb.Duration) (time.Duration, error) {
	if ttl != nil && (!ttl.IsValid() || ttl.AsDuration() < kvclient.MinCutTTL) {
		return 0, newInvalidError("ttl is %v; expected at least %v", ttl.AsDuration(), kvclient.MinCutTTL)
	}
	return ttl.AsDuration(), nil
}

func convertCut(cut kvclient.Cut) *telwickv1.Cut {
	return &telwickv1.Cut{Id: cut.ID, Time: timestamppb.New(cut.Time), Expires: timestamppb.New(cut.Expires)}
}

func (s grpcService) CreateCut(ctx context.Context, request *telwickv1.CreateCutRequest) (*telwickv1.Cut, error) {
	ttl, err := convertTTL(request.Ttl)
	if err != nil {
		return nil, err
	}
	cut, err := s.gateway.createCut(ctx, kvclient.CutOptions{TTL: ttl, Prefix: request.Prefix})
	return convertCut(cut), err
}

func (s grpcService) RenewCut(ctx context.Context, request *telwickv1.RenewCutRequest) (*telwickv1.Cut, error) {
	ttl, err := convertTTL(request.Ttl)
	if err != nil {
		return nil, err
	}
	cut, err := s.gateway.renewCut(ctx, request.Id, ttl)
	return convertCut(cut), err
}

func (s grpcService) DeleteCut(ctx context.Context, request *telwickv1.DeleteCutRequest) (*telwickv1.DeleteCutResponse, error) {
	_, err := s.gateway.deleteCut(ctx, request.Id)
	return &telwickv1.DeleteCutResponse{}, err
}

func (s grpcService) ListCuts(ctx context.Context, _ *telwickv1.ListCutsRequest) (*telwickv1.ListCutsResponse, error) {
	cuts, err := s.gateway.listCuts(ctx)
	response := &telwickv1.ListCutsResponse{}
	for _, cut := range cuts {
		response.Cuts = append(response.Cuts, convertCut(cut))
	}
	return response, err
}
