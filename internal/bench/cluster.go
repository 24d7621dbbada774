package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/certs"
)

// Run runs the benchmark on config.Endpoints, or on a local cluster that it starts. config must be
// valid. A failed gate is not an error.
func Run(ctx context.Context, config Config) (report *Report, err error) {
	if config.StoreDirectory != "" {
		return runOnSavedStore(ctx, config)
	}
	directory, err := os.MkdirTemp(config.Directory, "telwick-bench-")
	if err != nil {
		return nil, err
	}
	defer func() {
		hasFailed := ctx.Err() == nil && (err != nil || report.ViolationCount > 0)
		if config.KeepDirectory || (hasFailed && len(config.Endpoints) == 0) {
			config.Logger.Info("the servers' data and logs remain", "directory", directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	if len(config.Endpoints) > 0 {
		return runOnCluster(ctx, config, Target{Directory: directory}, nil)
	}
	return runLocally(ctx, config, Target{Directory: directory}, 0)
}

// runLocally starts or restarts the cluster in target.Directory. basePort is that of localcluster.Config.
func runLocally(ctx context.Context, config Config, target Target, basePort int) (_ *Report, err error) {
	directory := target.Directory
	config.TLS, config.CertsDirectory = nil, ""
	if config.UseTLS {
		config.CertsDirectory = filepath.Join(directory, "certs")
		err = errors.Join(os.RemoveAll(config.CertsDirectory), certs.Create(config.CertsDirectory, nil, certs.DefaultLifetime))
		if err != nil {
			return nil, err
		}
		config.TLS, err = kvclient.LoadTLS(config.CertsDirectory)
		if err != nil {
			return nil, err
		}
	}
	testbed, err := NewTestbed(&config)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, testbed.Close()) }()

	config.Logger.Info("starting a local cluster", "nodes", config.NodeCount, "directory", directory)
	local, err := localcluster.Start(ctx, localcluster.Config{
		Binary: cmp.Or(config.ServerBinary, config.Binary), NodeCount: config.NodeCount, Directory: directory, PartitionCount: config.PartitionCount,
		CertsDirectory: config.CertsDirectory, ExtraArguments: config.ServerArguments, BasePort: basePort,
		WrapCommand: testbed.WrapServer, Hosts: testbed.ListHosts(config.NodeCount),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, local.Close()) }()
	config.Endpoints = local.Endpoints()
	layout := DataLayout{OverheadPatterns: []string{"ballast", "*/log"}}
	for _, node := range local.Nodes() {
		layout.Directories = append(layout.Directories, node.DataDirectory)
	}
	target.Testbed, target.Data = testbed, layout
	return runOnCluster(ctx, config, target, local)
}

// runOnCluster completes target for the cluster at config.Endpoints. local is nil unless Run started it.
func runOnCluster(ctx context.Context, config Config, target Target, local *localcluster.Cluster) (*Report, error) {
	view := &clusterView{admin: admin.New(admin.Config{Endpoints: config.Endpoints, ClusterID: config.ClusterID, TLS: config.TLS, Timeout: config.ScanTimeout})}
	defer view.admin.Close()
	status, err := view.getStatus(ctx, 0)
	if err != nil {
		return nil, err
	}
	config.NodeCount, config.UseTLS = len(listUpNodes(status)), config.TLS != nil
	config.resolve()
	if local != nil && status.ReplicaCount != config.ReplicaCount {
		if err := view.admin.ChangeReplicaCount(ctx, config.ReplicaCount); err != nil {
			return nil, fmt.Errorf("change to %d replicas: %w", config.ReplicaCount, err)
		}
	}
	if local == nil {
		config.ReplicaCount = status.ReplicaCount
		config.Logger.Info("deleting the records of earlier runs", "nodes", config.NodeCount)
		config.HasForeignKeys, err = deleteLeftovers(ctx, &config)
		if err != nil {
			return nil, fmt.Errorf("delete the records of earlier runs: %w", err)
		}
		if config.HasForeignKeys && config.ExportDestination != "" {
			return nil, errors.New("the cluster holds keys that are not the benchmark's, which the restore of --export would revert")
		}
	}

	target.WorkerCommand = []string{"env", "TELWICK_CERTS_DIR=" + config.CertsDirectory, config.Binary, "bench",
		"worker", "--endpoints", strings.Join(config.Endpoints, ",")}
	scraper := newMetricsScraper(config.TLS)
	target.ReadMetrics = func(ctx context.Context) map[string]Usage { return scraper.readUsage(ctx, view.listHTTPAddresses(ctx)) }
	if local != nil && runtime.GOOS == "linux" {
		target.UsageInterval = ProcessUsageInterval
		target.ReadUsage = func(context.Context) map[string]Usage { return ReadProcessUsage(listPIDs(local)) }
	} else {
		target.UsageInterval, target.ReadUsage, target.ReadMetrics = scrapeInterval, target.ReadMetrics, nil
	}
	target.Disturb = func(ctx, stop context.Context) (Disturbances, error) {
		changer := &partitionChanger{view: view, logger: config.Logger}
		injector := newFaultInjector(&config, local, view)
		var group sync.WaitGroup
		changing, stopChanging := context.WithCancel(stop)
		group.Go(func() { changer.run(changing, config.ChangeInterval, config.Seed) })
		var cuts CutReport
		var cutErr error
		group.Go(func() { cuts, cutErr = makeCuts(changing, &config) })
		err := injector.run(ctx, stop)
		stopChanging()
		group.Wait()
		changer.counts.Faults, changer.counts.Cuts = injector.counts, cuts
		return changer.counts, errors.Join(err, cutErr)
	}
	return RunWorkload(ctx, config, target)
}

func listPIDs(local *localcluster.Cluster) []int {
	var pids []int
	for _, node := range local.Nodes() {
		pids = append(pids, node.PID())
	}
	return pids
}

// deleteLeftovers deletes the benchmark records of an existing cluster that loading does not
// replace, and reports whether the cluster holds other keys, which it leaves alone.
func deleteLeftovers(ctx context.Context, config *Config) (hasForeignKeys bool, err error) {
	store, err := kvclient.New(kvclient.Config{Endpoints: config.Endpoints, ClusterID: config.ClusterID, TLS: config.TLS, Timeout: config.ScanTimeout})
	if err != nil {
		return false, err
	}
	defer store.Close()
	const workerCount, pageRecords = 32, 5000
	layout := workload.NewLayout(config.KeyCount, max(1, len(config.WriterAddresses)))
	var sawForeignKey atomic.Bool
	var scannedCount atomic.Int64
	progress := rate.Sometimes{Interval: progressInterval}
	options := kvclient.ParallelOptions{ScanOptions: kvclient.ScanOptions{KeysOnly: true, PageRecords: pageRecords}, Workers: workerCount}
	err = store.ScanParallel(ctx, options, func(ctx context.Context, page *kvclient.Page) error {
		count := scannedCount.Add(int64(len(page.Records)))
		progress.Do(func() { config.Logger.Info("deleting the records of earlier runs", "scanned", count) })
		var deletes []kvclient.Mutation
		for _, record := range page.Records {
			if isLeftover, isForeign := layout.IsLeftover(record.Key); isLeftover {
				deletes = append(deletes, kvclient.Mutation{Key: record.Key, Delete: true})
			} else if isForeign {
				sawForeignKey.Store(true)
			}
		}
		if len(deletes) == 0 {
			return nil
		}
		_, err := store.Batch(ctx, deletes)
		return err
	})
	return sawForeignKey.Load(), err
}
