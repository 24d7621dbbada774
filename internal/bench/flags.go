package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/telwick/telwick/internal/bench/links"
	"github.com/telwick/telwick/internal/bench/workload"
)

// profiles holds the flags that each profile sets, unless the command line does.
var profiles = map[string]string{
	"quick": "--nodes=5 --keys=20000 --write-rate=200 --conditional-share=0.05 --scan-duration=15s --duration=15s --stagger=3s " +
		"--write-only-duration=2s --settle-timeout=0s --change-interval=1500ms --faults=kill --max-faults=1 --max-write-p99=0s",
	"paced":      "--nodes=9 --scan-duration=60s --stagger=10s --max-requests-per-page=1.05",
	"throughput": "--nodes=3 --cores-per-node=1 --keys=1000000 --change-interval=5s",
	"cold":       "--nodes=4 --cores-per-node=1 --keys=3000000 --write-rate=1500 --change-interval=5s --random-values=true --memory-limit=512MiB",
	"production": "--nodes=4 --cores-per-node=1 --link-mbit=1000 --tls=true --keys=3000000 --memory-limit=256MiB --min-data-over-cache=4 " +
		"--zipf=0 --rest-duration=30s --age-share=0.125 --warm-up-duration=5s --stagger=20s --change-interval=5s --writing-clients=128",
	"dense": "--nodes=3 --cores-per-node=2 --link-mbit=1000 --tls=true --keys=20000000 --memory-limit=4GiB --write-rate=7500 --records-per-write=37 " +
		"--zipf=0 --settle-timeout=5m --age-share=0.125 --warm-up-duration=20s --spread-jobs=true --partial-passes=true --change-interval=30s --writing-clients=128",
	"night": "--nodes=3 --cores-per-node=1 --link-mbit=1000 --tls=true --keys=222000 --zipf=0 --age-share=0.125 --warm-up-duration=5s " +
		"--scan-duration=40s --duration=40s --stagger=2s --change-interval=5s --writing-clients=128",
	"writes": "--nodes=3 --cores-per-node=1 --keys=1000000 --jobs=0 --read-rate=0 --write-only-duration=0s --duration=30s",
	"faults": "--nodes=5 --keys=100000 --write-rate=1000 --conditional-share=0.05 --scan-duration=30s --duration=5m --page-records=200 " +
		"--write-only-duration=0s --change-interval=2s --operation-timeout=5s --faults=kill,kill-all,restart,pause,old-disk,empty-disk",
}

// localFlags only describe a local cluster, so a profile leaves them unset for an existing one.
var localFlags = []string{"nodes", "cores-per-node", "memory-limit", "link-mbit", "tls", "faults"}

// AddFlags binds the parameters of the workload, of the local cluster and of the gates to flags.
// ApplyProfile must follow their parsing. The caller adds --memory-limit.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Profile, "profile", "quick", "defaults of the other flags: "+strings.Join(slices.Sorted(maps.Keys(profiles)), ", "))
	flags.DurationVar(&c.Duration, "duration", time.Minute, "least length of the measured phase, which also lasts until every job has completed a pass")
	flags.BoolVar(&c.PartialPasses, "partial-passes", false, "end that phase after --duration, even if some job has completed no pass")
	flags.DurationVar(&c.WriteOnlyDuration, "write-only-duration", 10*time.Second, "length of the preceding phase without scans")
	flags.DurationVar(&c.RestDuration, "rest-duration", 0, "idle time after which the size of the loaded data is measured; 0 leaves it unmeasured")
	flags.DurationVar(&c.WarmUpDuration, "warm-up-duration", 0, "length of the unreported phase of writes that follows --age-share")
	flags.DurationVar(&c.BulkLoadDuration, "bulk-load-duration", 0, "length of a phase of writes beside unpaced batches, before the phase without scans")
	flags.BoolVar(&c.BulkLoadWithScans, "bulk-load-with-scans", false, "send unpaced batches throughout the measured phase")
	flags.DurationVar(&c.SettleTimeout, "settle-timeout", 30*time.Second, "longest wait after loading for the servers to become idle")
	flags.Uint64Var(&c.Seed, "seed", 1, "seed of the choices of keys, changes and faults")
	c.addWriteFlags(flags)
	c.addScanFlags(flags)
	c.addClusterFlags(flags)
	flags.DurationVar(&c.MaxWriteP99, "max-write-p99", 10*time.Millisecond, "gate of a run without faults; 0 disables it")
	flags.Float64Var(&c.MaxRequestsPerPage, "max-requests-per-page", 0, "gate of a run without faults; 0 disables it")
	flags.Float64Var(&c.MinDataOverCache, "min-data-over-cache", 0,
		"gate of a run with --memory-limit: least ratio of each server's stored data to its page cache")
	flags.BoolVar(&c.CheckLinearizability, "linearizability", false, "read every key at the end, and check its linearizability (always done with faults)")
	flags.BoolVar(&c.FinalScan, "final-scan", false, "read those keys with one scan by each writer instead of point reads, for a large store with few writers")
}

func (c *Config) addWriteFlags(flags *pflag.FlagSet) {
	flags.IntVar(&c.KeyCount, "keys", Automatic, "keys to load; -1 means 463 for each node and second of --scan-duration")
	flags.IntVar(&c.DeletedKeyCount, "deleted-keys", 0, "length of a run of adjacent keys that is loaded and then deleted")
	flags.BoolVar(&c.RandomValues, "random-values", false, "write incompressible values instead of photo metadata")
	flags.Float64Var(&c.AgeShare, "age-share", 0, "mean number of overwrites of a key, in batches, before the first phase")
	flags.Float64Var(&c.WriteRate, "write-rate", Automatic, "open-loop writes per second; -1 means 500 a node")
	flags.Float64Var(&c.ListingRate, "listing-rate", 0, "open-loop listings per second, each of the 50 records of one tag")
	flags.StringVar(&c.ListingInterface, "listing-interface", workload.InterfaceGo, "interface of the listings: go, grpc or http")
	flags.Float64Var(&c.ReadRate, "read-rate", Automatic, "open-loop point reads per second; -1 means a tenth of --write-rate")
	flags.IntVar(&c.WritingClientCount, "writing-clients", 1, "clients that share the writes and point reads, each with its own connections; every writer has at least one")
	flags.IntVar(&c.ClosedLoopWriters, "closed-loop-writers", 0, "keep this many writes in flight instead of following --write-rate")
	flags.Float64Var(&c.ZipfExponent, "zipf", 0.99, "skew of overwrites and reads; 0 is uniform")
	flags.Float64Var(&c.InsertShare, "insert-share", 0.05, "share of writes that insert a new key")
	flags.Float64Var(&c.DeleteShare, "delete-share", 0.05, "share of writes that delete; 4 in 5 deleted keys are reinserted")
	flags.Float64Var(&c.ConditionalShare, "conditional-share", 0, "share of writes that are conditional")
	flags.Float64Var(&c.HotKeyShare, "hot-key-share", 0, "share of each writer's writes that go to one key")
	flags.Float64Var(&c.LargeValueShare, "large-value-share", 0, "share of writes with a value of 1 MiB")
	flags.DurationVar(&c.OperationTimeout, "operation-timeout", 30*time.Second, "how long a write or point read may go without progress")
}

func (c *Config) addScanFlags(flags *pflag.FlagSet) {
	flags.IntVar(&c.JobCount, "jobs", 40, "concurrent scans of the whole keyspace")
	flags.IntVar(&c.WorkersPerJob, "workers-per-job", 0, "parallel workers of each job; 0 means the client's default")
	flags.StringVar(&c.ScanInterface, "scan-interface", workload.InterfaceGo, "interface of the jobs: go, grpc or http; gateway, for gRPC to a local gateway; or changes, for change scans")
	flags.StringVar(&c.ScanCompression, "scan-compression", "", "encoding that gRPC and HTTP jobs request: gzip or zstd (default: none)")
	flags.IntVar(&c.PageRecords, "page-records", 0, "most records in a page; 0 lets the server choose")
	flags.IntVar(&c.PageBytes, "page-bytes", 0, "most key and value bytes in a page; 0 lets the server choose")
	flags.DurationVar(&c.ScanDuration, "scan-duration", 0, "pace each pass to last this long; 0 is unpaced")
	flags.Float64Var(&c.RecordsPerWrite, "records-per-write", 0, "pace the jobs to scan this many records in all for each write, instead of --scan-duration")
	flags.BoolVar(&c.SpreadJobs, "spread-jobs", false, "start each job at a different position, as if the jobs had started over a whole pass")
	flags.BoolVar(&c.SinglePass, "single-pass", false, "run one pass of each job, and end the measured phase with the last job, even before --duration")
	flags.DurationVar(&c.Stagger, "stagger", 2*time.Second, "time over which the jobs start")
}

func (c *Config) addClusterFlags(flags *pflag.FlagSet) {
	flags.IntVar(&c.NodeCount, "nodes", 3, "nodes of the local cluster")
	flags.IntVar(&c.ReplicaCount, "replicas", 3, "voters of each partition of the local cluster: 3 or 5")
	flags.IntVar(&c.PartitionCount, "partitions", 0, "initial partitions of the local cluster; 0 is the default of cluster init")
	flags.IntVar(&c.CoresPerNode, "cores-per-node", 0, "pin each local server to this many CPUs, and the load to the others")
	flags.StringVar(&c.CgroupParent, "cgroup-parent", "", "cgroup directory under which --memory-limit creates its own")
	flags.BoolVar(&c.UseTLS, "tls", false, "run the local cluster with mutual TLS")
	flags.IntVar(&c.LinkMbit, "link-mbit", 0, "put each local server into a network namespace behind a link of this many Mbit/s (Linux, root)")
	flags.StringVar(&c.LinkQueue, "link-queue", links.QueueFIFO, "queue of that link: fifo, or priority, which honours SO_PRIORITY")
	flags.StringVar(&c.ServerBinary, "server-binary", "", "telwick executable of the local servers (default: this one)")
	flags.StringArrayVar(&c.ServerArguments, "server-argument", nil, "further argument of each local server; may be repeated")
	flags.StringVar(&c.Directory, "directory", "", "where to create the directory of data and logs (default: the temporary directory)")
	flags.BoolVar(&c.KeepDirectory, "keep", false, "keep that directory after a correct run")
	flags.StringVar(&c.StoreDirectory, "store", "", "keep the local cluster in this directory, and reuse its loaded data in later runs")
	flags.DurationVar(&c.ChangeInterval, "change-interval", Automatic, "time between moves or splits; 0 means none, and -1ns means --scan-duration / 80")
	flags.DurationVar(&c.CutInterval, "cut-interval", 0, "time between cuts, each of which lasts for six intervals; 0 means none")
	flags.StringSliceVar(&c.Faults, "faults", nil, "faults to inject at random into the local cluster: "+strings.Join(ListFaults(), ", "))
	flags.DurationVar(&c.FaultInterval, "fault-interval", 5*time.Second, "mean time from the repair of one fault to the next fault")
	flags.IntVar(&c.MaxFaultCount, "max-faults", 0, "most faults to inject; 0 means no limit")
	flags.BoolVar(&c.ExternalFaults, "external-faults", false, "tolerate unavailability caused by another program, and check everything")
}

// ApplyProfile sets each flag of c.Profile that the command line has not set.
func (c *Config) ApplyProfile(flags *pflag.FlagSet) error {
	settings, ok := profiles[c.Profile]
	if !ok {
		return fmt.Errorf("unknown profile %q; expected one of %v", c.Profile, slices.Sorted(maps.Keys(profiles)))
	}
	for setting := range strings.FieldsSeq(settings) {
		name, value, _ := strings.Cut(strings.TrimPrefix(setting, "--"), "=")
		if flags.Changed(name) || (len(c.Endpoints) > 0 && slices.Contains(localFlags, name)) {
			continue
		}
		if err := flags.Set(name, value); err != nil {
			return err
		}
	}
	return nil
}

// DescribeProfiles returns one line for each profile, with the flags that it sets.
func DescribeProfiles() string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(profiles)) {
		fmt.Fprintf(&text, "  %-10s  %s\n", name, profiles[name])
	}
	return text.String()
}
