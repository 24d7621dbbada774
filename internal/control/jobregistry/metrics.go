package jobregistry

import "github.com/prometheus/client_golang/prometheus"

// maxMetricJobCount bounds the label values of one node.
const maxMetricJobCount = 100

var (
	metricLabels        = []string{"job_name", "kind"}
	progressDescription = prometheus.NewDesc("telwick_job_progress_ratio", "Progress of a named job that reports to this node, from 0 to 1.", metricLabels, nil)
	rateDescription     = prometheus.NewDesc("telwick_job_records_per_second", "Records per second of a named job.", metricLabels, nil)
	processDescription  = prometheus.NewDesc("telwick_job_processes", "Running processes of a named job.", metricLabels, nil)
)

// Describe implements prometheus.Collector.
func (*Registry) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{progressDescription, rateDescription, processDescription} {
		descriptions <- description
	}
}

// Collect sends the metrics of the named jobs. Jobs with equal labels share the least progress.
func (r *Registry) Collect(metrics chan<- prometheus.Metric) {
	totals := map[[2]string]*Job{}
	for _, job := range Summarize(r.listReports()) {
		labels := [2]string{job.Name, job.Kind}
		if total := totals[labels]; total != nil {
			total.Progress = min(total.Progress, job.Progress)
			total.RecordsPerSecond += job.RecordsPerSecond
			total.ProcessCount += job.ProcessCount
		} else if job.Name != "" && len(totals) < maxMetricJobCount {
			totals[labels] = &job
		}
	}
	for labels, total := range totals {
		metrics <- prometheus.MustNewConstMetric(progressDescription, prometheus.GaugeValue, total.Progress, labels[:]...)
		metrics <- prometheus.MustNewConstMetric(rateDescription, prometheus.GaugeValue, total.RecordsPerSecond, labels[:]...)
		metrics <- prometheus.MustNewConstMetric(processDescription, prometheus.GaugeValue, float64(total.ProcessCount), labels[:]...)
	}
}
