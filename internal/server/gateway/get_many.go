package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

const (
	// maxGRPCGetManySize admits the largest keys with their field headers, and maxGetManyBodySize in base64 with white space.
	maxGRPCGetManySize = kvclient.MaxGetManyKeys * (limits.MaxKeySize + 8)
	maxGetManyBodySize = 2 * maxGRPCGetManySize
	// getManyMemoryFactor covers the records and their encoded copy.
	getManyMemoryFactor = 3
)

var errTooManyKeys = newTooLargeError("the request has more than the limit of %d keys", kvclient.MaxGetManyKeys)

// getMany returns the records of keys, and the lease of their response. Their size is unknown until they
// arrive, so it first reads no more than a get can. If they are larger, or no memory is free, it reads them again after a wait.
//
// That wait is for batchMemory, because the caller may hold a lease of bodyMemory for its request.
func (g *Gateway) getMany(ctx context.Context, caller string, keys [][]byte) ([]kvclient.Record, *lease, error) {
	store, err := g.getClient()
	if err != nil {
		return nil, nil, err
	}
	records, err := store.GetManyUpTo(ctx, keys, limits.MaxValueSize)
	if err != nil && !errors.Is(err, kvclient.ErrTooLarge) {
		return nil, nil, err
	}
	immediate, size := &lease{budget: g.bodyMemory}, estimateJSONRecordsSize(records)
	if err == nil && (size <= maxUnleasedSize || immediate.tryReserve(2*size)) {
		return records, immediate, nil
	}
	responseLease, err := g.batchMemory.acquire(ctx, caller, getManyMemoryFactor*kvclient.MaxGetManySize)
	if err != nil {
		return nil, nil, err
	}
	if records, err = store.GetMany(ctx, keys); err != nil {
		responseLease.release()
		return nil, nil, err
	}
	return records, responseLease, nil
}

func (g *Gateway) callGetMany(ctx context.Context, caller grpcCaller, request *telwickv1.GetManyRequest) (proto.Message, error) {
	records, lease, err := g.getMany(ctx, caller.address.String(), request.Keys)
	if err != nil {
		return nil, err
	}
	return leasedResponse{Message: &telwickv1.GetManyResponse{Records: convertRecords(records)}, lease: lease, conn: caller.conn}, nil
}

func (g *Gateway) serveGetMany(response http.ResponseWriter, request *http.Request) error {
	var decoded struct {
		Keys keyList `json:"keys"`
	}
	requestLease, err := g.bodyMemory.readBody(response, request, maxGetManyBodySize, func(body io.Reader) error {
		return decodeListBody(body, &decoded, (*[][]byte)(&decoded.Keys), `{"keys": [...]}, with each key in standard base64`)
	})
	if err != nil {
		return err
	}
	records, responseLease, err := g.getMany(request.Context(), request.RemoteAddr, decoded.Keys)
	requestLease.release()
	if err != nil {
		return err
	}
	body := append(make([]byte, 0, estimateJSONRecordsSize(records)+len(`{"records":[]}`)+1), `{"records":[`...)
	for i := range records {
		if records[i].Version == 0 {
			body = append(body, "null,"...)
		} else {
			body = appendJSONRecord(body, &records[i], false)
		}
	}
	writeLeasedBody(response, getHTTPConn(request), jsonContentType, append(bytes.TrimSuffix(body, []byte(",")), "]}\n"...), responseLease)
	return nil
}

// keyList is a JSON array whose decoding stops at the limit on the number of keys.
type keyList [][]byte

func (l *keyList) UnmarshalJSONFrom(decoder *jsontext.Decoder) (err error) {
	*l, err = decodeBoundedList[[]byte](decoder, kvclient.MaxGetManyKeys, errTooManyKeys)
	return err
}
