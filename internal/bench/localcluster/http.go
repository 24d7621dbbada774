package localcluster

import (
	"net/http"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
)

// probeTimeout bounds one request to /healthz or /readyz.
const probeTimeout = 5 * time.Second

func newHTTPClient(certsDirectory string) (_ *http.Client, err error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if certsDirectory != "" {
		transport.TLSClientConfig, err = kvclient.LoadTLS(certsDirectory)
	}
	return &http.Client{Transport: transport, Timeout: probeTimeout}, err
}
