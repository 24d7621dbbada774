package clusterclock

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// maxSampleCount nodes are asked at first, so two wrong clocks do no harm, and the cost does not depend on the size of the cluster.
	maxSampleCount = 5
	// Clocks within agreementMargin of each other end the measurement if they are a majority.
	agreementMargin = 50 * time.Millisecond
	// After each hedgeDelay one more node is asked, or the answers of a majority suffice although they differ.
	hedgeDelay = 250 * time.Millisecond
	// The answers of a minority suffice minorityTimeout after the first.
	minorityTimeout = 2 * time.Second
)

var errNoNodes = errors.New("no node is known")

// Measure returns prior, adjusted to the median of the times that fetchTime returns for the first few of nodes that answer.
// hasMajority is false if at most half of the intended samples have arrived. It fails only without any.
func Measure[Node any](ctx context.Context, prior Clock, nodes []Node,
	fetchTime func(context.Context, Node) (time.Time, error)) (clock Clock, hasMajority bool, err error) {
	type answer struct {
		Sample
		err error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, pendingCount, sampleCount := make(chan answer, len(nodes)), 0, min(len(nodes), maxSampleCount)
	askNextNode := func() {
		if len(nodes) == 0 || ctx.Err() != nil {
			return
		}
		node := nodes[0]
		nodes, pendingCount = nodes[1:], pendingCount+1
		go func() {
			sendTime := time.Now()
			nodeTime, err := fetchTime(ctx, node)
			answers <- answer{Sample{nodeTime, sendTime, time.Now()}, err}
		}()
	}
	for range sampleCount {
		askNextNode()
	}
	ticker := time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	var samples []Sample
	for isDone := false; !isDone && pendingCount > 0; {
		select {
		case next := <-answers:
			if pendingCount--; next.err != nil {
				err = next.err
				askNextNode()
			} else {
				samples = append(samples, next.Sample)
				isDone = prior.hasAgreement(samples, sampleCount/2+1)
			}
		case <-ticker.C:
			if isDone = len(samples) > sampleCount/2 || (len(samples) > 0 && time.Since(samples[0].ReceiveTime) >= minorityTimeout); !isDone {
				askNextNode()
			}
		}
	}
	if len(samples) == 0 {
		return prior, false, cmp.Or(err, ctx.Err(), errNoNodes)
	}
	return prior.Adjust(samples...), len(samples) > sampleCount/2, nil
}

// hasAgreement reports whether at least minCount of samples can be within agreementMargin of each other.
func (c Clock) hasAgreement(samples []Sample, minCount int) bool {
	return slices.ContainsFunc(samples, func(sample Sample) bool {
		offset, _ := c.computeOffsets(sample)
		count := 0
		for _, other := range samples {
			if minOffset, maxOffset := c.computeOffsets(other); minOffset <= offset && offset <= maxOffset+agreementMargin {
				count++
			}
		}
		return count >= minCount
	})
}
