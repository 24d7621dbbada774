package client_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
)

// startExampleCluster starts three nodes in memory, which run until the process exits.
var startExampleCluster = sync.OnceValue(func() client.Config {
	network, endpoints := simnet.New(1), []string{"db1:7400", "db2:7400", "db3:7400"}
	for _, address := range endpoints {
		host, _, _ := strings.Cut(address, ":")
		config := server.Config{DataDirectory: "/data", FS: vfs.NewMem(), Listen: address, Join: endpoints, ClusterName: "test", Insecure: true, Network: network.StartHost(host)}
		go func() { checkError(server.Run(context.Background(), config)) }()
	}
	host := network.StartHost("application")
	operator := admin.New(admin.Config{Endpoints: endpoints, Network: host})
	defer operator.Close()
	checkError(operator.Init(context.Background(), 8))
	return client.Config{Endpoints: endpoints, Network: host}
})

// connectToExampleCluster stands in for client.New(client.Config{Endpoints: ...}). It resets the
// cluster to the keys {u42}/photo/0 to {u42}/photo/2, and 1,000 others.
func connectToExampleCluster() *client.Client {
	c, err := client.New(startExampleCluster())
	checkError(err)
	var deletes []client.Mutation
	for record, err := range c.Scan(context.Background(), client.ScanOptions{KeysOnly: true}) {
		checkError(err)
		deletes = append(deletes, client.Mutation{Key: record.Key, Delete: true})
	}
	_, err = c.Batch(context.Background(), slices.Concat(deletes, newPuts("{u42}/photo/", 3), newPuts("other/", 1000)))
	checkError(err)
	return c
}

// newPuts returns count puts whose values equal their keys.
func newPuts(prefix string, count int) []client.Mutation {
	puts := make([]client.Mutation, count)
	for i := range puts {
		key := fmt.Append(nil, prefix, i)
		puts[i] = client.Mutation{Key: key, Value: key}
	}
	return puts
}
