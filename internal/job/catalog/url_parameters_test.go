package catalog

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestPruneRecognizesAnIncrementUnderItsRootByTheEndpointAlone(t *testing.T) {
	server := blobtest.StartServer(t)
	for name, test := range map[string]struct {
		changeParameters func(url.Values)
		expectedNames    []string
	}{
		"another option":           {func(p url.Values) { p.Set("use_path_style", "true") }, []string{"base", "increment"}},
		"endpoint with a slash":    {func(p url.Values) { p.Set("endpoint", p.Get("endpoint")+"/") }, []string{"base", "increment"}},
		"endpoint of the variable": {func(p url.Values) { p.Del("endpoint") }, []string{"base", "increment"}},
		"another endpoint":         {func(p url.Values) { p.Set("endpoint", p.Get("endpoint")+"/other") }, []string{"increment"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := &testRoot{t: t, location: server.NewURL()}
			r.writeChain("base", "increment")
			r.writeChain("newest")
			location, err := url.Parse(r.getLocation("increment"))
			require.NoError(t, err)
			parameters := location.Query()
			t.Setenv("AWS_ENDPOINT_URL", parameters.Get("endpoint"))
			test.changeParameters(parameters)
			location.RawQuery = parameters.Encode()
			require.NoError(t, r.openExport("base").AddDependent(t.Context(), location.String()))
			r.expireAll()
			r.requirePruned(test.expectedNames...)
		})
	}
}
