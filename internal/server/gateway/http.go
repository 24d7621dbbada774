package gateway

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	keyPathPrefix   = "/v1/kv/"
	jsonContentType = "application/json"
)

type httpRoute struct {
	operation string
	role      wire.Role
	parts     requestParts
	// serve writes the response only if it returns nil.
	serve func(*Gateway, http.ResponseWriter, *http.Request) error
}

var queryParts = requestParts{hasQuery: true, conditionHeaders: cacheConditionHeaders}

var getRoute = httpRoute{"get", wire.RoleRead, requestParts{conditionHeaders: cacheConditionHeaders}, (*Gateway).serveGet}

// httpRoutes is indexed by path and method. http.ServeMux cannot route keys: it cleans paths.
var httpRoutes = map[string]map[string]httpRoute{
	keyPathPrefix: {
		http.MethodGet:    getRoute,
		http.MethodHead:   getRoute,
		http.MethodPut:    {"put", wire.RoleWrite, requestParts{hasBody: true, conditionHeaders: writeConditionHeaders}, (*Gateway).servePut},
		http.MethodDelete: {"delete", wire.RoleWrite, requestParts{conditionHeaders: writeConditionHeaders}, (*Gateway).serveDelete},
	},
	cutsPath: {
		http.MethodPost: {"create_cut", wire.RoleRead, requestParts{hasQuery: true}, (*Gateway).serveCreateCut},
		http.MethodGet:  {"list_cuts", wire.RoleRead, getRoute.parts, (*Gateway).serveListCuts},
	},
	cutPathPrefix: {
		http.MethodGet:    {"list_cuts", wire.RoleRead, getRoute.parts, (*Gateway).serveGetCut},
		http.MethodPut:    {"renew_cut", wire.RoleRead, requestParts{hasQuery: true}, (*Gateway).serveRenewCut},
		http.MethodDelete: {"delete_cut", wire.RoleRead, requestParts{}, (*Gateway).serveDeleteCut},
	},
	holdsPath: {
		http.MethodPost:   {"add_holds", wire.RoleWrite, requestParts{hasBody: true}, (*Gateway).serveAddHolds},
		http.MethodGet:    {"list_holds", wire.RoleRead, queryParts, (*Gateway).serveListHolds},
		http.MethodDelete: {"remove_holds", wire.RoleAdmin, requestParts{hasQuery: true}, (*Gateway).serveRemoveHolds},
	},
	"/v1/get":     {http.MethodPost: {"get_many", wire.RoleRead, requestParts{hasBody: true}, (*Gateway).serveGetMany}},
	"/v1/prefix":  {http.MethodDelete: {"delete_prefix", wire.RoleWrite, requestParts{hasQuery: true}, (*Gateway).serveDeletePrefix}},
	"/v1/batch":   {http.MethodPost: {"batch", wire.RoleWrite, requestParts{hasBody: true}, (*Gateway).serveBatch}},
	"/v1/scan":    {http.MethodGet: {"scan", wire.RoleRead, queryParts, (*Gateway).serveScan}},
	"/v1/changes": {http.MethodGet: {"changes", wire.RoleRead, queryParts, (*Gateway).serveChanges}},

	"/v1/histories":        {http.MethodGet: {"histories", wire.RoleRead, queryParts, (*Gateway).serveHistories}},
	"/v1/histories/verify": {http.MethodGet: {"histories", wire.RoleRead, queryParts, (*Gateway).serveHistoryVerification}},
}

// NewHTTPHandler returns a handler that serves the data API, and passes other paths to fallback.
func (g *Gateway) NewHTTPHandler(fallback http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if refuseExcessConnection(response, request) {
			return
		}
		path := request.URL.Path
		for _, prefix := range [...]string{keyPathPrefix, cutPathPrefix} {
			if strings.HasPrefix(path, prefix) {
				path = prefix
			}
		}
		methods := httpRoutes[path]
		if methods == nil {
			fallback.ServeHTTP(response, request)
			return
		}
		route, ok := methods[request.Method]
		if !ok {
			if err := Authorize(request, wire.RoleRead, path); err != nil {
				WriteError(response, err)
				return
			}
			allowed := strings.Join(slices.Sorted(maps.Keys(methods)), ", ")
			response.Header().Set("Allow", allowed)
			WriteError(response, fmt.Errorf("%w: %s accepts %s", errMethodNotAllowed, path, allowed))
			return
		}
		g.activity.beginWork()
		defer g.activity.endWork()
		start := time.Now()
		err := g.serveRoute(route, response, g.activity.trackBody(request))
		if err != nil {
			WriteError(response, err)
		}
		g.metrics.observeRequest("http", route.operation, start, err)
	})
}

func (g *Gateway) serveRoute(route httpRoute, response http.ResponseWriter, request *http.Request) error {
	if err := Authorize(request, route.role, route.operation); err != nil {
		return err
	}
	err := route.parts.checkRequest(request, route.operation)
	if err == nil {
		request, err = applyTimeoutHeader(request)
	}
	if err == nil {
		err = g.checkClusterID(request.Context(), request.Header[clusterIDHeader])
	}
	if err != nil {
		discardBody(request)
		return err
	}
	if conn := getHTTPConn(request); conn != nil && route.operation != "scan" {
		conn.setBulk(false)
	}
	return route.serve(g, response, request)
}

// Authorize returns an error unless the client certificate of request has the required role.
// Without TLS every request is authorized.
func Authorize(request *http.Request, required wire.Role, operation string) error {
	return authorizeRole(wire.GetRole(request.TLS), required, operation)
}

func authorizeRole(role, required wire.Role, operation string) error {
	if role == wire.RoleNone {
		return pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "%s needs a client certificate with the %s role", operation, required)
	}
	return role.Authorize(required, operation)
}

func getKey(request *http.Request) []byte { return []byte(request.URL.Path[len(keyPathPrefix):]) }

// parseWrite returns the key and the condition of a PUT or a DELETE.
func parseWrite(request *http.Request) (key []byte, result condition, err error) {
	if values := request.Header.Values("If-None-Match"); len(values) > 0 {
		if text := strings.Join(values, ","); text != "*" {
			return nil, result, newInvalidError("If-None-Match is %q; a write accepts only *", text)
		}
		result.ifAbsent = true
	}
	if values := request.Header.Values("If-Match"); len(values) > 0 {
		text := strings.Join(values, ",")
		version, err := strconv.ParseUint(strings.Trim(text, `"`), 10, 64)
		if err != nil {
			return nil, result, newInvalidError(`If-Match is %q; expected one version, such as "42"`, text)
		}
		result.ifVersion = &version
	}
	return getKey(request), result, nil
}

func formatETag(version uint64) string { return `"` + strconv.FormatUint(version, 10) + `"` }

func (g *Gateway) serveGet(response http.ResponseWriter, request *http.Request) error {
	record, lease, err := g.get(request.Context(), request.RemoteAddr, getKey(request))
	if err != nil {
		return err
	}
	response.Header()["ETag"] = []string{formatETag(record.Version)}
	if lease == nil {
		writeBody(response, "application/octet-stream", record.Value)
	} else {
		writeLeasedBody(response, getHTTPConn(request), "application/octet-stream", record.Value, lease)
	}
	return nil
}

func (g *Gateway) servePut(response http.ResponseWriter, request *http.Request) error {
	key, condition, err := parseWrite(request)
	if err != nil {
		return err
	}
	var value bytes.Buffer
	lease, err := g.bodyMemory.readBody(response, request, limits.MaxValueSize, func(body io.Reader) error {
		value.Grow(int(max(request.ContentLength, 0)) + bytes.MinRead)
		_, err := value.ReadFrom(body)
		return err
	})
	if err != nil {
		return err
	}
	defer lease.release()
	lease.shrink(2 * value.Cap()) // A chunked body has leased for its limit.
	version, err := g.put(request.Context(), key, value.Bytes(), condition)
	if err == nil {
		etag := formatETag(version)
		response.Header()["ETag"] = []string{etag}
		writeBody(response, jsonContentType, []byte(`{"version":`+etag+"}\n"))
	}
	return err
}

func (g *Gateway) serveDelete(response http.ResponseWriter, request *http.Request) error {
	key, condition, err := parseWrite(request)
	if err == nil {
		err = g.delete(request.Context(), key, condition)
	}
	if err == nil {
		writeBody(response, jsonContentType, []byte("{}\n"))
	}
	return err
}

// writeBody answers with status 200. A write error means that the peer has gone.
func writeBody(response http.ResponseWriter, contentType string, body []byte) {
	response.Header().Set("Content-Type", contentType)
	response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = response.Write(body)
}

// writeLeasedBody is writeBody for a body that lease covers. It releases lease.
func writeLeasedBody(response http.ResponseWriter, conn *countedConn, contentType string, body []byte, lease *lease) {
	defer lease.release()
	lease.shrink(cap(body))
	lease.beginTransfer(conn, len(body), func() { _ = http.NewResponseController(response).SetWriteDeadline(time.Now()) })
	writeBody(response, contentType, body)
}
