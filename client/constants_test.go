package client_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/kvclient"
)

// The public constants are literals, so that the documentation shows their values.
func TestConstantsAreThoseInUse(t *testing.T) {
	assert.Equal(t, kvclient.DefaultTimeout, client.DefaultTimeout)
	assert.Equal(t, kvclient.DefaultIdleBufferSize, client.DefaultIdleBufferSize)
	assert.Equal(t, kvclient.DefaultCutTTL, client.DefaultCutTTL)
	assert.Equal(t, kvclient.DefaultWorkers, client.DefaultWorkers)
	assert.Equal(t, kvclient.MaxWorkers, client.MaxWorkers)
	assert.Equal(t, kvclient.DefaultMaxCheckpointAge, client.DefaultMaxCheckpointAge)
	assert.Equal(t, kvclient.MaxKeySize, client.MaxKeySize)
	assert.Equal(t, kvclient.MaxValueSize, client.MaxValueSize)
	assert.Equal(t, kvclient.MaxBatchMutations, client.MaxBatchMutations)
	assert.Equal(t, kvclient.MaxBatchSize, client.MaxBatchSize)
	assert.Equal(t, kvclient.MaxAtomicMutations, client.MaxAtomicMutations)
	assert.Equal(t, kvclient.MaxGetManyKeys, client.MaxGetManyKeys)
	assert.Equal(t, kvclient.MaxGetManySize, client.MaxGetManySize)
	assert.Equal(t, kvclient.MaxAtomicSize, client.MaxAtomicSize)
}
