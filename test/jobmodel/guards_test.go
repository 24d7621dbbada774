package jobmodel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// guardTimeout is a short --timeout, since idle clusters cost CPU time.
const guardTimeout = 4 * time.Second

// guardFixture is two clusters, of which only the source has records.
type guardFixture struct {
	*testing.T
	random              *randomSource
	source, destination *cluster
	keys                []string
	// firstKey and lastKey are the only keys in the first and the last sixteenth of the order.
	firstKey, lastKey string
}

// guardedCommand can be repeated, and has the same result each time.
type guardedCommand struct {
	run func(ctx context.Context, source, destination *kvclient.Client) error
	// expectedCode and expectedMessage describe the result without a fault. With one, exit code 3 is valid too.
	expectedCode    int
	expectedMessage string
	// mayLock permits a change of the destination's locks.
	mayLock bool
}

// outage leaves one request and its retries unanswered.
type outage struct {
	// target is request.target with the name of its cluster, and ordinal counts the earlier requests with that target.
	target  string
	ordinal int
	// duration is from that request on.
	duration time.Duration
	fault    requestFault
	// coversCluster extends the outage to all requests to that cluster.
	coversCluster bool
}

func TestNoUnansweredRequestDefeatsAGuard(t *testing.T) {
	for name, prepare := range guards {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, 1, func(t *testing.T, random *randomSource) {
				f := newGuardFixture(t, random)
				f.checkGuard(prepare(f))
			})
		})
	}
}

func newGuardFixture(t *testing.T, random *randomSource) *guardFixture {
	f := &guardFixture{
		T: t, random: random, firstKey: recoverytest.FindTagIn(position.Segment(0, 16)), lastKey: recoverytest.FindTagIn(position.Segment(15, 16)),
		source: startCluster(t, "source", 3, 2+random.drawNumber(2)), destination: startCluster(t, "destination", 3, 2+random.drawNumber(2)),
	}
	f.source.timeout, f.destination.timeout = guardTimeout, guardTimeout
	f.keys = []string{f.firstKey, f.lastKey}
	for len(f.keys) < 12 {
		f.keys = append(f.keys, fmt.Sprint(recoverytest.FindTagIn(position.Segment(uint64(1+random.drawNumber(14)), 16)), len(f.keys)))
	}
	f.source.writeKeys("old", f.keys...)
	return f
}

func (f *guardFixture) drawOuterKey() string { return drawElement(f.random, f.firstKey, f.lastKey) }

// checkGuard runs command once for each of its requests and each duration of the outage.
func (f *guardFixture) checkGuard(command guardedCommand) {
	readProtected := func() [2]clusterState {
		states := [2]clusterState{f.source.readState(), f.destination.readState()}
		if command.mayLock {
			states[1].Locked = nil
		}
		return states
	}
	expected := readProtected()
	requestCounts, _, err := f.runWithOutage(command, outage{})
	require.Equal(f, command.expectedCode, getExitCode(err), "without a fault: %v", err)
	require.Contains(f, fmt.Sprint(err), command.expectedMessage)
	runCount, outageCount := 0, 0
	for _, target := range slices.Sorted(maps.Keys(requestCounts)) {
		for ordinal := range requestCounts[target] {
			// The first outlasts only a timeout of up to 2 s within the job, and the second also that of the client.
			for _, duration := range []time.Duration{guardTimeout - time.Second, guardTimeout + time.Second} {
				o := outage{target, ordinal, duration, drawElement(f.random, faultDrop, faultReset), f.random.drawChance(30)}
				_, hasStarted, err := f.runWithOutage(command, o)
				require.Contains(f, []int{command.expectedCode, exitIncomplete}, getExitCode(err), "%+v: %v", o, err)
				require.Equal(f, expected, readProtected(), "%+v: %v", o, err)
				if runCount++; hasStarted {
					outageCount++
				}
			}
		}
	}
	f.Logf("%d of %d runs have reached their outage", outageCount, runCount)
	require.Greater(f, outageCount, runCount/2)
}

// runWithOutage returns the number of requests for each target, and whether o has started.
func (f *guardFixture) runWithOutage(command guardedCommand, o outage) (requestCounts map[string]int, hasStarted bool, err error) {
	var mutex sync.Mutex
	var endTime time.Time
	var affected *cluster
	requestCounts = map[string]int{}
	connect := func(c *cluster) *kvclient.Client {
		client, _ := c.connect(func(sent request) requestFault {
			mutex.Lock()
			defer mutex.Unlock()
			target := c.name + ": " + sent.target
			if target == o.target && requestCounts[target] == o.ordinal {
				endTime, affected = time.Now().Add(o.duration), c
			}
			requestCounts[target]++
			if c == affected && time.Now().Before(endTime) && (target == o.target || o.coversCluster) {
				return o.fault
			}
			return faultNone
		})
		return client
	}
	source, destination := connect(f.source), connect(f.destination)
	ctx, cancel := context.WithTimeout(f.Context(), 10*time.Minute)
	defer cancel()
	err = command.run(ctx, source, destination)
	require.NoError(f, ctx.Err(), "the command has not exited after %+v", o)
	require.NoError(f, source.Close())
	require.NoError(f, destination.Close())
	mutex.Lock()
	defer mutex.Unlock()
	return maps.Clone(requestCounts), affected != nil, err
}
