package bench

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/kvclient"
)

// keptCutCount cuts are open at a time, as for a continuous backup.
const keptCutCount = 6

// CutReport describes the cuts of the measured phase.
type CutReport struct {
	FailedCount int `json:"failed"`
	// Pause has the longest pause of any node for each cut, and Creation the time of each call with its retries.
	Pause    Latency `json:"pause"`
	Creation Latency `json:"creation"`
}

// makeCuts makes a short cut every config.CutInterval until ctx ends.
func makeCuts(ctx context.Context, config *Config) (report CutReport, err error) {
	if config.CutInterval == 0 {
		return report, nil
	}
	store, err := kvclient.New(kvclient.Config{Endpoints: config.Endpoints, ClusterID: config.ClusterID, TLS: config.TLS})
	if err != nil {
		return report, err
	}
	defer store.Close()
	var pauses, creations workload.Histogram
	ticker := time.NewTicker(config.CutInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			report.Pause, report.Creation = summarizeLatency(pauses), summarizeLatency(creations)
			return report, nil
		case <-ticker.C:
		}
		startTime := time.Now()
		cut, err := store.CreateCut(ctx, kvclient.CutOptions{TTL: max(keptCutCount*config.CutInterval, kvclient.MinCutTTL), IsShort: true})
		if err == nil {
			pauses.Record(cut.LongestPause)
			creations.Record(time.Since(startTime))
		} else if ctx.Err() == nil {
			report.FailedCount++
			config.Logger.Warn("a cut failed", "error", err)
		}
	}
}
