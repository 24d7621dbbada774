package jobs

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
)

// throttleDataFiles refuses every request for duration, from the first one for a data file.
func throttleDataFiles(server *blobtest.Server, duration time.Duration) {
	getEndTime := sync.OnceValue(func() time.Time { return time.Now().Add(duration) })
	var hasStarted atomic.Bool
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		hasStarted.CompareAndSwap(false, strings.Contains(request.URL.Path, "/data-"))
		if hasStarted.Load() && time.Now().Before(getEndTime()) {
			blobtest.WriteError(response, http.StatusServiceUnavailable, "SlowDown")
		} else {
			serve(response, request)
		}
	})
}

func TestJobsOutlastThrottlingUntilTheirTimeout(t *testing.T) {
	t.Parallel()
	records, cluster, server := jobtest.MakeSmallRecords(3000, "value"), jobtest.StartCluster(t, 3, 128), blobtest.StartServer(t)
	cluster.PutRecords(t, records)
	location := server.NewURL()
	throttleDataFiles(server, time.Hour)
	assert.Contains(t, cluster.Run(t, 3, "export", "--output", location, "--timeout", "3s").Stderr, "SlowDown")

	throttleDataFiles(server, 3*time.Second)
	cluster.Run(t, 0, "export", "--output", location, "--workers", "256")
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
	throttleDataFiles(server, 3*time.Second)
	cluster.Run(t, 0, "import", location, "--workers", "256")
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}

func TestRerunLeavesNoStagedUploads(t *testing.T) {
	t.Parallel()
	cluster, server := jobtest.StartCluster(t, 3, 4), blobtest.StartServer(t)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(100, "value"))
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.URL.Query().Has("partNumber") {
			blobtest.WriteError(response, http.StatusInternalServerError, "InternalError")
		} else {
			serve(response, request)
		}
	})
	location := server.NewURL()
	cluster.StartUntil(t, func() bool { return server.CountUploads() > 0 }, "export", "--output", location).Kill(t)
	server.SetFault(nil)
	cluster.Run(t, 0, "export", "--output", location)
	assert.Zero(t, server.CountUploads())
	cluster.Run(t, 0, "diff", location, cluster.GetURL())
}

func TestSlowExportHasNoMoreFilesThanAFastOne(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeSmallRecords(3000, "value")
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		t.Parallel()
		// On a shared cluster, an export could start where the other one is reading, and so need two files.
		cluster := jobtest.StartCluster(t, 3, 1)
		cluster.PutRecords(t, records)
		cluster.Run(t, 0, "export", "--output", location, "--workers", "1", "--max-rate", "500")
		export := jobtest.OpenExport(t, location)
		listing, err := export.Store.List(t.Context())
		require.NoError(t, err)
		assert.Len(t, listing, 3, "one data file, the manifest and its copy")
		jobtest.AssertSameRecords(t, records, jobtest.ReadExport(t, export, export.Files))
	})
}

func TestSlowExportDoesNotDoubleAVersionedBucket(t *testing.T) {
	t.Parallel()
	records, cluster, server := jobtest.MakeStableRecords(4000), jobtest.StartCluster(t, 3, 1), blobtest.StartServer(t)
	server.EnableVersioning()
	cluster.PutRecords(t, records)
	location := server.NewURL()
	cluster.Run(t, 0, "export", "--output", location, "--max-rate", "800")
	presentSize, deletedSize := server.SumSizes()
	assert.Less(t, deletedSize, presentSize/10)
	assert.Zero(t, server.CountUploads())
	jobtest.AssertFinishedExport(t, location, records)
}

// Each fragment carries the symbol table that the earlier ones of its file have introduced.
func TestKilledExportsOfSymbolBlocksResumeFromTheirFragments(t *testing.T) {
	t.Parallel()
	records, cluster := jobtest.MakeStableRecords(40_000), jobtest.StartCluster(t, 3, 1)
	cluster.PutRecords(t, records)
	var baseArguments []string
	for range 2 {
		cluster.RewriteEverySegment(t)
		location := t.TempDir()
		arguments := append([]string{"export", "--output", location, "--workers", "1"}, baseArguments...)
		cluster.StartUntil(t, func() bool {
			export, err := archive.Open(t.Context(), location, jobtest.Timeout)
			return err == nil && len(export.Files) >= 3
		}, append(arguments, "--max-rate", "400")...).Kill(t)
		cluster.Run(t, 0, arguments...)
		jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, location))
		cluster.ChangeRecords(t, records, 5000)
		baseArguments = []string{"--base", location}
	}
}
