package catalog

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

// The base has no back reference to the increment's location, as after a move.
func TestPruneKeepsTheBaseOfAMovedIncrementThatListingsOmit(t *testing.T) {
	t.Parallel()
	server, r := startRootWithExpiredBase(t)
	omittedEntry := regexp.MustCompile(`<CommonPrefixes><Prefix>[^<]*/tuesday/</Prefix></CommonPrefixes>`)
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if !request.URL.Query().Has("list-type") {
			serve(response, request)
			return
		}
		recorder := httptest.NewRecorder()
		serve(recorder, request)
		fmt.Fprint(response, omittedEntry.ReplaceAllString(recorder.Body.String(), ""))
	})
	deletedNames, err := r.prune()
	require.NoError(t, err)
	var violation error
	if slices.Contains(deletedNames, "monday") {
		violation = fmt.Errorf("prune has deleted %v, of which monday is the base of tuesday", deletedNames)
	}
	knownissue.ExpectFailure(t, violation)
}
