package server

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

func TestUnusedHTTPSConnectionEndsWithItsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lifetime = 3 * time.Second
		directory, host, expiry := t.TempDir(), simnet.New(1).StartHost("host"), time.Now().Add(lifetime)
		require.NoError(t, certs.Create(directory, nil, lifetime))
		store, err := certs.LoadNode(directory, nil)
		require.NoError(t, err)
		listener, err := host.Listen("host:1")
		require.NoError(t, err)
		s := &frontend{serverTLS: store.ServerTLS()}
		httpServer := &http.Server{ConnState: s.newCertificateHook(), ReadHeaderTimeout: headerTimeout}
		defer httpServer.Close()
		go func() { _ = httpServer.Serve(tls.NewListener(listener, s.serverTLS)) }()

		socket, err := host.Dial(t.Context(), "host:1")
		require.NoError(t, err)
		conn := tls.Client(socket, store.ClientTLS())
		defer conn.Close()
		require.NoError(t, conn.Handshake())
		require.NoError(t, conn.SetReadDeadline(expiry.Add(2*time.Second)))
		_, err = io.ReadAll(conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.False(t, time.Now().Before(expiry))
	})
}
