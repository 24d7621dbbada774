package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requestDuration                  *prometheus.HistogramVec
	requestErrors                    *prometheus.CounterVec
	scannedRecords, abortedTransfers prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	return metrics{
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "telwick_gateway_request_duration_seconds", Help: "Duration of HTTP and gRPC requests.",
			Buckets: prometheus.ExponentialBuckets(0.000625, 2, 14),
		}, []string{"protocol", "operation"}),
		requestErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "telwick_gateway_request_errors_total", Help: "HTTP and gRPC requests that failed, by error code.",
		}, []string{"protocol", "operation", "code"}),
		scannedRecords: factory.NewCounter(prometheus.CounterOpts{
			Name: "telwick_gateway_scanned_records_total", Help: "Records in the pages of HTTP and gRPC scans.",
		}),
		abortedTransfers: factory.NewCounter(prometheus.CounterOpts{
			Name: "telwick_gateway_aborted_transfers_total", Help: "Connections closed because a slow peer held page or body memory.",
		}),
	}
}

func (m metrics) observeRequest(protocol, operation string, start time.Time, err error) {
	m.requestDuration.WithLabelValues(protocol, operation).Observe(time.Since(start).Seconds())
	if err != nil {
		m.requestErrors.WithLabelValues(protocol, operation, classifyError(err).name).Inc()
	}
}
