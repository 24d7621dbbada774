package upgrade

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGetSettingsDoesNotWaitForAControllerOfTheRelease(t *testing.T) {
	t.Parallel()
	release, _ := getBuilds(t)
	cluster := startCluster(t, release)
	release.requireSuccess(t, cluster, "cluster", "set", "balancer", "off")
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // A wait for the controller takes 10 s.
	defer cancel()
	settings, err := cluster.Admin.GetSettings(ctx)
	require.NoError(t, err)
	require.False(t, settings.IsConfirmed)
	require.Equal(t, "off", settings.Values["balancer"])
}
