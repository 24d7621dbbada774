package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/limits"
	"github.com/telwick/telwick/internal/pb"
)

// maxBatchBodySize admits the largest batch in base64, with its JSON syntax and white space.
const maxBatchBodySize = 2 * limits.MaxBatchSize

func (g *Gateway) serveBatch(response http.ResponseWriter, request *http.Request) error {
	return g.useBody(response, request, maxBatchBodySize, func(body []byte) error {
		mutations, err := decodeBatch(body)
		if err == nil {
			err = g.batch(request.Context(), mutations)
		}
		if err == nil {
			writeBody(response, jsonContentType, []byte("{}\n"))
		}
		return err
	})
}

// decodeBatch decodes one mutation at a time, so that it stops at the limit on their number.
func decodeBatch(body []byte) ([]client.Mutation, error) {
	const shape = `expected {"mutations": [...]}`
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\uFEFF"))))
	decoder.DisallowUnknownFields()
	if err := expectTokens(decoder, json.Delim('{'), "mutations", json.Delim('[')); err != nil {
		return nil, newInvalidError("request body: %v; %s", err, shape)
	}
	var mutations []client.Mutation
	for decoder.More() {
		if len(mutations) == limits.MaxBatchMutations {
			return nil, pb.Errorf(pb.Code_CODE_TOO_LARGE, "batch has more than the limit of %d mutations", limits.MaxBatchMutations)
		}
		mutation, err := decodeMutation(decoder)
		if err != nil {
			return nil, newInvalidError("mutation %d: %v", len(mutations), err)
		}
		mutations = append(mutations, mutation)
	}
	if err := expectTokens(decoder, json.Delim(']'), json.Delim('}')); err != nil {
		return nil, newInvalidError("request body: %v; %s", err, shape)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, newInvalidError("request body continues after its JSON object")
	}
	return mutations, nil
}

func decodeMutation(decoder *json.Decoder) (client.Mutation, error) {
	var mutation struct {
		Key    []byte `json:"key"`
		Value  []byte `json:"value"`
		Delete bool   `json:"delete"`
	}
	if err := decoder.Decode(&mutation); err != nil {
		return client.Mutation{}, fmt.Errorf("%w (key and value are strings in standard base64)", err)
	}
	if mutation.Value == nil && !mutation.Delete {
		return client.Mutation{}, errors.New(`expected "value", or "delete": true`)
	}
	return client.Mutation{Key: mutation.Key, Value: mutation.Value, Delete: mutation.Delete}, nil
}

func expectTokens(decoder *json.Decoder, tokens ...json.Token) error {
	for _, expected := range tokens {
		actual, err := decoder.Token()
		if err != nil {
			return err
		}
		if actual != expected {
			return fmt.Errorf("unexpected %.40q before offset %d", fmt.Sprint(actual), decoder.InputOffset())
		}
	}
	return nil
}
