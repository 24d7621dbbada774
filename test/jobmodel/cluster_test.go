package jobmodel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

const (
	// These are the defaults of the commands.
	clientTimeout    = 30 * time.Second
	maxCheckpointAge = 20 * time.Hour

	holdCase = "case"
)

// The exit codes of the commands.
const (
	exitSuccess = iota
	exitNegative
	exitRefused
	exitIncomplete
)

// errNegativeResult stands for a result for which a command exits 1.
var errNegativeResult = errors.New("negative result")

// getExitCode classifies the error of a job as the commands do.
func getExitCode(err error) int {
	switch {
	case err == nil:
		return exitSuccess
	case errors.Is(err, job.ErrSuperseded):
		return exitIncomplete
	case kvclient.IsHeld(err) || errors.Is(err, errNegativeResult):
		return exitNegative
	case slices.Contains([]pb.Code{pb.Code_CODE_INVALID_ARGUMENT, pb.Code_CODE_TOO_LARGE, pb.Code_CODE_WRONG_CLUSTER}, pb.ToError(err).Code):
		return exitRefused
	}
	return exitIncomplete
}

type cluster struct {
	*recoverytest.Cluster
	name string
	// timeout is the --timeout of the clients of connect.
	timeout time.Duration
	// memberIDs omits the nodes that a recovery has evicted.
	memberIDs []uint64
	// laggingID, unless it is 0, is a member that is stopped.
	laggingID uint64
	// snapshots is nil, or has an earlier disk of each member.
	snapshots map[uint64]*virtualcluster.Disk
	// clockOffset is a time.Duration, which applies to every node.
	clockOffset atomic.Int64

	mutex           sync.Mutex
	hostCount       int
	lateConnections []*faultyConnection
}

// startCluster returns a cluster without records.
func startCluster(t *testing.T, name string, nodeCount, partitionCount int) *cluster {
	c := &cluster{name: name, timeout: clientTimeout}
	c.Cluster = &recoverytest.Cluster{Cluster: virtualcluster.StartOfSize(t, nodeCount, partitionCount, func(config *server.Config) {
		config.Hooks = &testhook.Hooks{ClockOffset: func() time.Duration { return time.Duration(c.clockOffset.Load()) }}
		config.Logger, config.Markers = slog.New(slog.DiscardHandler), &lineage.MemoryMarkers{}
	})}
	for index := range uint64(nodeCount) {
		c.memberIDs = append(c.memberIDs, index+1)
	}
	c.ApplySetting("balancer", "off")
	c.WaitUntil("the feature level rises", func() bool { return c.FetchStatus().FeatureLevel == uint32(feature.Newest) })
	c.writeKeys("", c.readState().listKeys()...)
	return c
}

// connect returns the client of a new process. chooseFault may be nil.
func (c *cluster) connect(chooseFault func(request) requestFault) (*kvclient.Client, *faultyNetwork) {
	if chooseFault == nil {
		chooseFault = func(request) requestFault { return faultNone }
	}
	c.mutex.Lock()
	c.hostCount++
	network := &faultyNetwork{Host: c.Network.StartHost(fmt.Sprint("job", c.hostCount)), cluster: c, chooseFault: chooseFault}
	c.mutex.Unlock()
	config := kvclient.Config{Network: network, Timeout: c.timeout}
	for _, nodeID := range c.memberIDs {
		config.Endpoints = append(config.Endpoints, c.Nodes[nodeID-1].Config.Listen)
	}
	client, err := kvclient.New(config)
	require.NoError(c, err)
	return client, network
}

func (c *cluster) addLateConnection(conn *faultyConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lateConnections = append(c.lateConnections, conn)
}

// deliverLateRequests delivers the withheld requests of about percent of the connections.
func (c *cluster) deliverLateRequests(random *randomSource, percent int) {
	c.mutex.Lock()
	connections := c.lateConnections
	c.lateConnections = nil
	c.hostCount++
	host := c.Network.StartHost(fmt.Sprint("late", c.hostCount))
	c.mutex.Unlock()
	var deliveries sync.WaitGroup
	for _, conn := range connections {
		if random.drawChance(percent) {
			deliveries.Go(func() { conn.deliverWithheld(c.Context(), host) })
		} else {
			c.addLateConnection(conn)
		}
	}
	deliveries.Wait()
}

// tryWriteKeys gives each of keys value, or deletes it if value is empty.
func (c *cluster) tryWriteKeys(value string, keys ...string) error {
	var mutations []kvclient.Mutation
	for _, key := range keys {
		mutations = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(value), Delete: value == ""})
	}
	client, _ := c.connect(nil)
	defer client.Close()
	_, err := client.Batch(c.Context(), mutations)
	return err
}

func (c *cluster) writeKeys(value string, keys ...string) {
	require.NoError(c, c.tryWriteKeys(value, keys...))
}

func (c *cluster) addKeyHolds(caseID string, keys ...string) {
	var holds []hold.Hold
	for _, key := range keys {
		holds = append(holds, hold.Hold{Key: []byte(key), Case: caseID})
	}
	require.NoError(c, c.Store.AddHolds(c.Context(), holds))
}

func (c *cluster) removeHolds(caseID string) {
	_, err := c.Store.RemoveCase(c.Context(), caseID)
	require.NoError(c, err)
}

// clusterState is what a job can change.
type clusterState struct {
	Values map[string]string
	// Holds describes each hold that any partition has.
	Holds map[string]bool
	// HeldKeys has the keys of Values that their own partition protects.
	HeldKeys map[string]bool
	// Locked has the intervals of the held locks.
	Locked []position.Interval
}

func (s clusterState) listKeys() []string { return slices.Sorted(maps.Keys(s.Values)) }

func (c *cluster) readState() clusterState {
	client, _ := c.connect(nil)
	defer client.Close()
	state := clusterState{Values: map[string]string{}, Holds: map[string]bool{}, HeldKeys: map[string]bool{}}
	for record, err := range client.Scan(c.Context(), kvclient.ScanOptions{}) {
		require.NoError(c, err, "scan the %s", c.name)
		state.Values[string(record.Key)] = string(record.Value)
	}
	for page, err := range client.ListHoldPages(c.Context(), kvclient.HoldQuery{Interval: position.All()}) {
		require.NoError(c, err)
		for _, h := range slices.Concat(page.Inherited, page.Holds) {
			state.Holds[describeHold(h)] = true
			for key := range state.Values {
				isCovered := key == string(h.Key) || (h.IsPrefix && strings.HasPrefix(key, string(h.Key)))
				if isCovered && page.Interval.Contains(position.OfKey([]byte(key))) {
					state.HeldKeys[key] = true
				}
			}
		}
	}
	locks, _, err := client.FetchLocks(c.Context(), position.All())
	require.NoError(c, err)
	locked := &position.Set{}
	for _, lock := range locks {
		if lock.IsHeld() {
			locked.Add(lock.Interval())
		}
	}
	state.Locked = locked.Intervals()
	return state
}

func describeHold(h hold.Hold) string {
	return fmt.Sprintf("%s prefix=%t %s", h.Key, h.IsPrefix, h.Case)
}

func newJobProcess(index, count int) job.Process {
	return job.Process{Segment: segment.Segment{Index: index, Count: count}, Progress: io.Discard}
}

// newExportOptions describes an increment unless base is nil.
func (c *cluster) newExportOptions(directory string, base *archive.Export) exportjob.ExportOptions {
	options := exportjob.ExportOptions{Format: archive.FormatNative, SilenceTimeout: time.Minute, Base: base, Process: job.Process{Progress: io.Discard}}
	if base != nil {
		var err error
		options.BaseLink, err = base.NewLink(directory)
		require.NoError(c, err)
		options.CheckBaseLink = func(archive.BaseLink) error { return nil }
	}
	return options
}

func (c *cluster) openOutput(directory string) blob.Store {
	output, err := blob.Open(c.Context(), directory, clientTimeout)
	require.NoError(c, err)
	return output
}

func (c *cluster) openExport(ctx context.Context, directory string) *archive.Export {
	export, err := archive.OpenComplete(ctx, directory, clientTimeout)
	require.NoError(c, err)
	return export
}

func (c *cluster) writeExport() *archive.Export {
	directory := c.TempDir()
	_, err := exportjob.Export(c.Context(), c.Store, c.openOutput(directory), c.newExportOptions(directory, nil))
	require.NoError(c, err)
	return c.openExport(c.Context(), directory)
}
