package api

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// prefixDeleters delete all pages of a prefix through one interface each, and return the count.
var prefixDeleters = map[string]func(t *testing.T, c *testCluster, prefix string) int{
	"go": func(t *testing.T, c *testCluster, prefix string) int {
		result, err := c.newClient(t).DeletePrefix(t.Context(), []byte(prefix))
		require.NoError(t, err)
		return result.DeletedCount
	},
	"command": func(t *testing.T, c *testCluster, prefix string) int {
		return decodeJSON[int](t, c.run(t, "delete", "--prefix", prefix).requireSuccess(t))
	},
	"http": func(t *testing.T, c *testCluster, prefix string) (count int) {
		for page := new(telwickv1.DeletePrefixResponse); !page.Done; count += int(page.DeletedCount) {
			query := url.Values{"prefix": {prefix}, "token": {page.NextToken}}
			page = decodeJSON[*telwickv1.DeletePrefixResponse](t, c.send(t, http.MethodDelete, "/v1/prefix?"+query.Encode(), "").requireOK(t))
		}
		return count
	},
	"grpc": func(t *testing.T, c *testCluster, prefix string) (count int) {
		service := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0))
		for page := new(telwickv1.DeletePrefixResponse); !page.Done; count += int(page.DeletedCount) {
			var err error
			page, err = service.DeletePrefix(t.Context(), &telwickv1.DeletePrefixRequest{Prefix: []byte(prefix), Token: page.NextToken})
			require.NoError(t, err)
		}
		return count
	},
}

func (c *testCluster) requireKeyCount(t *testing.T, prefix string, expected int) {
	t.Helper()
	require.Equal(t, fmt.Sprintln(expected), c.run(t, "scan", "--count", "--prefix", prefix).requireSuccess(t))
}

func TestDeletePrefixDeletesEveryPageAndNoOtherKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	for name, deletePrefix := range prefixDeleters {
		tag := "{" + name + "}"
		c.loadRecords(t, tag+"/b/1", client.MaxBatchMutations, 1)
		for _, prefix := range []string{tag + "/b/2", tag + "/a", tag + "/b", tag + "/c", "{" + name + "2}/b/"} {
			c.loadRecords(t, prefix, 10, 1)
		}
		require.Equal(t, client.MaxBatchMutations+10, deletePrefix(t, c, tag+"/b/"), name)
		c.requireKeyCount(t, tag+"/b/", 0)
		c.requireKeyCount(t, "{"+name, 40)
		require.Zero(t, deletePrefix(t, c, tag+"/b/"), name)
	}
}

func TestDeletePrefixRefusalsDeleteNothing(t *testing.T) {
	t.Parallel()
	c, prefix := getSharedCluster(t, true), "{"+t.Name()+"}"
	c.loadRecords(t, prefix, 20, 1)
	incompleteTag := prefix[:len(prefix)-1]
	for expected, arguments := range map[string][]string{
		"must contain a whole tag":                        {"--prefix", incompleteTag},
		"the value is empty":                              {"--prefix", ""},
		"has 20 keys, which is more than --max-deletes 0": {"--prefix", prefix, "--max-deletes", "0"},
		"--max-deletes 19; nothing was deleted":           {"--prefix", prefix, "--max-deletes", "19"},
		"either a KEY or --prefix":                        {"--prefix", prefix, prefix + "00000"},
		"takes no condition":                              {"--prefix", prefix, "--if-version", "1"},
		"need --prefix":                                   {prefix + "00000", "--dry-run"},
	} {
		c.run(t, append([]string{"delete"}, arguments...)...).requireFailure(t, 2, expected)
	}
	require.Equal(t, "20\n", c.run(t, "delete", "--prefix", prefix, "--dry-run").requireSuccess(t))
	path := "/v1/prefix?prefix=" + url.QueryEscape(prefix)
	for _, refused := range []string{"/v1/prefix", "/v1/prefix?prefix=" + url.QueryEscape(incompleteTag), path + "&dry_run=true", path + "&token=" + "x"} {
		c.send(t, http.MethodDelete, refused, "").requireError(t, http.StatusBadRequest)
	}
	reader, request := c.withRole(t, "read"), &telwickv1.DeletePrefixRequest{Prefix: []byte(prefix)}
	reader.send(t, http.MethodDelete, path, "").requireError(t, http.StatusForbidden)
	require.Equal(t, codes.PermissionDenied, getCode(telwickv1.NewKeyValueClient(reader.dialGRPC(t, 0)).DeletePrefix(t.Context(), request)))
	_, err := c.newClient(t).DeletePrefix(t.Context(), nil)
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	c.requireKeyCount(t, prefix, 20)
	require.Equal(t, "20\n", c.run(t, "delete", "--prefix", prefix, "--max-deletes", "20").requireSuccess(t))
}

func TestDeletePrefixSkipsHeldKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.loadRecords(t, "{u}/held/", 3, 1)
	c.run(t, "hold", "add", "--case", "17", "--prefix", "{u}/held/").requireSuccess(t)
	loadUnheldKeys := func() {
		c.requireKeyCount(t, "{u}/", 3)
		c.loadRecords(t, "{u}/a", 10, 1)
		c.loadRecords(t, "{u}/z", 10, 1)
	}
	loadUnheldKeys()
	result := c.run(t, "delete", "--prefix", "{u}/")
	require.Equal(t, 1, result.exitCode)
	require.Equal(t, "20\n", result.stdout)
	require.Contains(t, result.stderr, `3 keys under "{u}/" remain`)

	loadUnheldKeys()
	counts, err := c.newClient(t).DeletePrefix(t.Context(), []byte("{u}/"))
	require.ErrorIs(t, err, client.ErrHeld)
	require.Equal(t, client.DeleteResult{DeletedCount: 20, HeldCount: 3}, counts)

	loadUnheldKeys()
	require.Regexp(t, `"deleted_count":20,"held_count":3,.*"done":true`, c.send(t, http.MethodDelete, "/v1/prefix?prefix=%7Bu%7D/", "").requireOK(t))
	c.requireKeyCount(t, "{u}/", 3)
}
