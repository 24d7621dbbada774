package atomic

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestUnknownOutcomeIsRetryableOnlyIfARetryCannotAddTwice(t *testing.T) {
	counterKey, markerKey := []byte("{u}/a"), []byte("{u}/z")
	add := kvclient.Mutation{Key: counterKey, Add: new(int64(5))}
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{virtualcluster.Start(t)}
		writer := c.startWriter()
		for name, test := range map[string]struct {
			write       writeFunc
			mutations   []kvclient.Mutation
			isRetryable bool
		}{
			"commit":                {(*kvclient.Client).Commit, []kvclient.Mutation{add}, false},
			"commit with a check":   {(*kvclient.Client).Commit, []kvclient.Mutation{add, {Key: markerKey, IfAbsent: true, CheckOnly: true}}, false},
			"commit with a marker":  {(*kvclient.Client).Commit, []kvclient.Mutation{add, {Key: markerKey, IfAbsent: true}}, true},
			"batch with a marker":   {(*kvclient.Client).Batch, []kvclient.Mutation{add, {Key: markerKey, IfAbsent: true}}, false},
			"batch with a version":  {(*kvclient.Client).Batch, []kvclient.Mutation{{Key: counterKey, Add: add.Add, IfVersion: 1}}, true},
			"batch without any add": {(*kvclient.Client).Batch, []kvclient.Mutation{{Key: markerKey}}, true},
		} {
			c.Network.Heal()
			_, err := writer.Put(t.Context(), counterKey, []byte("0"))
			require.NoError(t, err)
			for _, host := range []string{"n0", "n1", "n2"} {
				c.Network.Block(host, writerHost)
			}
			_, err = test.write(writer, t.Context(), test.mutations)
			require.ErrorIs(t, err, kvclient.ErrOutcomeUnknown, name)
			require.Equal(t, test.isRetryable, kvclient.IsRetryable(err), name)
		}
	})
}

func TestGatewayInvitesNoRetryOfAnAddWithAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testCluster{virtualcluster.Start(t)}
		sendAdd := func() (int, string) {
			return c.SendBody(c.Nodes[0], http.MethodPost, "/v1/batch", strings.NewReader(`{"atomic": true, "mutations": [{"key": "a2V5", "add": "5"}]}`))
		}
		status, body := sendAdd()
		require.Equal(t, http.StatusOK, status, body)
		c.BlockLinks("n0", "n1", "n2")
		c.BlockLinks("n1", "n2")
		status, body = sendAdd()
		require.Equal(t, 520, status, body)
		require.Contains(t, body, `"code":"outcome_unknown"`)
		require.Contains(t, body, `"retryable":false`)
	})
}
