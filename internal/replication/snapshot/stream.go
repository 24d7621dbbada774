// Package snapshot transfers a replica's state and records between two nodes, on a connection of
// their own:
//
//  1. The sender writes a header with the state. The receiver reserves the span, and replies with
//     what it has: outdated records of the whole span, or the prefix of an interrupted transfer.
//  2. The sender writes the changes of one of those, and any other records. The receiver stages them in its store.
//  3. The sender writes a trailer. The receiver installs the snapshot durably, and replies.
package snapshot

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// MaxTransfers bounds the snapshots that a node sends at once, and those that it receives.
	MaxTransfers = 4
	// A transfer ends after idleTimeout without progress, or after silentPeerTimeout if the other
	// node has been out of contact meanwhile.
	idleTimeout       = time.Minute
	silentPeerTimeout = 3 * time.Second
	progressInterval  = time.Second
)

// ErrReplicaIsCurrent reports a replica that needs no snapshot. A leader that has truncated the
// entries after the replica's match index has no other way to learn that.
var ErrReplicaIsCurrent = errors.New("the replica has already applied the snapshot's index")

// ErrNeedsOtherSender reports a recipient whose outdated records differ from the sender's. Another replica can show which are wrong.
var ErrNeedsOtherSender = errors.New("the recipient's records differ from the sender's, so it waits for another replica")

// PeerCheck reports whether a node has been in contact on another connection throughout the last period.
// One that has lost power and restarted is in contact again, but has not closed its earlier connections.
type PeerCheck func(nodeID uint64, period time.Duration) bool

// stream is a connection that closes when it stops making progress.
type stream struct {
	conn          *wire.Conn
	stopWatching  context.CancelFunc
	hasProgressed atomic.Bool
	// hasTimedOut is true after idleTimeout.
	hasTimedOut atomic.Bool
}

// openStream takes over conn until ctx ends. isPeerAlive may block.
func openStream(ctx context.Context, conn *wire.Conn, isPeerAlive PeerCheck) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{conn: conn, stopWatching: cancel}
	go func() {
		s.waitForStall(ctx, isPeerAlive)
		s.close()
	}()
	return s
}

func (s *stream) waitForStall(ctx context.Context, isPeerAlive PeerCheck) {
	var idleTime time.Duration
	for idleTime < idleTimeout && wakeup.Sleep(ctx, progressInterval) == nil {
		idleTime += progressInterval
		if s.hasProgressed.Swap(false) {
			idleTime = 0
		}
		if idleTime >= silentPeerTimeout && !isPeerAlive(s.conn.Remote().GetNodeId(), idleTime+progressInterval) {
			return
		}
	}
	s.hasTimedOut.Store(idleTime >= idleTimeout)
}

func (s *stream) close() {
	s.stopWatching()
	_ = s.conn.Close()
}

func (s *stream) Read(p []byte) (int, error) {
	defer s.hasProgressed.Store(true)
	return s.conn.Read(p)
}

func (s *stream) Write(p []byte) (int, error) {
	defer s.hasProgressed.Store(true)
	return s.conn.Write(p)
}

func (s *stream) readMessage(message proto.Message) error {
	defer s.hasProgressed.Store(true)
	return s.conn.ReadMessage(message)
}

func (s *stream) writeMessage(message proto.Message) error {
	defer s.hasProgressed.Store(true)
	return s.conn.WriteMessage(message)
}
