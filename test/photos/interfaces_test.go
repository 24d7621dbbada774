package photos

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/jobtest"
)

// BenchmarkGetMany reads photos of one user through each interface, beside the concurrent gets that GetMany replaces.
func BenchmarkGetMany(b *testing.B) {
	cluster, records := jobtest.StartCluster(b, 3, 18), generateUserRecords("user", 0, 3000)
	cluster.PutRecords(b, records)
	var allKeys [][]byte
	for key := range maps.Keys(selectPhotos(records)) {
		allKeys = append(allKeys, []byte(key))
	}
	connection, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(b, err)
	defer connection.Close()
	readers := map[string]func(keys [][]byte) error{
		"gets": func(keys [][]byte) error {
			var gets errgroup.Group
			for _, key := range keys {
				gets.Go(func() error {
					_, err := cluster.Client.Get(b.Context(), key)
					return err
				})
			}
			return gets.Wait()
		},
		"go": func(keys [][]byte) error {
			_, err := cluster.Client.GetMany(b.Context(), keys)
			return err
		},
		"grpc": func(keys [][]byte) error {
			_, err := telwickv1.NewKeyValueClient(connection).GetMany(b.Context(), &telwickv1.GetManyRequest{Keys: keys})
			return err
		},
		"http": func(keys [][]byte) error {
			body, _ := json.Marshal(map[string]any{"keys": keys})
			response, err := http.Post(cluster.Nodes()[0].GetURL("/v1/get"), "application/json", bytes.NewReader(body))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return errors.New(response.Status)
			}
			_, err = io.Copy(io.Discard, response.Body)
			return err
		},
	}
	for _, keyCount := range []int{100, 1000} {
		for _, name := range slices.Sorted(maps.Keys(readers)) {
			b.Run(fmt.Sprint(keyCount, "/", name), func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, readers[name](allKeys[:keyCount]))
				}
			})
		}
	}
}
