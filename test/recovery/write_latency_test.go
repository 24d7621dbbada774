package recovery

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// limitedLogFS writes the Raft log at 64 MiB/s.
type limitedLogFS struct{ vfs.FS }

func (fs limitedLogFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.Contains(name, "/log/") {
		return file, err
	}
	return limitedFile{file}, nil
}

type limitedFile struct{ vfs.File }

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / (64 << 20))
	return f.File.WriteAt(data, offset)
}

// A small put waits until the log has written the large entry before it. All times are virtual.
func TestWriteP99IsUnderTenMillisecondsBesideValuesOfOneMiB(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const target = 10 * time.Millisecond
		for _, nodeID := range []uint64{1, 2, 3} {
			c.RestartNode(nodeID, func(node *virtualcluster.Node) { node.Config.FS = limitedLogFS{node.Config.FS} })
		}
		c.TransferLeaderToNode1()
		// measureP99 sends 500 small puts in 1 s, and 4 other puts of otherSize bytes.
		measureP99 := func(otherSize int) time.Duration {
			latencies, otherValue := make([]time.Duration, 500), make([]byte, otherSize)
			_, _ = rand.Read(otherValue)
			var puts sync.WaitGroup
			for index := range latencies {
				if index%125 == 0 {
					puts.Go(func() {
						_, err := c.Store.Put(c.Context(), []byte("other"), otherValue)
						assert.NoError(c, err)
					})
				}
				puts.Go(func() {
					startTime := time.Now()
					_, err := c.Store.Put(c.Context(), fmt.Append(nil, "small", index), nil)
					assert.NoError(c, err)
					latencies[index] = time.Since(startTime)
				})
				time.Sleep(2 * time.Millisecond)
			}
			puts.Wait()
			slices.Sort(latencies)
			return latencies[len(latencies)*99/100-1]
		}
		require.Less(c, measureP99(1<<10), target)
		var violation error
		if p99 := measureP99(1 << 20); p99 >= target {
			violation = fmt.Errorf("the p99 of small puts is %v", p99)
		}
		knownissue.ExpectFailure(c, violation)
	})
}
