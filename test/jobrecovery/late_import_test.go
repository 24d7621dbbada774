package jobrecovery

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// delayingNetwork withholds the bytes of each connection, starting with its first write for which shouldHold is true.
type delayingNetwork struct {
	wire.DialNetwork
	shouldHold func(data []byte) bool
	// held is closed at the first such write.
	held chan struct{}

	mutex       sync.Mutex
	heldOnce    sync.Once
	connections []*recordedConnection
}

type recordedConnection struct {
	net.Conn
	network   *delayingNetwork
	address   string
	written   []byte
	isHolding bool
}

func (n *delayingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.DialNetwork.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	recorded := &recordedConnection{Conn: conn, network: n, address: address}
	n.connections = append(n.connections, recorded)
	return recorded, nil
}

func (c *recordedConnection) Write(data []byte) (int, error) {
	n := c.network
	n.mutex.Lock()
	c.written = append(c.written, data...)
	c.isHolding = c.isHolding || n.shouldHold(data)
	isHolding := c.isHolding
	n.mutex.Unlock()
	if isHolding {
		n.heldOnce.Do(func() { close(n.held) })
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// deliverRequests sends the bytes of each connection on a new one, which no idle timeout has closed. The client must be closed.
func (n *delayingNetwork) deliverRequests(t *testing.T) {
	for _, recorded := range n.connections {
		conn, err := n.DialNetwork.Dial(t.Context(), recorded.address)
		require.NoError(t, err)
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, err = conn.Write(recorded.written)
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.NoError(t, conn.Close())
	}
}

// replaceImport runs runImport until shouldHold is true for a request, and then calls runSuccessor. The first import has ended on return.
func (c *recoveryCluster) replaceImport(shouldHold func(data []byte) bool, runImport func(context.Context, *kvclient.Client) error,
	runSuccessor func(*kvclient.Client)) *delayingNetwork {
	network := &delayingNetwork{DialNetwork: c.Network.StartHost("replaced"), shouldHold: shouldHold, held: make(chan struct{})}
	replaced, successor := c.NewJobClientOn(network), c.NewJobClient()
	defer replaced.Close()
	defer successor.Close()
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- runImport(ctx, replaced) }()
	select {
	case <-network.held:
	case err := <-result:
		require.FailNow(c, "no request was held", "the import returned %v", err)
	}
	runSuccessor(successor)
	require.NoError(c, replaced.Close()) // As after a kill, the import cannot revoke its own grants.
	cancel()
	require.Error(c, <-result)
	return network
}

// prepareTextImport returns a function that imports the value "outdated" for "key". Its calls share one checkpoint.
func prepareTextImport(t *testing.T) func(context.Context, *kvclient.Client) error {
	input := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(input, []byte(`{"key":"key","value":"outdated"}`+"\n"), 0o600))
	importOptions := importjob.ImportOptions{Mode: importjob.ImportOverwrite, CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), Process: newJobProcess(0, 1)}
	return func(ctx context.Context, store *kvclient.Client) error {
		file, err := os.Open(input)
		if err == nil {
			defer file.Close()
			_, err = importjob.ImportText(ctx, store, file, importOptions)
		}
		return err
	}
}

// findLateImportWrite returns an error unless "key" has the value "newest".
func findLateImportWrite(t *testing.T, store *kvclient.Client) error {
	record, err := store.Get(t.Context(), []byte("key"))
	require.NoError(t, err)
	if string(record.Value) != "newest" {
		return fmt.Errorf("the late write of the replaced import has stored %q", record.Value)
	}
	return nil
}

// deliverLateImportWrite returns an error if the write of a replaced import overwrites a value that follows its successor.
// The clock that the first import adopts leads that of its successor by clockLead, and the partition forgets both before the delivery.
func deliverLateImportWrite(t *testing.T, clockLead time.Duration) (violation error) {
	runImport := prepareTextImport(t)
	synctest.Test(t, func(t *testing.T) {
		var clockOffset atomic.Int64
		if clockLead > 0 {
			clockOffset.Store(int64(-time.Hour)) // The partition refuses the clock of each client, which then adopts the partition's.
		}
		c := recoverytest.StartOfSize[recoveryCluster](t, 3, 1, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return time.Duration(clockOffset.Load()) }}
		})
		time.Sleep(5 * time.Second) // Every directory then has the leaders.
		network := c.replaceImport(func(data []byte) bool {
			// These bytes of the issue time change every 35 minutes.
			partitionTime := binary.AppendUvarint(nil, uint64(time.Now().Add(time.Duration(clockOffset.Load())).UnixMilli()))[3:]
			return bytes.Contains(data, []byte("outdated")) && bytes.Contains(data, partitionTime)
		}, runImport, func(store *kvclient.Client) {
			clockOffset.Add(int64(-clockLead)) // As after a change to a leader with another clock.
			require.NoError(t, runImport(t.Context(), store))
		})
		writer := c.NewJobClient() // It has not adopted the leading clock, which would raise the eviction floor.
		defer writer.Close()
		putNewest := func() {
			_, err := writer.Put(t.Context(), []byte("key"), []byte("newest"))
			require.NoError(t, err)
		}
		if clockLead > 0 {
			for range 260 { // A partition keeps its last 256 requests, and those of 30 s.
				putNewest()
			}
			time.Sleep(time.Minute)
		}
		putNewest()
		network.deliverRequests(t)
		violation = findLateImportWrite(t, c.Store)
	})
	return violation
}

func TestLateImportWriteHasNoEffect(t *testing.T) {
	require.NoError(t, deliverLateImportWrite(t, 0))
}

func TestLateImportWriteFromALeadingClockHasNoEffect(t *testing.T) {
	require.NoError(t, deliverLateImportWrite(t, 4*time.Second))
}

func TestLateImportWriteHasNoEffectWithClocksOverFiveSecondsApart(t *testing.T) {
	require.NoError(t, deliverLateImportWrite(t, 10*time.Second))
}

// deliverLateImportWriteAfterRollback is deliverLateImportWrite with a rollback between the successor and the newest value.
// prepareRollback runs before the successor. Node 1 must survive the rollback.
func deliverLateImportWriteAfterRollback(t *testing.T, prepareRollback func(*recoveryCluster) (rollBack func())) (violation error) {
	runImport := prepareTextImport(t)
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		var rollBack func()
		network := c.replaceImport(func(data []byte) bool { return bytes.Contains(data, []byte("outdated")) }, runImport,
			func(store *kvclient.Client) {
				time.Sleep(10 * time.Second) // The import has then sent its request to every replica.
				rollBack = prepareRollback(c)
				require.NoError(c, runImport(c.Context(), store))
			})
		rollBack()
		writer := c.NewJobClient()
		defer writer.Close()
		_, err := writer.Put(c.Context(), []byte("key"), []byte("newest"))
		require.NoError(c, err)
		c.TransferLeadership(c.PartitionID, 1)
		network.connections = slices.DeleteFunc(network.connections, func(conn *recordedConnection) bool { return conn.address != c.Nodes[0].Config.Listen })
		require.True(c, slices.ContainsFunc(network.connections, func(conn *recordedConnection) bool { return conn.isHolding }))
		network.deliverRequests(c.T)
		violation = findLateImportWrite(c.T, writer)
	})
	return violation
}

func TestLateImportWriteHasNoEffectAfterARestoreLosesTheTakeover(t *testing.T) {
	require.NoError(t, deliverLateImportWriteAfterRollback(t, func(c *recoveryCluster) func() {
		return func() { c.SnapshotDisks()() } // This snapshot contains the takeover.
	}))
	require.NoError(t, deliverLateImportWriteAfterRollback(t, (*recoveryCluster).SnapshotDisks))
}

func TestLateImportWriteHasNoEffectAfterARecoveryLosesTheTakeover(t *testing.T) {
	require.NoError(t, deliverLateImportWriteAfterRollback(t, func(c *recoveryCluster) func() {
		c.StopNodes(1)
		return func() {
			c.StopNodes(2, 3)
			c.StartNodes(1)
			c.RecoverCluster()
		}
	}))
}

// finishAfterReplacedReservation returns the result of an `import --delete` in two segments that needs its whole limit.
// With isDelivered, the reservation of a replaced process of segment 0 arrives after its successor has counted deletions.
func finishAfterReplacedReservation(t *testing.T, isDelivered bool) (err error) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir()) // For the checkpoints.
	const extraKeyCount, maxCheckpointAge = 20, 123456789 * time.Millisecond
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		putKey := func(key string) {
			_, err := c.Store.Put(c.Context(), []byte(key), nil)
			require.NoError(c, err)
		}
		putKey("kept")
		directory := t.TempDir()
		require.NoError(c, exportTag(c.Context(), c.Store, directory, "", newJobProcess(0, 1)))
		export, openErr := archive.Open(c.Context(), directory, time.Minute)
		require.NoError(c, openErr)
		for i := range uint64(extraKeyCount) {
			putKey(fmt.Sprint(recoverytest.FindTagIn(position.Segment(i%2, 2)), "extra", i))
		}
		options := importjob.ImportOptions{
			Mode: importjob.ImportDelete, MaxDeletes: new(int64(extraKeyCount)), MaxCheckpointAge: maxCheckpointAge, Process: newJobProcess(0, 2), JobID: "job",
		}
		runImport := func(ctx context.Context, store *kvclient.Client) error {
			_, err := importjob.ImportExport(ctx, store, export, options)
			return err
		}
		// Only a reservation has a limit, which precedes the maximum age.
		encodedLimit := pb.Marshal(&pb.JobUpdate{DeletionLimit: options.MaxDeletes, MaxCheckpointAgeMs: maxCheckpointAge.Milliseconds()})
		network := c.replaceImport(func(data []byte) bool { return bytes.Contains(data, encodedLimit) }, runImport,
			func(*kvclient.Client) {
				time.Sleep(10 * time.Second) // Every replica of the system partition has then been asked.
				// The successor is interrupted at its first deletion, which it has counted as sent.
				c.replaceImport(func(data []byte) bool { return bytes.Contains(data, []byte("extra")) }, runImport, func(*kvclient.Client) {})
			})
		if isDelivered {
			network.deliverRequests(c.T)
		}
		require.NoError(c, runImport(c.Context(), c.Store))
		options.Process = newJobProcess(1, 2)
		err = runImport(c.Context(), c.Store)
	})
	return err
}

func TestLateReservationOfAReplacedImportSegmentIsNotCounted(t *testing.T) {
	require.NoError(t, finishAfterReplacedReservation(t, false))
	require.NoError(t, finishAfterReplacedReservation(t, true))
}
