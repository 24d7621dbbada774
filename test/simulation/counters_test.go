package simulation

import (
	"strings"
)

// counters holds the counts of injected faults and of client outcomes, and the nodes' Prometheus
// counters.
type counters map[string]float64

const quarantineCounter = "telwick_data_set_aside_total"

// requiredCounters must be positive after the default seeds: they prove that the rare races ran.
var requiredCounters = []string{
	"telwick_pages_during_split_total",
	"telwick_pages_during_removal_total",
	"telwick_pages_refused_after_barrier_total",
	"telwick_pages_during_rewrite_total",
	"telwick_snapshots_across_split_total",
	"telwick_snapshots_resumed_total",
	"telwick_snapshots_incremental_total",
	"telwick_followers_regressed_total",
	"telwick_move_rollbacks_total",
	"telwick_standby_hedges_total",
	"telwick_peers_unresponsive_total",
	"telwick_values_preloaded_total",
	"telwick_bulk_writes_total",
	"telwick_load_splits_started_total",
	"telwick_replicas_damaged_total",
	"telwick_request_errors_total request_expired",
	"telwick_storage_ingested_runs_total",
	"telwick_storage_decoded_runs_total",
	"telwick_storage_run_existing_records_total kept",
	"telwick_storage_run_existing_records_total replaced",
	"telwick_storage_merges_total",
	"telwick_storage_reused_tables_total",
	"telwick_storage_mixed_splices_total",
	"telwick_storage_cached_splices_total",
	"telwick_storage_spliced_blocks_total columns",
	"telwick_storage_spliced_blocks_total symbols",
	"telwick_storage_epochs_total",
	"telwick_storage_key_filters_total rebuilt",
	"telwick_storage_key_filters_total dropped",
	"telwick_storage_rows_total encoded",
	"telwick_encoded_writes_total kept", "telwick_encoded_writes_total decoded", "telwick_encoded_writes_total refused",
	"telwick_write_throttled_seconds_total",
	"failed syncs",
	"complete scans",
	"change pages with deleted keys", "change pages with unchanged keys",
	"fault: permanent loss of 1 of 3",
	"admin recover", "admin recover --new-cluster-id", "returns after a recovery", "faults at a step of a recovery",
	"recovered intervals with quorum present", "recovered intervals with quorum lost",
}

func (c counters) addAll(other counters) {
	for name, value := range other {
		c[name] += value
	}
}

func (s *simulation) count(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counters[name]++
}

// collectCounters adds the counters of a process that is about to end. It also requires that a node
// with an intact disk has kept its data: repair would hide that loss from every other check.
func (m *machine) collectCounters() {
	s := m.simulation
	families, err := m.process.registry.Gather()
	if err != nil {
		s.reportFailure("gather metrics: %v", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, family := range families {
		for _, metric := range family.Metric {
			name := family.GetName()
			for _, label := range metric.Label {
				name += " " + label.GetValue()
			}
			if strings.HasPrefix(name, "telwick_") && metric.Counter != nil {
				s.counters[name] += metric.Counter.GetValue()
			}
			if name == quarantineCounter && metric.Counter.GetValue() > 0 && !m.maySetDataAside.Load() {
				s.reportFailure("%s has quarantined its data, although its disk is intact and it was not declared lost", m.name)
			}
		}
	}
}
