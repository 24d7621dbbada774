package localcluster

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

// probeTimeout bounds one request to /healthz or /readyz.
const probeTimeout = 5 * time.Second

func newHTTPClient(certsDirectory string) (*http.Client, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if certsDirectory != "" {
		authority, err := os.ReadFile(filepath.Join(certsDirectory, "ca.crt"))
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority)
	}
	return &http.Client{Transport: transport, Timeout: probeTimeout}, nil
}
