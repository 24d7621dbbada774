package api

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

func TestCopyReleasesHoldsOnlyWithTheAdminRole(t *testing.T) {
	t.Parallel()
	certsDirectory := filepath.Join(t.TempDir(), "certs")
	runBinary(t, "certs", "create", "--certs-dir", certsDirectory).requireSuccess(t)
	source, destination := startCluster(t, localcluster.Config{CertsDirectory: certsDirectory}), startCluster(t, localcluster.Config{CertsDirectory: certsDirectory})
	newArguments := func() []string {
		return []string{"copy", "--to", strings.Join(destination.Endpoints(), ","), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	}
	writer := source.withRole(t, "write")
	source.run(t, "put", "key", "evidence").requireSuccess(t)
	source.run(t, "hold", "add", "--case", "case", "--key", "key").requireSuccess(t)
	writer.run(t, newArguments()...).requireSuccess(t)

	source.run(t, "hold", "remove", "--case", "case").requireSuccess(t)
	writer.run(t, newArguments()...).requireSuccess(t)
	destination.run(t, "delete", "key").requireFailure(t, 1, "legal hold")

	source.run(t, "put", "key", "edited").requireSuccess(t)
	arguments := newArguments()
	writer.run(t, arguments...).requireFailure(t, 1, "kept 1 legal holds")
	source.run(t, "hold", "add", "--case", "case", "--key", "key").requireSuccess(t)
	writer.run(t, arguments...).requireFailure(t, 1, "under a legal hold")
	source.run(t, arguments...).requireSuccess(t)
	require.Contains(t, destination.run(t, "get", "key").requireSuccess(t), "edited")
}
