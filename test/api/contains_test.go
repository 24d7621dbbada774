package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestContainsSelectsTheSameRecordsThroughEachInterface(t *testing.T) {
	const prefix, text = "contains/", "017"
	c := getSharedCluster(t, false)
	var expected []string
	for key, value := range c.loadRecords(t, prefix, 3000, 40) {
		if strings.Contains(value, text) {
			expected = append(expected, key)
		}
	}
	require.Len(t, expected, 113)

	var goKeys []string
	for record, err := range c.newClient(t).Scan(t.Context(), client.ScanOptions{Prefix: []byte(prefix), Contains: []byte(text), PageRecords: 2}) {
		require.NoError(t, err)
		require.Contains(t, string(record.Value), text)
		goKeys = append(goKeys, string(record.Key))
	}
	require.ElementsMatch(t, expected, goKeys)

	require.Equal(t, goKeys, listPageKeys(c.scanOverHTTP(t, url.Values{"prefix": {prefix}, "contains": {text}, "keys_only": {"true"}})))

	var grpcKeys []string
	request, service := &telwickv1.ScanRequest{Prefix: []byte(prefix), Contains: []byte(text)}, telwickv1.NewKeyValueClient(c.dialGRPC(t, 0))
	for isDone := false; !isDone; {
		response, err := service.Scan(t.Context(), request)
		require.NoError(t, err)
		for _, record := range response.Records {
			grpcKeys = append(grpcKeys, string(record.Key))
		}
		request.Token, isDone = response.NextToken, response.Done
	}
	require.Equal(t, goKeys, grpcKeys)

	require.Equal(t, fmt.Sprintln(len(expected)), c.run(t, "scan", "--prefix", prefix, "--contains", text, "--count").requireSuccess(t))
}

func TestContainsAboveItsLimitIsRefused(t *testing.T) {
	c, text := getSharedCluster(t, false), strings.Repeat("x", 1025)
	c.send(t, http.MethodGet, "/v1/scan?contains="+text[1:], "").requireOK(t)
	c.send(t, http.MethodGet, "/v1/scan?contains="+text, "").requireError(t, http.StatusRequestEntityTooLarge)
	c.run(t, "scan", "--contains", text).requireFailure(t, 2, "the limit is 1024")
}

func TestCheckpointResumesOnlyWithItsFilter(t *testing.T) {
	const prefix = "filtered-checkpoint/"
	c := getSharedCluster(t, false)
	c.loadRecords(t, prefix, 100, 4)
	store, errStopped := c.newClient(t), errors.New("the handler has stopped the scan")
	options := client.ParallelOptions{ScanOptions: client.ScanOptions{Prefix: []byte(prefix), Contains: []byte("7"), PageRecords: 1}, Workers: 1}
	var keys []string
	var stored []byte
	handlePage := func(_ context.Context, page *client.Page) (err error) {
		for _, record := range page.Records {
			keys = append(keys, string(record.Key))
		}
		if len(keys) >= 5 && stored == nil {
			stored, err = json.Marshal(page.Checkpoint())
			return errors.Join(err, errStopped)
		}
		return nil
	}
	require.ErrorIs(t, store.ScanParallel(t.Context(), options, handlePage), errStopped)
	require.NoError(t, json.Unmarshal(stored, &options.Checkpoint))

	unfiltered := options
	unfiltered.Contains = nil
	require.ErrorIs(t, store.ScanParallel(t.Context(), unfiltered, handlePage), client.ErrCheckpointMismatch)
	require.NoError(t, store.ScanParallel(t.Context(), options, handlePage))
	require.Len(t, keys, 19)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(keys))), 19)
}
