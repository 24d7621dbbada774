package recoverytest

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/virtualcluster"
)

// ConnectClients replaces c.admin and c.store by clients of clusterID that know no route.
func (c *Cluster) ConnectClients(clusterID string) {
	var endpoints []string
	for _, node := range c.Nodes {
		endpoints = append(endpoints, node.Config.Listen)
	}
	host := c.Network.StartHost(fmt.Sprint("operator-", time.Now().UnixNano()))
	store, err := kvclient.New(kvclient.Config{Endpoints: endpoints, ClusterID: clusterID, Network: host})
	require.NoError(c, err)
	operator := admin.New(admin.Config{Endpoints: endpoints, ClusterID: clusterID, Network: host})
	c.Cleanup(func() {
		_ = store.Close()
		operator.Close()
	})
	c.Admin, c.Store = operator, store
}

// ConnectOperator replaces the admin client by one without a directory.
func (c *Cluster) ConnectOperator(host string, endpoints ...string) {
	c.Admin.Close()
	c.Admin = admin.New(admin.Config{Endpoints: endpoints, Network: c.Network.StartHost(host)})
}

func (c *Cluster) NewJobClient() *kvclient.Client {
	return c.NewJobClientOn(c.Network.StartHost("job"))
}

func (c *Cluster) NewJobClientOn(network wire.DialNetwork) *kvclient.Client {
	config := kvclient.Config{Network: network, Timeout: time.Hour}
	for _, node := range c.Nodes {
		config.Endpoints = append(config.Endpoints, node.Config.Listen)
	}
	store, err := kvclient.New(config)
	require.NoError(c, err)
	return store
}

func (c *Cluster) NewTimeoutContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.Context(), timeout)
	c.Cleanup(cancel)
	return ctx
}

// ReadHistory reads the only page of tag from the first node, and returns its status and its history.
func (c *Cluster) ReadHistory(tag, previousHistory string) (status int, history string) {
	return c.ReadHistoryFrom(c.Nodes[0], tag, previousHistory)
}

func (c *Cluster) ReadHistoryFrom(node *virtualcluster.Node, tag, previousHistory string) (status int, history string) {
	request, err := http.NewRequest(http.MethodGet, "http://"+node.Config.HTTPListen+"/v1/scan?prefix="+tag, nil)
	require.NoError(c, err)
	request.Header.Set("Telwick-History", previousHistory)
	response, err := c.HTTPClient.Do(request)
	require.NoError(c, err)
	defer response.Body.Close()
	var page struct{ History string }
	require.NoError(c, json.NewDecoder(response.Body).Decode(&page))
	return response.StatusCode, page.History
}
