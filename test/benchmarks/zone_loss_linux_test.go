package benchmarks

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkZoneLossOnFullDisks kills one zone of three, whose nine disks of 1 GiB are about 70% full, and fails if a put does.
// It needs root and 10 GB of memory.
func BenchmarkZoneLossOnFullDisks(b *testing.B) {
	const nodeCount, diskSize, keyCount, valueSize = 9, 1 << 30, 225_000, 8 << 10
	const deadAfter, periodCount, period = 5 * time.Second, 9, 10 * time.Second
	zones := []string{"a", "b", "c"}
	cluster := testcluster.Start(b, localcluster.Config{NodeCount: nodeCount, Zones: zones, ExtraArguments: []string{"--memory", "512MiB"}, SkipInit: true})
	var lostNodes []*localcluster.Node
	for index, node := range cluster.Nodes() {
		mountPoint := b.TempDir()
		require.NoError(b, syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, fmt.Sprint("size=", diskSize)))
		defer func() { assert.NoError(b, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) }()
		require.NoError(b, node.Kill())
		node.DataDirectory = filepath.Join(mountPoint, "data")
		require.NoError(b, node.Start(b.Context()))
		if index%len(zones) == len(zones)-1 {
			lostNodes = append(lostNodes, node)
		}
	}
	require.NoError(b, cluster.Init(b.Context()))
	require.NoError(b, cluster.Admin.SetSetting(b.Context(), "dead-after", deadAfter.String()))
	store, random := cluster.NewClient(b, client.Config{}), rand.NewChaCha8([32]byte{})
	for index := 0; index < keyCount; {
		mutations := make([]client.Mutation, 256)
		for i := range mutations {
			mutations[i], index = client.Mutation{Key: fmt.Append(nil, "loaded/", index), Value: make([]byte, valueSize)}, index+1
			_, _ = random.Read(mutations[i].Value)
		}
		_, err := store.Batch(b.Context(), mutations)
		require.NoError(b, err)
	}
	waitUntilIdle(b, cluster)
	for _, node := range lostNodes {
		require.NoError(b, node.Kill())
	}
	for index := range periodCount {
		_, errs := putFromRandomClients(b, []*client.Client{store}, 20, period)
		require.Empty(b, errs)
		status, err := cluster.Admin.GetStatus(b.Context())
		require.NoError(b, err)
		fmt.Printf("%d of %d partitions under-replicated; node 1 has %d MiB free\n", status.UnderReplicatedPartitionCount, status.PartitionCount, status.Nodes[0].DiskFreeBytes>>20)
		if index == periodCount-1 {
			fmt.Println(status.Problems)
		}
	}
}
