package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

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
	var batch batchRequest
	lease, err := g.batchMemory.readBody(response, request, maxBatchBodySize, func(body io.Reader) (err error) {
		batch, err = decodeBatch(body)
		return err
	})
	if err != nil {
		return err
	}
	defer lease.release()
	lease.shrink(2 * estimateMutationMemory(batch.mutations)) // A chunked body has leased for its limit.
	result, err := g.writeBatch(request.Context(), batch)
	if err != nil && len(result.Failures) == 0 {
		return err
	}
	body, err := encodeBatchResult(batch, result, err)
	if err != nil {
		response.Header().Set("Content-Type", jsonContentType)
		response.WriteHeader(http.StatusPreconditionFailed)
		err = answeredError{err}
	}
	if estimateMutationMemory(batch.mutations) <= maxUnleasedSize {
		writeBody(response, jsonContentType, body)
	} else {
		writeLeasedBody(response, getHTTPConn(request), jsonContentType, body, lease)
	}
	return err
}

// decodeBatch decodes one mutation at a time, so that it never holds the text of the whole body,
// and stops at the limits on their number and size.
func decodeBatch(body io.Reader) (batch batchRequest, err error) {
	reader := openJSONBody(body)
	defer closeJSONBody(reader)
	text := &mutationTextReader{source: reader}
	decoder := jsontext.NewDecoder(text, batchOptions)
	_, err = expectToken(decoder, jsontext.BeginObject)
	for hasMutations := false; err == nil && (!hasMutations || decoder.PeekKind() != '}'); {
		var name jsontext.Token
		if name, err = expectToken(decoder, jsontext.String("mutations"), jsontext.String("atomic")); err != nil {
			break
		}
		if name.String() == "atomic" {
			var value jsontext.Token
			value, err = expectToken(decoder, jsontext.True, jsontext.False)
			batch.isAtomic = value.Kind() == 't'
		} else {
			batch.mutations, err = decodeMutations(decoder, text)
			hasMutations = true
		}
	}
	if err == nil {
		_, err = expectToken(decoder, jsontext.EndObject)
	}
	if err != nil {
		return batchRequest{}, err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return batchRequest{}, cmp.Or(err, errors.New("more text follows the JSON object"))
	}
	return batch, nil
}

func decodeMutations(decoder *jsontext.Decoder, text *mutationTextReader) (mutations []kvclient.Mutation, err error) {
	if _, err := expectToken(decoder, jsontext.BeginArray); err != nil {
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
	_, err = expectToken(decoder, jsontext.EndArray)
	return mutations, err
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
	Key       []byte         `json:"key"`
	Value     []byte         `json:"value"`
	Delete    bool           `json:"delete"`
	IfVersion jsontext.Value `json:"if_version"`
	IfAbsent  bool           `json:"if_absent"`
	CheckOnly bool           `json:"check_only"`
	Add       jsontext.Value `json:"add"`
}

func decodeMutation(decoder *jsontext.Decoder) (kvclient.Mutation, error) {
	var m jsonMutation
	if err := json.UnmarshalDecode(decoder, &m); pb.HasCode(err, pb.Code_CODE_TOO_LARGE) {
		return kvclient.Mutation{}, pb.ToError(err)
	} else if err != nil {
		return kvclient.Mutation{}, fmt.Errorf("%.400w (key and value are strings in standard base64)", err)
	}
	if isPut := !m.Delete && !m.CheckOnly && m.Add == nil; isPut && m.Value == nil {
		return kvclient.Mutation{}, errors.New(`expected "value", "add", "delete": true or "check_only": true`)
	}
	version, versionErr := parseInteger("if_version", m.IfVersion, strconv.ParseUint)
	addend, addendErr := parseInteger("add", m.Add, strconv.ParseInt)
	return kvclient.Mutation{Key: m.Key, Value: m.Value, Delete: m.Delete,
		IfVersion: convertIfVersion(version), IfAbsent: m.IfAbsent, CheckOnly: m.CheckOnly, Add: addend}, cmp.Or(versionErr, addendErr)
}

// parseInteger accepts a JSON string or number, and returns nil for an omitted field. It refuses null, which would
// turn a null version of an earlier response into an unconditional write.
func parseInteger[T int64 | uint64](name string, text jsontext.Value, parse func(string, int, int) (T, error)) (*T, error) {
	if text == nil {
		return nil, nil
	}
	integer, err := parse(strings.Trim(string(text), `"`), 10, 64)
	if err != nil {
		return nil, fmt.Errorf(`%s is %.40s; expected a decimal %T, such as "42"`, name, text, integer)
	}
	return &integer, nil
}

// expectToken reads one of options, and returns that option.
func expectToken(decoder *jsontext.Decoder, options ...jsontext.Token) (jsontext.Token, error) {
	actual, err := decoder.ReadToken()
	if err == nil {
		for _, option := range options {
			if actual.Kind() == option.Kind() && actual.String() == option.String() {
				return option, nil
			}
		}
		err = fmt.Errorf("unexpected %.40q before offset %d", actual.String(), decoder.InputOffset())
	}
	return jsontext.Token{}, fmt.Errorf(`%w; expected {"mutations": [...]}, optionally with "atomic": true`, err)
}
