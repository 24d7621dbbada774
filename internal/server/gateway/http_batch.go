package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxBatchBodySize admits the largest batch in base64, with its JSON syntax and white space.
	maxBatchBodySize = 2 * limits.MaxBatchSize
	// maxMutationTextSize admits the largest mutation with line breaks and escapes. The decoder needs
	// several times the size of a string, which the lease of the request does not cover.
	maxMutationTextSize = 4 << 20
	batchReadSize       = 16 << 10
	byteOrderMark       = "\uFEFF"
)

// The loose base64 option admits the line breaks that the base64 command inserts.
// Without the delimiter option, a case-insensitive match would also ignore "_" and "-".
var batchOptions = json.JoinOptions(json.RejectUnknownMembers(true), json.MatchCaseInsensitiveNames(true),
	jsonv1.MatchCaseSensitiveDelimiter(true), jsonv1.ParseBytesWithLooseRFC4648(true))

func (g *Gateway) serveBatch(response http.ResponseWriter, request *http.Request) error {
	var mutations []kvclient.Mutation
	lease, err := g.batchMemory.readBody(response, request, maxBatchBodySize, func(body io.Reader) (err error) {
		mutations, err = decodeBatch(body)
		return err
	})
	if err != nil {
		return err
	}
	defer lease.release()
	lease.shrink(2 * estimateMutationMemory(mutations)) // A chunked body has leased for its limit.
	err = g.batch(request.Context(), mutations)
	if err == nil {
		writeBody(response, jsonContentType, []byte("{}\n"))
	}
	return err
}

// decodeBatch decodes one mutation at a time, so that it never holds the text of the whole body,
// and stops at the limits on their number and size.
func decodeBatch(body io.Reader) (mutations []kvclient.Mutation, err error) {
	text := &mutationTextReader{source: skipByteOrderMark(body)}
	decoder := jsontext.NewDecoder(text, batchOptions)
	if err := expectTokens(decoder, jsontext.BeginObject, jsontext.String("mutations"), jsontext.BeginArray); err != nil {
		return nil, err
	}
	for decoder.PeekKind() != ']' {
		if len(mutations) == limits.MaxBatchMutations {
			return nil, errTooManyMutations
		}
		mutation, err := decodeMutation(decoder)
		if err != nil {
			return nil, fmt.Errorf("mutation %d: %w", len(mutations), err)
		}
		mutations, text.size = append(mutations, mutation), 0
	}
	if err := expectTokens(decoder, jsontext.EndArray, jsontext.EndObject); err != nil {
		return nil, err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, errors.New("more text follows the JSON object"))
	}
	return mutations, nil
}

// mutationTextReader fails once size, which the caller resets after each mutation, exceeds the limit.
type mutationTextReader struct {
	source io.Reader
	size   int
}

func (r *mutationTextReader) Read(buffer []byte) (int, error) {
	if r.size > maxMutationTextSize {
		return 0, newTooLargeError("more than %d bytes of JSON hold no complete mutation; the limit of a value is %d", maxMutationTextSize, limits.MaxValueSize)
	}
	size, err := r.source.Read(buffer)
	r.size += size
	return size, err
}

type jsonMutation struct {
	Key    []byte `json:"key"`
	Value  []byte `json:"value"`
	Delete bool   `json:"delete"`
}

func decodeMutation(decoder *jsontext.Decoder) (kvclient.Mutation, error) {
	var mutation jsonMutation
	if err := json.UnmarshalDecode(decoder, &mutation); pb.HasCode(err, pb.Code_CODE_TOO_LARGE) {
		return kvclient.Mutation{}, pb.ToError(err)
	} else if err != nil {
		return kvclient.Mutation{}, fmt.Errorf("%.400w (key and value are strings in standard base64)", err)
	}
	if mutation.Value == nil && !mutation.Delete {
		return kvclient.Mutation{}, errors.New(`expected "value", or "delete": true`)
	}
	return kvclient.Mutation{Key: mutation.Key, Value: mutation.Value, Delete: mutation.Delete}, nil
}

func expectTokens(decoder *jsontext.Decoder, tokens ...jsontext.Token) error {
	for _, expected := range tokens {
		actual, err := decoder.ReadToken()
		if err == nil && (actual.Kind() != expected.Kind() || actual.String() != expected.String()) {
			err = fmt.Errorf("unexpected %.40q before offset %d", actual.String(), decoder.InputOffset())
		}
		if err != nil {
			return fmt.Errorf(`%w; expected {"mutations": [...]}`, err)
		}
	}
	return nil
}
