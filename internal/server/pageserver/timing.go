package pageserver

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// minNoticeInterval bounds the work that a waiting request can cause.
	minNoticeInterval = 100 * time.Millisecond
	// sendMeterDecay is the weight that the earlier pages keep with each page.
	sendMeterDecay = 7.0 / 8
)

// sendMeter measures how fast the node sends a page to a client that keeps up. It is safe for concurrent use.
type sendMeter struct {
	mutex                sync.Mutex
	durationSum, sizeSum float64
}

func (m *sendMeter) addPage(size int, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.durationSum, m.sizeSum = sendMeterDecay*m.durationSum+float64(duration), sendMeterDecay*m.sizeSum+float64(size)
}

// estimateDuration does not extrapolate from smaller pages, whose time is mostly a fixed cost.
func (m *sendMeter) estimateDuration(size int) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sizeSum == 0 {
		return 0
	}
	return time.Duration(m.durationSum * min(float64(size)/m.sizeSum, 1))
}

// estimateServiceTime returns PageHeader.ServiceTime for the page that has just been built.
func (b *pageBuild) estimateServiceTime() time.Duration {
	serviceTime := b.buildTime.Sub(b.startTime) - b.queueTime
	if !b.isLocal {
		serviceTime += b.sends.estimateDuration(b.body.Size())
	}
	return max(serviceTime, 1)
}

// recordSendTime follows the last byte of the page.
func (b *pageBuild) recordSendTime() {
	if b.class == admission.ClassPage {
		b.sends.addPage(b.body.Size(), time.Since(b.buildTime)-b.clientWaitTime)
	}
}

// startNotices tells the client, as often as it has asked, that its request waits on a node that works.
// Nothing else may write to the connection until stop has returned.
func (c *connection) startNotices() (stop func()) {
	if c.request.NoticeIntervalMs == 0 {
		return func() {}
	}
	startTime, interval := time.Now(), max(time.Duration(c.request.NoticeIntervalMs)*time.Millisecond, minNoticeInterval)
	ctx, cancel := context.WithCancel(context.Background())
	isDone := make(chan struct{})
	timer := time.AfterFunc(interval, func() {
		defer close(isDone)
		for err := ctx.Err(); err == nil; err = wakeup.Sleep(ctx, interval) {
			notice := &pb.PageHeader{IsQueued: true, QueueTime: int64(time.Since(startTime))}
			if errors.Join(c.conn.SetWriteDeadline(time.Now().Add(stallTimeout)), c.conn.WriteMessage(notice)) != nil {
				_ = c.conn.Close()
				return
			}
		}
	})
	return func() {
		cancel()
		if !timer.Stop() {
			<-isDone
		}
	}
}
