package gateway

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// readBody passes a request body of at most limit bytes to decode. The lease covers what decode keeps.
func (b *budget) readBody(response http.ResponseWriter, request *http.Request, limit int64, decode func(io.Reader) error) (_ *lease, err error) {
	defer func() {
		if err != nil {
			discardBody(request)
		}
	}()
	// net/http drops the Transfer-Encoding of such a request, and reports an empty body.
	if !request.ProtoAtLeast(1, 1) && request.Header.Get("Content-Length") == "" {
		return nil, newInvalidError("an HTTP/1.0 %s needs Content-Length", request.Method)
	}
	size := request.ContentLength
	if size > limit {
		return nil, classifyBodyError(&http.MaxBytesError{Limit: limit})
	} else if size < 0 {
		size = limit
	}
	if encoding := strings.Join(request.Header.Values("Content-Encoding"), ","); encoding != "" && encoding != "identity" {
		return nil, newInvalidError("Content-Encoding %q is not supported", encoding)
	}
	abort := func() { _ = http.NewResponseController(response).SetReadDeadline(time.Now()) }
	lease, err := b.leaseRequest(request.Context(), request.RemoteAddr, getHTTPConn(request), size, abort)
	if err != nil {
		return nil, err
	}
	// The client has been told to continue, so discardBody must read what decode leaves.
	request.Header.Del("Expect")
	if err := decode(http.MaxBytesReader(nil, request.Body, limit)); err != nil {
		lease.release()
		return nil, classifyBodyError(err)
	}
	lease.endTransfer()
	return lease, nil
}

func classifyBodyError(err error) error {
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return newTooLargeError("request body is larger than the limit of %d bytes", tooLarge.Limit)
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "request body arrived too slowly")
	case pb.HasCode(err, pb.Code_CODE_TOO_LARGE):
		return err
	}
	return newInvalidError("request body: %v", err)
}

// discardBody reads the rest of a refused body, up to a bound, because many clients see no
// response until they have sent everything. It does not ask for a body that awaits 100 Continue.
func discardBody(request *http.Request) {
	const maxDiscardSize = 4 * maxBatchBodySize
	if request.Header.Get("Expect") == "" && request.ContentLength <= maxDiscardSize {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardSize)
	}
}

var jsonBodyReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, batchReadSize) }}

// openJSONBody returns a buffered reader without a byte-order mark. The caller passes it to closeJSONBody.
func openJSONBody(body io.Reader) *bufio.Reader {
	reader := jsonBodyReaders.Get().(*bufio.Reader)
	reader.Reset(body)
	if prefix, _ := reader.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = reader.Discard(len(prefix))
	}
	return reader
}

func closeJSONBody(reader *bufio.Reader) {
	reader.Reset(nil)
	jsonBodyReaders.Put(reader)
}
