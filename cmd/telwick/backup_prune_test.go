package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetentionInTheUnitMAloneIsRefused(t *testing.T) {
	for _, text := range []string{"6m", "1.5m", "+6m"} {
		_, err := parseRetention(text)
		require.ErrorContains(t, err, "months or minutes", text)
	}
	for text, expected := range map[string]time.Duration{"180d": 4320 * time.Hour, "1h30m": 90 * time.Minute, "90s": 90 * time.Second, "1ms": time.Millisecond} {
		actual, err := parseRetention(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
