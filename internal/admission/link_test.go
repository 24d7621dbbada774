package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

const (
	gigabitCapacity = 120e6
	// minQuietUtilization allows for the time in which steps are spaced below the rate.
	minQuietUtilization = 0.82
	minNoisyUtilization = 0.8
	// maxQuietDelay bounds the p99 of the queue, and maxNoisyDelay does so on a link whose round trips vary for other reasons.
	maxQuietDelay = 2500 * time.Microsecond
	maxNoisyDelay = 10 * time.Millisecond
	// noisyDuration is that of a measurement whose result varies with the order of goroutines.
	noisyDuration = 30 * time.Second
)

func (l *modelLink) requireSteadyState(minUtilization float64, maxDelay time.Duration) (utilization float64) {
	l.network.t.Helper()
	return l.requireStateFor(10*time.Second, minUtilization, maxDelay)
}

func (l *modelLink) requireStateFor(duration time.Duration, minUtilization float64, maxDelay time.Duration) (utilization float64) {
	l.network.t.Helper()
	utilization, delayP99 := l.measure(duration)
	assert.Greater(l.network.t, utilization, minUtilization)
	assert.Less(l.network.t, delayP99, maxDelay)
	return utilization
}

func (l *modelLink) setCapacity(capacity float64) { l.network.update(func() { l.capacity = capacity }) }

func TestWindowFillsTheLinkFromTheFirstSecondWithoutALongQueue(t *testing.T) {
	for _, capacity := range []float64{12e6, 40e6, 70e6, 90e6, gigabitCapacity, 160e6, 300e6, 1200e6} {
		runWithNode(t, capacity, func(t *testing.T, node *modelNode) {
			node.startPages(modelPath{})
			utilization, delayP99 := node.measure(time.Second)
			assert.Greater(t, utilization, 0.8)
			assert.Less(t, delayP99, maxQuietDelay)
			node.requireSteadyState(minQuietUtilization, maxQuietDelay)
		})
	}
}

func TestWindowFollowsChangesOfCapacity(t *testing.T) {
	runWithNode(t, 500e6, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{})
		for _, capacity := range []float64{500e6, 12e6, 500e6} {
			node.setCapacity(capacity)
			time.Sleep(2 * time.Second)
			node.requireSteadyState(minQuietUtilization, maxQuietDelay)
		}
	})
}

func TestWindowShrinksOnASlowLink(t *testing.T) {
	runWithNode(t, 2.5e6, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{})
		time.Sleep(2 * time.Second)
		node.requireSteadyState(0.8, maxNoisyDelay)
	})
}

func TestSpacedStepsRarelyQueueBehindAShaper(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		node.burstDuration = 1100 * time.Microsecond
		node.startPages(modelPath{})
		node.measure(5 * time.Second)
		node.update(func() { assert.Less(t, node.delays[len(node.delays)/2], 100*time.Microsecond, "the median delay") })
	})
}

func TestWindowFillsTheRateOfAShaper(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.burstDuration = 1100 * time.Microsecond
		node.startPages(modelPath{})
		node.requireSteadyState(0.9, 2*time.Millisecond)
	})
}

// noiseFunc returns the value of modelNetwork.getNoise.
type noiseFunc func(random *rand.Rand, peerIndex int) time.Duration

func newPeriodicNoise(delay time.Duration, delayedMs, periodMs int64) noiseFunc {
	return func(random *rand.Rand, _ int) time.Duration {
		jitter := time.Duration(random.ExpFloat64() * 0.1e6)
		if time.Now().UnixMilli()%periodMs < delayedMs {
			return delay + jitter
		}
		return jitter
	}
}

// newClusteredNoise returns the delays of a contended host.
func newClusteredNoise() noiseFunc {
	// The periods have a source of their own, so that they do not depend on the order of goroutines.
	meanDelay, changeTime, periods := 1e6, time.Time{}, rand.New(rand.NewPCG(*linkSeed, 4))
	return func(random *rand.Rand, _ int) time.Duration {
		if time.Now().After(changeTime) {
			meanDelay, changeTime = []float64{0.5e6, 1e6, 2e6, 8e6}[periods.IntN(4)], time.Now().Add(time.Duration(periods.ExpFloat64()*125e6))
		}
		return time.Duration(random.ExpFloat64() * meanDelay)
	}
}

func (n *modelNetwork) setNoise(getNoise noiseFunc) {
	n.update(func() { n.getNoise = func(peerIndex int) time.Duration { return getNoise(n.random, peerIndex) } })
}

// runWithEachNoise runs test with each kind of delay that is not caused by the link's queue. It delays acknowledgements and pongs.
func runWithEachNoise(t *testing.T, capacity float64, test func(*testing.T, *modelNode)) {
	for name, getNoise := range map[string]noiseFunc{
		"uniform":     func(random *rand.Rand, _ int) time.Duration { return time.Duration(random.Float64() * 6e6) },
		"exponential": func(random *rand.Rand, _ int) time.Duration { return time.Duration(random.ExpFloat64() * 3e6) },
		"one congested peer": func(_ *rand.Rand, peerIndex int) time.Duration {
			return time.Duration(peerIndex) * 40 * time.Millisecond
		},
		"clustered":                  newClusteredNoise(),
		"5 ms for 200 ms of 400":     newPeriodicNoise(5*time.Millisecond, 200, 400),
		"5 ms for 60 ms of 700":      newPeriodicNoise(5*time.Millisecond, 60, 700),
		"5 ms for 50 ms of 100":      newPeriodicNoise(5*time.Millisecond, 50, 100),
		"5 ms for 600 ms of 2,000":   newPeriodicNoise(5*time.Millisecond, 600, 2000),
		"1.5 ms for 100 ms of 250":   newPeriodicNoise(1500*time.Microsecond, 100, 250),
		"20 ms for 500 ms of 1,000":  newPeriodicNoise(20*time.Millisecond, 500, 1000),
		"30 ms that never goes away": newPeriodicNoise(30*time.Millisecond, 1, 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithNode(t, capacity, func(t *testing.T, node *modelNode) {
				node.setNoise(getNoise)
				test(t, node)
			})
		})
	}
}

// requireSteadyStateUnderNoise allows a longer queue under clustered noise, whose delays reach tens of milliseconds.
func (n *modelNode) requireSteadyStateUnderNoise(minUtilization float64) {
	n.t.Helper()
	maxDelay := maxNoisyDelay
	if strings.HasSuffix(n.t.Name(), "clustered") {
		maxDelay = 15 * time.Millisecond
	}
	n.requireStateFor(noisyDuration, minUtilization, maxDelay)
}

// checkUtilization returns an error unless utilization exceeds minUtilization.
func checkUtilization(utilization, minUtilization float64) error {
	if utilization <= minUtilization {
		return fmt.Errorf("the utilization is %.2f, expected over %.2f", utilization, minUtilization)
	}
	return nil
}

func TestDelaysWithoutAQueueLeaveMostOfTheLink(t *testing.T) {
	runWithEachNoise(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{})
		time.Sleep(5 * time.Second)
		node.requireSteadyStateUnderNoise(minNoisyUtilization)
	})
}

func TestDelaysWithoutAQueueDoNotSlowASenderThatIsFarBelowTheLink(t *testing.T) {
	const capacity, senderRate = 1200e6, 210e6
	runWithEachNoise(t, capacity, func(t *testing.T, node *modelNode) {
		node.startSender(ClassPage, modelPath{getWriteTime: func(size int) time.Duration { return time.Duration(float64(size) / senderRate * 1e9) }}, nil)
		time.Sleep(5 * time.Second)
		if strings.HasSuffix(t.Name(), "5_ms_for_50_ms_of_100") {
			utilization := node.requireSteadyState(0.45*senderRate/capacity, time.Millisecond)
			knownissue.ExpectFailure(t, checkUtilization(utilization, minNoisyUtilization*senderRate/capacity))
			return
		}
		node.requireSteadyState(minNoisyUtilization*senderRate/capacity, time.Millisecond)
	})
}

func TestShareReturnsAfterAFaultOfANoisyLink(t *testing.T) {
	runWithEachNoise(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{})
		for _, capacity := range []float64{gigabitCapacity, 2e6, gigabitCapacity} {
			node.setCapacity(capacity)
			time.Sleep(5 * time.Second)
		}
		node.requireSteadyStateUnderNoise(minNoisyUtilization)
	})
}

func TestWindowFollowsAFallOfCapacityOnANoisyLink(t *testing.T) {
	runWithEachNoise(t, 500e6, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{})
		time.Sleep(5 * time.Second)
		node.setCapacity(40e6)
		time.Sleep(5 * time.Second)
		node.requireSteadyStateUnderNoise(minNoisyUtilization)
	})
}

func TestContendedHostStillUsesMostOfTheLink(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		const pausedShare, meanPause = 0.4, 3 * time.Millisecond
		node.setNoise(newClusteredNoise())
		node.startSender(ClassPage, modelPath{getWriteTime: func(size int) time.Duration {
			if node.random.Float64() < pausedShare*float64(size)/gigabitCapacity/meanPause.Seconds() {
				return time.Duration(node.random.ExpFloat64() * float64(meanPause))
			}
			return 0
		}}, nil)
		time.Sleep(5 * time.Second)
		node.requireSteadyState(0.65, maxNoisyDelay)
	})
}

func TestNoiseThatStartsAndEndsCostsLittle(t *testing.T) {
	runWithEachNoise(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		getNoise, getNoNoise := node.getNoise, func(int) time.Duration { return 0 }
		node.getNoise = getNoNoise
		node.startPages(modelPath{})
		time.Sleep(2 * time.Second)
		node.update(func() { node.getNoise = getNoise })
		utilization, _ := node.measure(3 * time.Second)
		minUtilization := 0.7
		if strings.HasSuffix(t.Name(), "clustered") {
			minUtilization = 0.65 // The result varies from 0.74 to 0.84.
		}
		assert.Greater(t, utilization, minUtilization)
		node.update(func() { node.getNoise = getNoNoise })
		node.requireStateFor(noisyDuration, minQuietUtilization, 4*time.Millisecond)
	})
}

// Packets leave in bursts, so the delays of a real queue vary more than the model's.
func TestFluctuatingQueueIsNotLearnedAsBaseDelay(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		node.setNoise(func(random *rand.Rand, _ int) time.Duration {
			return time.Duration(random.Float64() * 3 * float64(node.getQueueDelay()))
		})
		node.startPages(modelPath{})
		utilization := node.requireSteadyState(0.45, 4*time.Millisecond)
		knownissue.ExpectFailure(t, checkUtilization(utilization, minNoisyUtilization))
	})
}

func TestIntermittentPagesNeedNoPingsAndFewChecks(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		node.burstDuration = 1100 * time.Microsecond
		connection := node.startSender(ClassPage, modelPath{}, func() { time.Sleep(30 * time.Millisecond) })
		node.requireSteadyState(0.2, maxQuietDelay)
		packetCount := connection.getDeliveredSize() / packetSize
		node.update(func() {
			assert.Less(t, node.pingCount, 10)
			assert.Less(t, node.pollCount, packetCount)
		})
	})
}

// Paced jobs send bursts of random sizes at random times.
func TestBurstsFindTheLinkCapacityWithoutALongQueue(t *testing.T) {
	for _, meanBurstSize := range []float64{0.2e6, 0.8e6, 2e6, 8e6} {
		for _, share := range []float64{0.1, 0.25, 0.5} {
			runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
				node.burstDuration = 1100 * time.Microsecond
				connection, random := node.connect(modelPath{}), rand.New(rand.NewPCG(*linkSeed, 3))
				writer := node.scheduler.NewFlow(connection).NewWriter(node.ctx, ClassPage, connection)
				var sendingTime time.Duration
				node.senders.Go(func() {
					for arrivalTime := time.Now(); node.ctx.Err() == nil; {
						arrivalTime = arrivalTime.Add(time.Duration(random.ExpFloat64() * meanBurstSize / (share * gigabitCapacity) * 1e9))
						time.Sleep(time.Until(arrivalTime))
						start := time.Now()
						for size := int(random.ExpFloat64() * meanBurstSize); size > 0; size -= len(modelPage) {
							_, _ = writer.Write(modelPage[:min(size, len(modelPage))])
						}
						node.update(func() { sendingTime += time.Since(start) })
					}
				})
				node.requireSteadyState(share/2, 4*time.Millisecond)
				deliveredSize := connection.getDeliveredSize()
				node.update(func() { assert.Greater(t, float64(deliveredSize)/sendingTime.Seconds(), 0.8*gigabitCapacity) })
			})
		}
	}
}

func TestTransfersContinueWithoutAnyProof(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.scheduler.SetPinger(func() (isSent, hasPeer bool) { return false, true })
		node.startPages(modelPath{hidesAcknowledgements: true})
		node.requireSteadyState(0.005, maxQuietDelay)
		node.scheduler.SetPinger(node.sendPing)
		time.Sleep(5 * time.Second)
		node.requireSteadyState(0.7, maxQuietDelay)
	})
}

func TestStalledClientDoesNotSlowANodeWithoutPeers(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.scheduler.SetPinger(func() (isSent, hasPeer bool) { return false, false })
		node.startPages(modelPath{isStalled: true})
		node.startSender(ClassPage, modelPath{congestionWindow: 1 << 20}, nil)
		node.requireSteadyState(0.8, maxNoisyDelay)
	})
}

func TestPagesThatWaitInSocketsDoNotInflateTheWindow(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		slowPath := modelPath{extraRoundTripTime: 100 * time.Millisecond, congestionWindow: 32 << 10, hasUnboundedBuffer: true}
		for range 40 {
			node.startSender(ClassPage, slowPath, func() { time.Sleep(4 * time.Second) })
		}
		time.Sleep(500 * time.Millisecond)
		node.startSender(ClassPage, modelPath{}, func() { time.Sleep(200 * time.Millisecond) })
		node.requireSteadyState(0.05, maxQuietDelay)
	})
}

// The repair should get half of the link, but gets 0.2 to 0.45, depending on the order of goroutines.
// That known issue has no expected failure, because no test controls the order.
func TestRepairKeepsAShareOfTheLinkBesideManyPages(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		for range 10 {
			node.startPages(modelPath{})
		}
		repair := node.startSender(ClassRepair, modelPath{isToNode: true}, nil)
		node.requireSteadyState(0.7, 2*maxQuietDelay)
		assert.InDelta(t, 0.35, float64(repair.getDeliveredSize())/10/gigabitCapacity, 0.2)
	})
}

func TestDataOnASharedConnectionWaitsForTheWindow(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.senders.Go(func() {
			for size := minStepSize; node.scheduler.WaitToSend(node.ctx, ClassRepair, size) == nil; size = node.scheduler.GetSendStepSize() {
				node.update(func() { node.enqueueBulk(size) })
			}
		})
		node.requireSteadyState(0.5, maxQuietDelay)
	})
}

func TestWaitingSendersEndWithTheirContextOrTheScheduler(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		node.scheduler.SetPinger(func() (isSent, hasPeer bool) { return false, true })
		require.NoError(t, node.scheduler.WaitToSend(t.Context(), ClassRepair, 1<<20))
		const senderCount = 3
		ctx, cancel := context.WithCancel(t.Context())
		results := make(chan error)
		for _, ctx := range []context.Context{ctx, t.Context()} {
			for range senderCount {
				go func() { results <- node.scheduler.WaitToSend(ctx, ClassPage, 1<<20) }()
			}
			synctest.Wait()
		}
		cancel()
		for range senderCount {
			require.ErrorIs(t, <-results, context.Canceled)
		}
		node.scheduler.Close()
		for range senderCount {
			require.ErrorIs(t, <-results, ErrClosed)
		}
	})
}

func TestDistantClientsFillTheLink(t *testing.T) {
	for _, peerRoundTripTime := range []time.Duration{localRoundTripTime, time.Millisecond, 5 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(fmt.Sprint("peers at ", peerRoundTripTime), func(t *testing.T) {
			runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
				node.peerRoundTripTime = peerRoundTripTime
				node.startPages(modelPath{extraRoundTripTime: 50 * time.Millisecond})
				time.Sleep(5 * time.Second)
				node.requireSteadyState(0.7, maxQuietDelay+peerRoundTripTime*5/4)
			})
		})
	}
}

// TCP holds back most of each page, as during slow start.
func TestManyDistantClientsWithSmallCongestionWindowsFillTheLink(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.peerRoundTripTime = 600 * time.Microsecond
		for range 100 {
			path := modelPath{extraRoundTripTime: 50 * time.Millisecond, congestionWindow: 64 << 10, hasUnboundedBuffer: true}
			node.startSender(ClassPage, path, func() { time.Sleep(700 * time.Millisecond) })
		}
		time.Sleep(5 * time.Second)
		node.requireSteadyState(0.6, maxNoisyDelay)
	})
}

func TestPingsAloneDriveTheWindow(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{hidesAcknowledgements: true})
		node.requireSteadyState(0.7, maxQuietDelay)
	})
}

func TestSlowClientsDoNotHoldTheWindowAgainstAnother(t *testing.T) {
	for name, getPath := range map[string]func(*modelNode) modelPath{
		"stalled": func(*modelNode) modelPath { return modelPath{isStalled: true} },
		"distant": func(*modelNode) modelPath {
			return modelPath{extraRoundTripTime: 100 * time.Millisecond, congestionWindow: 64 << 10}
		},
		"congested": func(n *modelNode) modelPath {
			return modelPath{inboundLink: n.addLink(0.5e6), congestionWindow: 32 << 10}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
				const slowClientCount = 40
				healthy := node.startSender(ClassPage, modelPath{}, nil)
				node.senders.Go(func() {
					for range slowClientCount {
						time.Sleep(100 * time.Millisecond)
						node.startSender(ClassPage, getPath(node), nil)
					}
				})
				node.requireSteadyState(0.75, 2*maxQuietDelay)
				assert.Greater(t, float64(healthy.getDeliveredSize()), 0.55*10*gigabitCapacity)
			})
		})
	}
}

func TestSeveralSendersKeepTheQueueOfOneRecipientShort(t *testing.T) {
	for _, senderCount := range []int{1, 2, 4, 8} {
		runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
			path := modelPath{inboundLink: node.addLink(gigabitCapacity), isToNode: true}
			for range senderCount {
				sender := node.addNode(gigabitCapacity)
				sender.startSender(ClassPage, modelPath{}, func() { time.Sleep(30 * time.Millisecond) })
				sender.startSender(ClassRepair, path, nil)
				time.Sleep(300 * time.Millisecond)
			}
			// The minimum shares of many senders add up.
			path.inboundLink.requireSteadyState(0.6, maxQuietDelay+time.Duration(senderCount+1)*500*time.Microsecond)
		})
	}
}

func TestSendersThatStartTogetherKeepTheQueueOfASlowRecipientShort(t *testing.T) {
	const capacity = 12e6
	for _, senderCount := range []int{1, 4} {
		runWithNode(t, capacity, func(t *testing.T, node *modelNode) {
			path := modelPath{inboundLink: node.addLink(capacity), isToNode: true}
			for range senderCount {
				node.addNode(capacity).startSender(ClassRepair, path, nil)
			}
			utilization, delayP99 := path.inboundLink.measure(time.Second)
			assert.Greater(t, utilization, 0.75)
			assert.Less(t, delayP99, 3*maxQuietDelay)
		})
	}
}

// Proofs are seen only at checks, so a window can be stable at a low rate for a narrow range of round trips.
func TestOneFlowFillsTheLinkAtEveryRoundTripTime(t *testing.T) {
	for _, capacity := range []float64{12e6, gigabitCapacity, 300e6} {
		for _, roundTripTime := range []time.Duration{0, 200, 400, 550, 700, 900, 1200, 1800, 3000, 30_000} {
			roundTripTime *= time.Microsecond
			for _, isToNode := range []bool{false, true} {
				t.Run(fmt.Sprintf("%g B/s, %v, to a node: %t", capacity, roundTripTime, isToNode), func(t *testing.T) {
					runWithNode(t, capacity, func(t *testing.T, node *modelNode) {
						node.startSender(ClassRepair, modelPath{extraRoundTripTime: roundTripTime, isToNode: isToNode}, nil)
						time.Sleep(time.Second + 150*roundTripTime)
						utilization, delayP99 := node.measure(2 * time.Second)
						assert.Greater(t, utilization, 0.55)
						assert.Less(t, delayP99, 2*maxQuietDelay)
					})
				})
			}
		}
	}
}

func TestClientsAndPeersInOtherZonesFillTheLink(t *testing.T) {
	for _, roundTripTime := range []time.Duration{300, 500, 700, 850, 1000, 1300, 2000} {
		roundTripTime *= time.Microsecond
		runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
			node.peerRoundTripTime += roundTripTime
			node.startPages(modelPath{extraRoundTripTime: roundTripTime})
			node.requireSteadyState(0.7, maxQuietDelay+roundTripTime)
		})
	}
}

func TestFlowToANodeKeepsAShareOnANoisyPath(t *testing.T) {
	runWithEachNoise(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.startSender(ClassRepair, modelPath{isToNode: true}, nil)
		time.Sleep(5 * time.Second)
		node.requireSteadyStateUnderNoise(0.7)
	})
}

// sendLargeValue returns once two followers have size bytes each. Each has two fragments in flight.
func (n *modelNode) sendLargeValue(size int) (meanDelay time.Duration) {
	const fragmentSize, slotCount = 32 << 10, 4
	var slots sync.WaitGroup
	fragmentCount := 2 * size / fragmentSize
	for range slotCount {
		slots.Go(func() {
			for range fragmentCount / slotCount {
				n.scheduler.CountLargeWrite(fragmentSize)
				var departureTime time.Time
				n.update(func() {
					departureTime = n.enqueue(fragmentSize)
					meanDelay += n.getQueueDelay() / time.Duration(fragmentCount)
				})
				time.Sleep(time.Until(departureTime) + localRoundTripTime + pongDelay)
			}
		})
	}
	slots.Wait()
	return meanDelay
}

func TestLargeValueDisplacesBulkData(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(t *testing.T, node *modelNode) {
		const valueCount = 20
		node.startPages(modelPath{})
		var meanDelay, meanDuration time.Duration
		for range valueCount {
			time.Sleep(400 * time.Millisecond)
			start := time.Now()
			meanDelay += node.sendLargeValue(1<<20) / valueCount
			meanDuration += time.Since(start) / valueCount
		}
		assert.Less(t, meanDelay, queueDuration)
		assert.Less(t, meanDuration, 24*time.Millisecond)
	})
}

func TestContinuousLargeWritesLeaveBulkDataHalfOfTheLink(t *testing.T) {
	runWithNode(t, gigabitCapacity, func(_ *testing.T, node *modelNode) {
		node.startPages(modelPath{})
		node.senders.Go(func() {
			for node.ctx.Err() == nil {
				node.sendLargeValue(1 << 20)
			}
		})
		node.requireSteadyState(0.45, 2*maxQuietDelay)
	})
}
