package gateway

import (
	"io"
	"net/http"
	"slices"
	"strings"
)

// requestParts lists the optional parts of a request that a route reads. Any other part that asks
// for something is refused, because the caller would take a success for what it asked.
type requestParts struct {
	hasQuery, hasBody bool
	conditionHeaders  []string
}

var (
	writeConditionHeaders = []string{"If-Match", "If-None-Match"}
	// Caches add these to reads, and a full response satisfies them.
	cacheConditionHeaders = []string{"If-None-Match", "If-Modified-Since", "If-Range"}
	unsupportedHeaders    = []string{"Content-Range", "X-Http-Method-Override"}
)

// checkRequest returns INVALID_ARGUMENT if request has a part that the route would ignore.
func (p requestParts) checkRequest(request *http.Request, operation string) error {
	if hasQuery := request.URL.RawQuery != "" || request.URL.ForceQuery; hasQuery && !p.hasQuery {
		return newInvalidError("%s takes no query parameters, and got %.80q; conditions are headers, and a ? in a key is written %%3F",
			operation, "?"+request.URL.RawQuery)
	}
	for name := range request.Header {
		// The prefix also matches a misspelled condition, such as IfMatch or If-Version.
		isUnknownCondition := strings.HasPrefix(name, "If") && !slices.Contains(p.conditionHeaders, name)
		if isUnknownCondition || slices.Contains(unsupportedHeaders, name) {
			return newInvalidError("%s does not support the header %.40s; a put or a delete takes If-Match or If-None-Match", operation, name)
		}
	}
	if !p.hasBody && hasBody(request) {
		return newInvalidError("%s takes no request body", operation)
	}
	return nil
}

// hasBody may consume the first byte of a chunked body.
func hasBody(request *http.Request) bool {
	if request.ContentLength >= 0 {
		return request.ContentLength > 0
	}
	size, _ := io.CopyN(io.Discard, request.Body, 1)
	return size > 0
}
