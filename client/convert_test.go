package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

func TestConversionsShareMemory(t *testing.T) {
	records, mutations := make([]kvclient.Record, 3), make([]Mutation, 3)
	require.Same(t, &records[2].Version, &convertRecords(records)[2].Version)
	require.Same(t, &mutations[2].Key, &convertMutations(mutations)[2].Key)
	require.Nil(t, convertRecords(nil))
}
