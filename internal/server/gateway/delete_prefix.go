package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// deletionMemorySize covers a page of keys and the batch that deletes them.
const deletionMemorySize = 2 * (kvclient.MaxDeletionPageSize + minRecordCost*kvclient.MaxBatchMutations)

func (g *Gateway) deletePrefix(ctx context.Context, caller string, request *telwickv1.DeletePrefixRequest) (*telwickv1.DeletePrefixResponse, error) {
	if err := kvclient.ValidateDeletionPrefix(request.Prefix); err != nil {
		return nil, err
	}
	unread, err := scanrange.Parameters{Token: request.Token, Prefix: request.Prefix}.Resolve()
	if err != nil {
		return nil, err
	}
	store, err := g.getClient()
	if err != nil {
		return nil, err
	}
	lease, err := g.batchMemory.acquire(ctx, caller, deletionMemorySize)
	if err != nil {
		return nil, err
	}
	defer lease.release()
	ctx, release := extendWriteContext(ctx, deletionMemorySize)
	defer release()
	result, next, err := store.DeletePrefixPage(ctx, request.Prefix, unread.Start)
	return &telwickv1.DeletePrefixResponse{
		DeletedCount: uint64(result.DeletedCount), HeldCount: uint64(result.HeldCount), NextToken: next.Token(), Done: next == position.OfPrefix(request.Prefix).End,
	}, err
}

func (s grpcService) DeletePrefix(ctx context.Context, request *telwickv1.DeletePrefixRequest) (*telwickv1.DeletePrefixResponse, error) {
	return s.gateway.deletePrefix(ctx, getGRPCCaller(ctx).address.String(), request)
}

func (g *Gateway) serveDeletePrefix(response http.ResponseWriter, request *http.Request) error {
	var deletion telwickv1.DeletePrefixRequest
	err := parseQuery(request.URL.RawQuery, func(name, value string) error {
		switch name {
		case "prefix":
			deletion.Prefix = []byte(value)
		case "token":
			deletion.Token = value
		default:
			return errors.New("expected prefix or token")
		}
		return nil
	})
	if err != nil {
		return err
	}
	page, err := g.deletePrefix(request.Context(), request.RemoteAddr, &deletion)
	if err == nil {
		writeBody(response, jsonContentType, fmt.Appendf(nil, `{"deleted_count":%d,"held_count":%d,"next_token":%q,"done":%t}`+"\n",
			page.DeletedCount, page.HeldCount, page.NextToken, page.Done))
	}
	return err
}
