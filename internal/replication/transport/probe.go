package transport

import "time"

// PingNextPeer pings the next connected peer that has no unanswered ping, for Config.ObservePong, and reports whether
// any peer is connected. It does not block, and dials no peer.
func (t *Transport) PingNextPeer() (isSent, hasPeer bool) {
	t.mu.Lock()
	peers := t.peerList
	t.mu.Unlock()
	for range peers {
		isConnected, isPinged := peers[t.probeCount.Add(1)%uint64(len(peers))].tryPing()
		if isPinged {
			return true, true
		}
		hasPeer = hasPeer || isConnected
	}
	return false, hasPeer
}

func (p *peer) tryPing() (isConnected, isPinged bool) {
	p.mu.Lock()
	// These pings must not keep the connection with a former neighbor open.
	isConnected = len(p.streams) > 0 && time.Since(p.flushTime) <= pingInterval
	if !isConnected || p.streams[0].isAwaitingPong {
		p.mu.Unlock()
		return isConnected, false
	}
	s := p.streams[0]
	s.schedulePingLocked(0)
	p.mu.Unlock()
	s.sender.Flush()
	return true, true
}
