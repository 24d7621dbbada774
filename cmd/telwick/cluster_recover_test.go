package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The former baseline is the only evidence of the held values before the recovery.
func TestNewClusterStepsKeepAuditingAgainstTheFormerBaseline(t *testing.T) {
	require.Contains(t, strings.Join(describeNewCluster("id"), "\n"), "--allow-foreign-baseline")
}
