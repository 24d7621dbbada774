package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlantedBugsFitTheSource(t *testing.T) {
	for name := range plantedBugs {
		require.NoError(t, plantBug("../../..", name, map[string][]byte{}), name)
	}
}
