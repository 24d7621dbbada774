package gateway

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
)

const (
	// timeoutHeader holds the milliseconds for which an HTTP client waits for the response.
	timeoutHeader = "Telwick-Timeout-Ms"
	// defaultCallerTimeout is assumed for a small write without a deadline. A caller that leaves while its write is
	// queued costs nothing, but under overload every write would be sent just before its caller leaves.
	defaultCallerTimeout = 2 * time.Second
)

type callerDeadlineKey struct{}

// applyTimeoutHeader returns request with the deadline that it states, if any.
func applyTimeoutHeader(request *http.Request) (*http.Request, error) {
	text := request.Header.Get(timeoutHeader)
	if text == "" {
		return request, nil
	}
	milliseconds, err := strconv.ParseUint(text, 10, 40)
	if err != nil || milliseconds == 0 {
		return request, newInvalidError("%s is %.40q; expected a positive number of milliseconds, such as 2000", timeoutHeader, text)
	}
	deadline := time.Now().Add(time.Duration(milliseconds) * time.Millisecond)
	return request.WithContext(context.WithValue(request.Context(), callerDeadlineKey{}, deadline)), nil
}

// addCallerDeadline returns a context with which the embedded client refuses a write of size bytes while its caller still waits.
func addCallerDeadline(ctx context.Context, size int) context.Context {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline, hasDeadline = ctx.Value(callerDeadlineKey{}).(time.Time)
	}
	switch {
	case hasDeadline:
		return kvclient.WithExpectedDeadline(ctx, deadline)
	case size <= maxUnleasedSize:
		return kvclient.WithExpectedDeadline(ctx, time.Now().Add(defaultCallerTimeout))
	}
	return ctx
}
