package connlimit

import (
	"time"
)

const (
	// IdleTimeout exceeds the time for which a request waits without traffic.
	IdleTimeout = 15 * time.Second
	// A caller sends its first bytes as soon as it has connected, and the next within a round trip.
	firstByteTimeout = 100 * time.Millisecond
	roundTripTimeout = time.Second

	// maxPeerCount admits the calls and the Raft stream of each node of the largest cluster, twice.
	maxPeerCount     = 4096
	maxOperatorCount = 128
	maxProbeCount    = 64
)

// Set holds the limiters of one node.
type Set struct {
	// Handshakes counts the connections to --listen whose class is not known yet.
	Handshakes *Limiter
	// Peers, Operators and Clients count the connections of nodes, administrative commands and Go clients.
	Peers, Operators, Clients *Limiter
	// Gateway counts HTTP and gRPC connections, and Probes the HTTP connections beyond those, which
	// get one response.
	Gateway, Probes *Limiter
}

// NewSet divides half of descriptorLimit among the classes. The other half remains for files and
// outgoing connections. maxClientCount is what memory allows for Clients, and for Gateway.
func NewSet(descriptorLimit, maxClientCount int) *Set {
	const shareCount = 128
	// The runtime sets the soft limit to one less than the hard one, so the size of a share is rounded up.
	shareSize := (descriptorLimit-1)/shareCount + 1
	computeLimit := func(shares, maxCount int) int { return max(min(shareSize*shares, maxCount), 1) }
	return &Set{
		Handshakes: New(Config{Limit: computeLimit(5, maxClientCount/4), IdleTimeout: roundTripTimeout, InitialTimeout: firstByteTimeout}),
		Peers:      New(Config{Limit: computeLimit(24, maxPeerCount), IdleTimeout: IdleTimeout}),
		Operators:  New(Config{Limit: computeLimit(2, maxOperatorCount), IdleTimeout: roundTripTimeout}),
		Clients:    New(Config{Limit: computeLimit(16, maxClientCount), IdleTimeout: IdleTimeout}),
		Gateway:    New(Config{Limit: computeLimit(16, maxClientCount), IdleTimeout: IdleTimeout}),
		Probes:     New(Config{Limit: computeLimit(1, maxProbeCount), IdleTimeout: roundTripTimeout, InitialTimeout: firstByteTimeout}),
	}
}
