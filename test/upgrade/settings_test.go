package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/release"
)

func TestSettingThatTheControllerLacksAsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	released, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster := startCluster(t, released)
	for name, value := range map[string]string{"replicas": "5", "auto-recover-after": "10m", "max-cut-age": "1h", "max-atomic-tag-size": "1GiB"} {
		_, err := runCommand(current.newCommand(t, cluster, "cluster", "set", name, value))
		require.ErrorContains(t, err, "exit status 1")
		require.ErrorContains(t, err, "has no setting "+name+"; upgrade every node first")
	}
	for _, setting := range [][2]string{{"replica", "5"}, {"replicas", "4"}} {
		_, err := runCommand(current.newCommand(t, cluster, "cluster", "set", setting[0], setting[1]))
		require.ErrorContains(t, err, "exit status 2")
	}
}
