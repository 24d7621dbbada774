// Command bareprobe measures the least latency that any majority-synced write has on a set of
// machines. It has no store: a server sends each 1 KB request to two others, all three append it to
// a file and sync, and the server replies after two syncs. Run it beside `telwick bench nightly`, at
// the same rate, to separate the store's latency from that of the network and the disks.
//
//	bareprobe -servers db1:7700,db2:7700,db3:7700 -index 0 -directory /var/tmp   # on each server
//	bareprobe -servers db1:7700,db2:7700,db3:7700 -rate 1500 -output latency     # on each client
//	bareprobe client1/latency client2/latency                                    # merges their results
//
// Servers do not authenticate their callers, so use a trusted network.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/bench/workload"
)

func main() {
	servers := flag.String("servers", "", "addresses of at least 3 servers, separated by commas")
	index := flag.Int("index", -1, "serve at this index of -servers; -1 runs a client")
	directory := flag.String("directory", ".", "where a server creates its file")
	rate := flag.Float64("rate", 1500, "a client's writes per second, at Poisson times")
	duration := flag.Duration("duration", 10*time.Second, "how long a client writes")
	outputPath := flag.String("output", "", "file in which a client also saves its latencies, for merging")
	flag.Parse()
	if flag.NArg() > 0 {
		printLatency(mergeFiles(flag.Args()))
		return
	}
	addresses := strings.Split(*servers, ",")
	if len(addresses) < replicaCount || *index >= len(addresses) {
		log.Fatalf("-servers needs at least %d addresses, and -index must select one of them", replicaCount)
	}
	if *index >= 0 {
		log.Fatal(serve(addresses, *index, *directory))
	}
	latency, err := measureWrites(addresses, *rate, *duration)
	if err == nil && *outputPath != "" {
		err = saveLatency(latency, *outputPath)
	}
	printLatency(latency, err)
}

func saveLatency(latency workload.Histogram, path string) error {
	encoded, err := latency.GobEncode()
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o644)
}

func mergeFiles(paths []string) (total workload.Histogram, err error) {
	for _, path := range paths {
		var latency workload.Histogram
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = latency.GobDecode(encoded)
		}
		if err != nil {
			return total, fmt.Errorf("%s: %w", path, err)
		}
		total.Merge(latency)
	}
	return total, nil
}

func printLatency(latency workload.Histogram, err error) {
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("writes %d p50 %.1f ms p99 %.1f ms\n", latency.Count(), latency.GetPercentile(50), latency.GetPercentile(99))
}

// measureWrites sends each write to a random server, and times it from its scheduled time.
func measureWrites(addresses []string, rate float64, duration time.Duration) (workload.Histogram, error) {
	var latency workload.Histogram
	servers, err := dialPeers(addresses)
	if err != nil {
		return latency, err
	}
	stop, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var mutex sync.Mutex
	unsent := workload.RunOpenLoop(stop, rate, func(scheduled time.Time) {
		replied := make(chan struct{})
		servers[rand.N(len(servers))].send(kindWrite, func() { close(replied) })
		<-replied
		mutex.Lock()
		defer mutex.Unlock()
		latency.Record(time.Since(scheduled))
	})
	latency.Merge(unsent)
	return latency, nil
}
