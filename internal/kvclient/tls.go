package kvclient

import (
	"crypto/tls"

	"github.com/telwick/telwick/internal/protocol/certs"
)

// LoadTLS returns the Config.TLS for a directory made by `telwick certs create` or `telwick certs
// issue`. New connections use the directory's current files, so certificates can be replaced while
// the program runs.
func LoadTLS(certsDirectory string) (*tls.Config, error) {
	store, err := certs.LoadClient(certsDirectory)
	if err != nil {
		return nil, err
	}
	return store.ClientTLS(), nil
}
