package localcluster

import (
	"net/http"
	"time"

	"github.com/telwick/telwick/client"
)

// probeTimeout bounds one request to /healthz or /readyz.
const probeTimeout = 5 * time.Second

func newHTTPClient(certsDirectory string) (_ *http.Client, err error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if certsDirectory != "" {
		transport.TLSClientConfig, err = client.LoadTLS(certsDirectory)
	}
	return &http.Client{Transport: transport, Timeout: probeTimeout}, err
}
