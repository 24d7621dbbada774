// Package dashboard serves the read-only status page. Its assets are embedded, and it loads nothing
// from elsewhere.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/server/gateway"
	"github.com/telwick/telwick/position"
)

//go:embed assets
var assets embed.FS

// maxReportAge is how long viewers share one report, because each report queries every node.
const maxReportAge = time.Second

// NewHandlers returns the handlers of the page, by http.ServeMux pattern.
func NewHandlers(getStatus func(context.Context) (*admin.Status, error)) map[string]http.Handler {
	return map[string]http.Handler{
		"GET /{$}":         serveAsset("assets/index.html"),
		"GET /status.css":  serveAsset("assets/status.css"),
		"GET /status.js":   serveAsset("assets/status.js"),
		"GET /status.json": &reportCache{getStatus: getStatus},
	}
}

func serveAsset(name string) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		http.ServeFileFS(response, request, assets, name)
	})
}

// report is the content of /status.json.
type report struct {
	*admin.Status
	Partitions []partition `json:"partitions"`
}

type partition struct {
	ID uint64 `json:"id"`
	// Start is the share of the hash space that precedes the partition.
	Start             float64     `json:"start"`
	Leader            uint64      `json:"leader"`
	Replicas          []uint64    `json:"replicas"`
	Size              uint64      `json:"size"`
	Move              *admin.Move `json:"move,omitempty"`
	IsUnderReplicated bool        `json:"under_replicated,omitempty"`
}

func encodeReport(status *admin.Status) ([]byte, error) {
	result := report{Status: status, Partitions: make([]partition, len(status.Partitions))}
	for i, p := range status.Partitions {
		result.Partitions[i] = partition{p.ID, position.Interval{End: p.Start}.Fraction(), p.Leader, p.Replicas, p.Size, p.Move, p.IsUnderReplicated}
	}
	return json.Marshal(result)
}

type encodedReport struct {
	body []byte
	time time.Time
}

type reportCache struct {
	getStatus func(context.Context) (*admin.Status, error)
	refreshes singleflight.Group
	latest    atomic.Pointer[encodedReport]
}

func (c *reportCache) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if latest := c.latest.Load(); latest == nil || time.Since(latest.time) > maxReportAge {
		_, err, _ := c.refreshes.Do("", func() (any, error) { return nil, c.refresh(context.WithoutCancel(request.Context())) })
		if err != nil {
			gateway.WriteError(response, err)
			return
		}
	}
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(c.latest.Load().body)
}

func (c *reportCache) refresh(ctx context.Context) error {
	status, err := c.getStatus(ctx)
	if err != nil {
		return err
	}
	body, err := encodeReport(status)
	if err == nil {
		c.latest.Store(&encodedReport{body, time.Now()})
	}
	return err
}
