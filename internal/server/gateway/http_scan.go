package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"github.com/telwick/telwick/internal/encoding/contentcoding"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/kvclient"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func (g *Gateway) serveScan(response http.ResponseWriter, request *http.Request) error {
	scanRequest, err := parseScanQuery(request.URL.RawQuery)
	if err != nil {
		return err
	}
	scanRequest.History = request.Header.Get(historyHeader)
	call, err := g.newScanCall(request.Context(), scanRequest, func(page *kvclient.Page, metadata pageMetadata, yield func()) (*[]byte, error) {
		buffer := g.buffers.Get(estimateJSONSize(page, metadata))
		*buffer = appendJSONPage((*buffer)[:0], page, metadata, scanRequest.KeysOnly, yield)
		return buffer, nil
	})
	if err != nil {
		return err
	}
	return g.servePage(response, request, call)
}

func (g *Gateway) servePage(response http.ResponseWriter, request *http.Request, call scanCall) error {
	conn := getHTTPConn(request)
	call.caller, call.coding = request.RemoteAddr, contentcoding.Negotiate(request.Header.Values("Accept-Encoding"), conn != nil && conn.isLoopback())
	reply, err := g.scan(request.Context(), call)
	if err != nil {
		return err
	}
	defer g.buffers.Put(reply.body)
	response.Header().Set("Vary", "Accept-Encoding")
	if reply.coding != nil {
		response.Header().Set("Content-Encoding", reply.coding.Name)
	}
	if conn != nil {
		conn.paceNextBytes(reply.scheduler, reply.class, len(*reply.body))
	}
	writeLeasedBody(response, conn, jsonContentType, *reply.body, reply.lease)
	return nil
}

func parseScanQuery(query string) (*telwickv1.ScanRequest, error) {
	request := &telwickv1.ScanRequest{}
	return request, parseQuery(query, func(name, value string) error { return setScanParameter(request, name, value) })
}

// parseQuery refuses unknown and repeated parameters, because a misspelled token or segment
// would otherwise select other records without notice. An empty value has the default.
func parseQuery(query string, setParameter func(name, value string) error) error {
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return newInvalidError("query: %v", err)
	}
	for name, values := range parameters {
		if len(values) > 1 {
			return newInvalidError("parameter %.40q is given %d times", name, len(values))
		}
		if err := setParameter(name, values[0]); err != nil {
			return newInvalidError("parameter %.40q with the value %.40q: %v", name, values[0], err)
		}
	}
	return nil
}

func setScanParameter(request *telwickv1.ScanRequest, name, value string) (err error) {
	switch name {
	case "token":
		request.Token = value
	case "end":
		request.End = value
	case "segment":
		request.Segment = value
	case "prefix":
		request.Prefix = []byte(value)
	case "start_key":
		request.StartKey = []byte(value)
	case "contains":
		request.Contains = []byte(value)
	case "limit":
		request.Limit, err = parseUpperBound(value)
	case "max_bytes":
		request.MaxBytes, err = parseUpperBound(value)
	case "keys_only":
		request.KeysOnly, err = parseBool(value)
	case "cut":
		request.Cut, err = parseCutParameter(value)
	default:
		err = errors.New("expected token, end, segment, prefix, start_key, contains, limit, max_bytes, keys_only or cut")
	}
	return err
}

// parseUpperBound parses a positive integer, and lowers one that is too large.
func parseUpperBound(text string) (uint32, error) {
	bound, err := strconv.ParseUint(text, 10, 32)
	isMalformed := err != nil && !errors.Is(err, strconv.ErrRange)
	if text != "" && (bound == 0 || isMalformed) {
		return 0, errors.New("expected a positive integer")
	}
	return uint32(bound), nil
}

// estimateJSONSize returns an upper bound of the size of appendJSONPage's output.
func estimateJSONSize(page *kvclient.Page, metadata pageMetadata) int {
	const recoverySyntaxSize = len(`{"start":"","end":"","epoch":"18446744073709551615"},`)
	size := 256 + len(metadata.history) + len(page.ClusterID) + 2*len(page.Interval.End.Key()) + len(metadata.nextOwner.GetHttpAddress())
	for _, recovery := range metadata.recoveries {
		size += recoverySyntaxSize + len(recovery.Start) + len(recovery.End)
	}
	return size + estimateJSONRecordsSize(page.Records)
}

// estimateJSONRecordsSize returns an upper bound of what appendJSONRecord adds for records.
func estimateJSONRecordsSize(records []kvclient.Record) (size int) {
	const recordSyntaxSize = len(`{"key":"===","value":"===","version":"18446744073709551615"},`)
	for _, record := range records {
		size += recordSyntaxSize + (len(record.Key)+len(record.Value))*4/3
	}
	return size
}

// appendJSONPage encodes a page directly: no field needs escapes, and encoding/json would copy the
// page twice more.
func appendJSONPage(dst []byte, page *kvclient.Page, metadata pageMetadata, keysOnly bool, yield func()) []byte {
	dst = appendRecords(append(dst, `{"records":[`...), page.Records, func(dst []byte, record *kvclient.Record) []byte {
		return appendJSONRecord(dst, record, keysOnly)
	}, yield)
	dst = bytes.TrimSuffix(dst, []byte(","))
	dst = append(append(dst, `],"next_token":"`...), page.Interval.End.Token()...)
	dst = strconv.AppendBool(append(dst, `","done":`...), page.Done)
	dst = jsonl.AppendField(append(dst, ','), "cluster_id", []byte(page.ClusterID))
	dst = jsonl.AppendField(append(dst, ','), "next_address", []byte(metadata.nextOwner.GetHttpAddress()))
	if metadata.history != "" {
		dst = jsonl.AppendField(append(dst, ','), "history", []byte(metadata.history))
	}
	return append(appendJSONRecoveries(append(dst, `,"recoveries":`...), metadata.recoveries), "}\n"...)
}

// appendJSONRecord appends an object and a comma.
func appendJSONRecord(dst []byte, record *kvclient.Record, keysOnly bool) []byte {
	dst = jsonl.AppendBase64(append(dst, `{"key":"`...), record.Key)
	if !keysOnly {
		dst = jsonl.AppendBase64(append(dst, `","value":"`...), record.Value)
	}
	dst = strconv.AppendUint(append(dst, `","version":"`...), record.Version, 10)
	return append(dst, `"},`...)
}

func appendJSONRecoveries(dst []byte, recoveries []*telwickv1.Recovery) []byte {
	dst = append(dst, '[')
	for _, recovery := range recoveries {
		dst = fmt.Appendf(dst, `{"start":%q,"end":%q,"epoch":"%d"},`, recovery.Start, recovery.End, recovery.Epoch)
	}
	return append(bytes.TrimSuffix(dst, []byte(",")), ']')
}

func parseBool(value string) (bool, error) {
	isSet, err := strconv.ParseBool(cmp.Or(value, "false"))
	if err != nil {
		return false, errors.New("expected true or false")
	}
	return isSet, nil
}
