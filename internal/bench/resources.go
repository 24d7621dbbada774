package bench

import (
	"cmp"
)

// Resources is what the measured phase used of the cores, links, disks and page cache of local servers.
type Resources struct {
	RecordsPerServerCoreSecond    float64 `json:"records_per_server_core_second"`
	BusyCoresPerNode              float64 `json:"busy_cores_per_node"`
	LinkPageShare                 float64 `json:"link_page_share"`
	LinkShare                     float64 `json:"link_share"`
	DiskReadBytesPerDeliveredByte float64 `json:"disk_read_bytes_per_delivered_byte"`
	WrittenBytesPerReplicaWrite   float64 `json:"written_bytes_per_replica_write"`
	FreshStoredBytes              int64   `json:"fresh_stored_bytes"`
	StoredBytes                   int64   `json:"stored_bytes"`
	SpaceOverFresh                float64 `json:"space_over_fresh"`
	PeakSpaceOverFresh            float64 `json:"peak_space_over_fresh"`
	PageCacheBytes                int64   `json:"page_cache_bytes"`
	DataOverCache                 float64 `json:"data_over_cache"`
}

func (r *Report) fillResources(m *measurement) {
	const bytesPerMbit = 1e6 / 8
	nodeSeconds := m.duration.Seconds() * float64(r.Parameters.NodeCount)
	r.RecordsPerServerCoreSecond = divide(m.scanners.Records, m.hosts.busySeconds)
	r.BusyCoresPerNode = divide(m.hosts.busySeconds, nodeSeconds)

	linkCapacity := float64(r.Parameters.LinkMbit) * bytesPerMbit * nodeSeconds
	r.LinkPageShare, r.LinkShare = divide(m.scanners.PageWireSize, linkCapacity), divide(m.hosts.sentSize, linkCapacity)
	if m.scanners.Records > 0 {
		// The drivers of other databases do not count page bytes.
		r.DiskReadBytesPerDeliveredByte = divide(m.servers.DiskReadSize, float64(cmp.Or(m.scanners.PageWireSize, m.hosts.sentSize)))
	}
	r.WrittenBytesPerReplicaWrite = divide(m.servers.FileWrittenSize, float64(m.writers.Writes+m.writers.BulkKeys)*float64(r.Parameters.ReplicaCount))

	r.StoredBytes, r.PageCacheBytes, r.DataOverCache = m.footprint.meanStoredSize, m.footprint.meanCacheSize, m.footprint.minDataOverCache
	r.SpaceOverFresh = divide(r.StoredBytes, float64(r.FreshStoredBytes))
	r.PeakSpaceOverFresh = divide(m.footprint.peakStoredSize, float64(r.FreshStoredBytes))
}

// WriteCost is what all servers together spent in a phase without scans, for each Operation.
type WriteCost struct {
	// Operation is "write", whose figures include the point reads beside it, or "get" if nothing was written.
	Operation  string  `json:"operation"`
	CPUMicros  float64 `json:"cpu_microseconds"`
	CoreMicros float64 `json:"core_microseconds"`
	Wakeups    float64 `json:"wakeups"`
	Syncs      float64 `json:"syncs"`
	Packets    float64 `json:"packets"`
}

func computeWriteCost(m *measurement) WriteCost {
	const microsecondsPerSecond = 1e6
	operation, count := "write", float64(m.writers.Writes)
	if count == 0 {
		operation, count = "get", float64(m.writers.Reads)
	}
	return WriteCost{
		Operation: operation,
		CPUMicros: divide(m.servers.CPUSeconds*microsecondsPerSecond, count), CoreMicros: divide(m.hosts.busySeconds*microsecondsPerSecond, count),
		Wakeups: divide(m.servers.WakeupCount, count), Syncs: divide(m.servers.SyncCount, count), Packets: divide(m.hosts.sentPacketCount, count),
	}
}
