package jobs

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestRestoreThatLosesOnlyWritesOfAnEarlierReleasesCatchUpFailsTheExport(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// deniedName is part of the name of the file at which the last release fails.
		deniedName  string
		isSegmented bool
	}{
		"unfinished":          {"-manifest.json", false},
		"finished":            {"/manifest-copy-", false},
		"unfinished segments": {"-segment-0001.json", true},
		"finished segments":   {"/manifest-copy-", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, bucket := jobtest.StartCluster(t, 3, 2), blobtest.StartServer(t)
			cluster.PutPrefixedRecords(t, "kept/", 10)
			location := bucket.NewURL()
			arguments := []string{"export", "--output", location, "--timeout", jobtest.Timeout.String()}
			if test.isSegmented {
				cluster.RunThirdRelease(t, slices.Concat(arguments, []string{"--segment", "0/2", "--no-wait"})...)
				arguments = append(arguments, "--segment", "1/2")
			}
			var isCatchUpBlocked atomic.Bool
			released := make(chan struct{})
			releaseCatchUp := sync.OnceFunc(func() { close(released) })
			defer releaseCatchUp()
			bucket.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
				if strings.Contains(request.URL.String(), "catchup-") {
					isCatchUpBlocked.Store(true)
					<-released
				}
				if request.Method == http.MethodPut && strings.Contains(request.URL.Path, test.deniedName) {
					blobtest.WriteError(response, http.StatusForbidden, "AccessDenied")
				} else {
					serve(response, request)
				}
			})
			command := cluster.NewCommand(t.Context(), arguments...)
			command.Path = release.Third.GetBinary(t)
			lastRelease := jobtest.StartCommand(t, command)
			testcluster.WaitUntil(t, "the catch-up starts", isCatchUpBlocked.Load)
			cluster.SnapshotDisks(t)
			lost := cluster.PutPrefixedRecords(t, "lost/", 40)
			releaseCatchUp()
			require.Contains(t, lastRelease.WaitForExit(t, 3).Stderr, "AccessDenied")
			bucket.SetFault(nil)
			cluster.RestoreDisks(t)

			resumed := jobtest.StartCommand(t, cluster.NewCommand(t.Context(), arguments...))
			assert.Contains(t, resumed.WaitForExit(t, 3).Stderr, "restore of every disk")
			assert.Empty(t, cluster.ReadRecords(t).SelectPrefix("lost/"))
			cluster.Run(t, 0, "import", location, "--allow-partial", "--if-absent")
			assert.Equal(t, lost, cluster.ReadRecords(t).SelectPrefix("lost/"), "the catch-up has the only copy")
		})
	}
}
