package gatewayscan

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/telwick/telwick/internal/kvclient"
)

const maxIdleConnections, maxErrorSize = 64, 1 << 10

type httpReader struct {
	client      *http.Client
	scanURL     url.URL
	compression string
}

func newHTTPReader(address string, tlsConfig *tls.Config, compression string, dial dialFunc) httpReader {
	transport := &http.Transport{
		TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}
	reader := httpReader{&http.Client{Transport: transport}, url.URL{Scheme: "http", Host: address, Path: "/v1/scan"}, cmp.Or(compression, "identity")}
	if tlsConfig != nil {
		reader.scanURL.Scheme = "https"
	}
	return reader
}

func (r httpReader) Close() error {
	r.client.CloseIdleConnections()
	return nil
}

func (r httpReader) readPage(ctx context.Context, request pageRequest, page *kvclient.Page) (continuation, error) {
	query := url.Values{"token": {request.interval.Start.Token()}, "end": {request.interval.End.Token()}}
	for name, limit := range map[string]int{"limit": request.maxRecords, "max_bytes": request.maxSize} {
		if limit > 0 {
			query.Set(name, strconv.Itoa(limit))
		}
	}
	if len(request.prefix) > 0 {
		query.Set("prefix", string(request.prefix))
	}
	pageURL := r.scanURL
	pageURL.RawQuery = query.Encode()
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, pageURL.String(), nil)
	if err != nil {
		return continuation{}, err
	}
	httpRequest.Header.Set("Accept-Encoding", r.compression+", identity;q=0.5")
	response, err := r.client.Do(httpRequest)
	if err != nil {
		return continuation{}, errors.Join(errRetryable, err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return decodePage(response, page)
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // The status describes the failure without it.
	err = fmt.Errorf("GET %s: %s: %s", pageURL.String(), response.Status, message)
	if response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests {
		err = errors.Join(errRetryable, err)
	}
	return continuation{}, err
}

// retryableBody marks the errors of the connection, to separate them from those of a malformed body.
type retryableBody struct{ io.Reader }

func (b retryableBody) Read(buffer []byte) (int, error) {
	size, err := b.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = errors.Join(errRetryable, err)
	}
	return size, err
}

func decodePage(response *http.Response, page *kvclient.Page) (next continuation, err error) {
	var body io.Reader = retryableBody{response.Body}
	switch response.Header.Get("Content-Encoding") {
	case "gzip":
		body, err = gzip.NewReader(body)
	case "zstd":
		body, err = zstd.NewReader(body, zstd.WithDecoderConcurrency(1)) // It then starts no goroutine, and needs no Close.
	}
	if err != nil {
		return continuation{}, err
	}
	var decoded struct {
		Records []struct {
			Key     []byte `json:"key"`
			Value   []byte `json:"value"`
			Version uint64 `json:"version,string"`
		} `json:"records"`
		NextToken   string `json:"next_token"`
		NextAddress string `json:"next_address"`
		Done        bool   `json:"done"`
	}
	if err := json.UnmarshalRead(body, &decoded); err != nil {
		return continuation{}, err
	}
	for _, record := range decoded.Records {
		page.Records = append(page.Records, kvclient.Record{Key: record.Key, Value: record.Value, Version: record.Version})
	}
	page.Done = decoded.Done
	return continuation{decoded.NextToken, decoded.NextAddress}, nil
}
