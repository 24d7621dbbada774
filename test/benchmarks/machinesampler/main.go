// Command machinesampler records where the time of one Linux machine goes during a benchmark: the
// kernel's counters, the CPU time of some processes, and some metrics of the local node.
//
// The output is gzip-compressed CSV that is flushed after each sample, so that it is readable while
// the command runs. A row that starts with "time" names the columns of the rows that follow. Each
// value is the change since the column's previous sample, or since 0, which compresses to about 2 bytes.
package main

import (
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/kvclient"
)

func main() {
	interval := flag.Duration("interval", time.Second, "time between samples")
	processNames := flag.String("processes", "telwick", "comma-separated command names of the processes to sample")
	metricsURL := flag.String("metrics-url", "", "URL of the local node's /metrics (default: no metrics)")
	seriesPattern := flag.String("series", `^telwick_.*_total`, "regular expression that selects series by name and labels")
	certsDirectory := flag.String("certs-dir", "", "directory of the CA and client certificates (default: no TLS)")
	flag.Parse()
	if err := run(*interval, strings.Split(*processNames, ","), *metricsURL, *seriesPattern, *certsDirectory); err != nil {
		log.Fatal(err)
	}
}

func run(interval time.Duration, processNames []string, metricsURL, seriesPattern, certsDirectory string) (err error) {
	if interval <= 0 {
		return fmt.Errorf("-interval must be positive, got %v", interval)
	}
	transport := &http.Transport{DisableCompression: true}
	source := &sampler{procDirectory: procfs.DefaultMountPoint, processNames: processNames, metricsURL: metricsURL,
		client: &http.Client{Transport: transport, Timeout: 5 * interval}}
	if source.series, err = regexp.Compile(seriesPattern); err != nil {
		return fmt.Errorf("-series: %w", err)
	}
	if certsDirectory != "" {
		if transport.TLSClientConfig, err = kvclient.LoadTLS(certsDirectory); err != nil {
			return err
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	output := gzip.NewWriter(os.Stdout)
	encoder := newEncoder(output)
	for wakeup.Sleep(ctx, time.Until(time.Now().Truncate(interval).Add(interval))) == nil {
		values, err := source.takeSample(ctx)
		if err != nil {
			return err
		}
		if err := errors.Join(encoder.writeSample(values), output.Flush()); err != nil {
			return err
		}
	}
	return output.Close()
}
