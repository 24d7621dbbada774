package pageserver

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/pb"
)

type metrics struct {
	pages, listings, records, bytes, redirects, stalledClients prometheus.Counter
	refusals                                                   *prometheus.CounterVec
	admissionSeconds                                           prometheus.Histogram
}

func newMetrics(s *server) *metrics {
	factory := promauto.With(s.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "telwick_page_connections", Help: "Open page connections."},
		func() float64 { return float64(s.connectionCount.Load()) })
	registerSchedulerMetrics(factory, s.Scheduler)
	return &metrics{
		pages:          newCounter("telwick_pages_total", "Pages sent in full."),
		listings:       newCounter("telwick_listings_total", "Pages that were sent as listings, ahead of those of jobs."),
		records:        newCounter("telwick_page_records_total", "Records in the pages sent, estimated."),
		bytes:          newCounter("telwick_page_bytes_total", "Wire bytes of the pages sent."),
		redirects:      newCounter("telwick_page_redirects_total", "Page requests for a position that this node does not own."),
		stalledClients: newCounter("telwick_page_stalled_clients_total", "Connections closed because the client stopped reading a page."),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "telwick_page_refusals_total", Help: "Page requests answered with an error other than a redirect.",
		}, []string{"code"}),
		admissionSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "telwick_page_admission_seconds", Help: "Time that a page request waits for the read barrier, a slot and memory.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
		}),
	}
}

func registerSchedulerMetrics(factory promauto.Factory, scheduler *admission.Scheduler) {
	newGauge := func(name, help string, getValue func(admission.Stats) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return getValue(scheduler.GetStats()) })
	}
	newGauge("telwick_admission_memory_bytes", "Memory granted to pages that are being built or sent.",
		func(stats admission.Stats) float64 { return float64(stats.GrantedMemory) })
	newGauge("telwick_admission_waiting_pages", "Page requests that wait for a slot or for memory.",
		func(stats admission.Stats) float64 { return float64(stats.WaitingPageCount) })
	newGauge("telwick_admission_waiting_slices", "Slices of background work that wait for the CPU.",
		func(stats admission.Stats) float64 { return float64(stats.WaitingSliceCount) })
	newGauge("telwick_admission_link_rate_bytes_per_second", "Rate at which the link delivered bulk data when it last was the bottleneck.",
		func(stats admission.Stats) float64 { return stats.LinkRate })
	newGauge("telwick_admission_send_window_bytes", "Bulk data that may be unacknowledged.",
		func(stats admission.Stats) float64 { return float64(stats.SendWindowSize) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "telwick_admission_send_wait_seconds_total", Help: "Time for which any bulk data has waited for the send window.",
	}, func() float64 { return scheduler.GetStats().SendWaitTime.Seconds() })
	for class := range scheduler.GetStats().BusyTimes {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "telwick_admission_busy_seconds_total", Help: "Time spent in slices of background work.",
			ConstLabels: prometheus.Labels{"class": admission.Class(class).String()},
		}, func() float64 { return scheduler.GetStats().BusyTimes[class].Seconds() })
	}
}

func (b *pageBuild) countSentPage() {
	b.metrics.pages.Inc()
	b.metrics.records.Add(float64(b.body.RecordCount()))
	b.metrics.bytes.Add(float64(b.body.Size()))
	if b.class == admission.ClassListing {
		b.metrics.listings.Inc()
	}
}

func (m *metrics) countRefusal(cause error) {
	switch code := pb.ToError(cause).Code; {
	case code == pb.Code_CODE_NOT_OWNER:
		m.redirects.Inc()
	case !errors.Is(cause, errExceedsListing):
		m.refusals.WithLabelValues(code.FormatLabel()).Inc()
	}
}
