package gateway

import (
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// GuardAgainstBrowsers keeps the pages of other sites from using a node through the operator's
// browser, which can reach loopback addresses and may hold a client certificate. Programs send none
// of the headers that it refuses.
//
// If requireLoopbackHost is set, the Host header must name a loopback address. That defeats DNS
// rebinding, which makes another site's name resolve to the node. TLS defeats it too.
func GuardAgainstBrowsers(next http.Handler, requireLoopbackHost bool) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		switch {
		case requireLoopbackHost && request.Host != "" && !IsLoopbackHost((&url.URL{Host: request.Host}).Hostname()):
			WriteError(response, pb.Errorf(pb.Code_CODE_PERMISSION_DENIED,
				"Host %q is not a loopback address; use localhost or 127.0.0.1", request.Host))
		case isCrossOrigin(request):
			WriteError(response, pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "requests from the pages of another origin are refused"))
		default:
			next.ServeHTTP(response, request)
		}
	})
}

// IsLoopbackHost reports whether host is localhost or a loopback IP address. It resolves no name.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// isCrossOrigin also judges reads, which http.CrossOriginProtection exempts: their status and
// timing would reveal which keys exist. It exempts only a link to the status page.
func isCrossOrigin(request *http.Request) bool {
	if origin := request.Header.Get("Origin"); origin != "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host != request.Host {
			return true
		}
	}
	switch request.Header.Get("Sec-Fetch-Site") {
	case "", "same-origin", "none":
		return false
	}
	return request.Method != http.MethodGet || request.URL.Path != "/" || request.Header.Get("Sec-Fetch-Dest") != "document"
}
