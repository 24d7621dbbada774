package catalog

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestOutageDoesNotMakeARenamedBaseLookLost(t *testing.T) {
	t.Parallel()
	for name, isFailing := range map[string]func(*http.Request) bool{
		"manifest": func(request *http.Request) bool { return strings.Contains(request.URL.Path, "/renamed/") },
		"parent":   func(request *http.Request) bool { return strings.Count(request.URL.Query().Get("prefix"), "/") == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := blobtest.StartServer(t)
			r := &testRoot{t: t, location: server.NewURL()}
			r.writeChain("base", "increment")
			for _, name := range r.listFiles("base") {
				content, err := blob.ReadFile(t.Context(), r.openStore("base"), name)
				require.NoError(t, err)
				r.writeFile("renamed", name, string(content))
			}
			r.deleteFiles("base", "")
			require.NoError(t, r.checkState("increment", []string{"base", "increment"}))
			server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
				if isFailing(request) {
					blobtest.WriteError(response, http.StatusServiceUnavailable, "ServiceUnavailable")
				} else {
					serve(response, request)
				}
			})
			_, err := archive.Open(t.Context(), r.getLocation("increment"), time.Second)
			require.Error(t, err)
			require.NotErrorIs(t, err, archive.ErrCorrupt)
			_, err = archive.OpenPartial(t.Context(), r.getLocation("increment"), time.Second)
			require.Error(t, err)
		})
	}
}
