package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/testcluster"
)

func TestCopyOfTheReleaseRemovesAHoldAtLevel2OrWithTheAdminRole(t *testing.T) {
	t.Parallel()
	released, current := getBuilds(t)
	adminCerts, writeCerts := filepath.Join(t.TempDir(), "admin"), filepath.Join(t.TempDir(), "write")
	source := startCluster(t, released)
	current.requireSuccess(t, source, "certs", "create", "--certs-dir", adminCerts)
	current.requireSuccess(t, source, "certs", "issue", "--certs-dir", adminCerts, "--role", "write", "--output", writeCerts)
	destination := testcluster.Start(t, localcluster.Config{Binary: released.binary, NodeCount: 3, CertsDirectory: adminCerts, SkipInit: true})
	released.requireSuccess(t, destination, "cluster", "init", "--partitions", "2")
	runInDestination := func(arguments ...string) string {
		return string(current.requireSuccess(t, destination, arguments...).stdout)
	}
	testcluster.WaitUntil(t, "the destination has level 2", func() bool { return getStatus(t, destination, released).FeatureLevel == uint32(feature.Level2) })
	runInDestination("cluster", "set", "max-feature-level", "2")
	upgradeAtOnce(t, destination, current)
	released.requireSuccess(t, source, "put", "key", "value")
	// prepareRelease carries a hold, removes it in the source, and returns the arguments of the next copy.
	prepareRelease := func() []string {
		arguments := []string{"copy", "--to", strings.Join(destination.Endpoints(), ","), "--to-certs-dir", writeCerts}
		released.requireSuccess(t, source, "hold", "add", "--case", "audit", "--key", "key")
		released.requireSuccess(t, source, addCheckpointFlag(t, arguments...)...)
		require.Contains(t, runInDestination("hold", "list"), "audit")
		released.requireSuccess(t, source, "hold", "remove", "--case", "audit")
		return addCheckpointFlag(t, arguments...)
	}
	released.requireSuccess(t, source, prepareRelease()...)
	require.NotContains(t, runInDestination("hold", "list"), "audit")

	runInDestination("cluster", "set", "max-feature-level", "auto")
	var arguments []string
	var err error
	testcluster.WaitUntil(t, "the leader has level 3, and refuses the copy", func() bool {
		arguments = prepareRelease()
		_, err = runCommand(released.newCommand(t, source, arguments...))
		return err != nil
	})
	require.ErrorContains(t, err, "needs the admin role")
	require.Contains(t, runInDestination("hold", "list"), "audit")
	released.requireSuccess(t, source, append(arguments, "--to-certs-dir", adminCerts)...)
	require.NotContains(t, runInDestination("hold", "list"), "audit")
}
