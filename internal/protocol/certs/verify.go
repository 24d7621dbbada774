package certs

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"sync"
	"time"
)

// maxCachedVerifications exceeds the connections of a node.
const maxCachedVerifications = 32768

// verificationCache holds the time until which each peer's certificate is valid under one set of
// CAs, so that checking every open connection each second verifies no signature.
type verificationCache struct {
	mu       sync.Mutex
	expiries map[verificationKey]time.Time
}

type verificationKey struct {
	fingerprint [sha256.Size]byte
	dnsName     string
	usage       x509.ExtKeyUsage
}

func (c *verificationCache) isValid(key verificationKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.expiries[key])
}

func (c *verificationCache) add(key verificationKey, expiry time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.expiries == nil || len(c.expiries) == maxCachedVerifications {
		c.expiries = map[verificationKey]time.Time{}
	}
	c.expiries[key] = expiry
}

// verifyPeer checks that presented[0] is valid now, under the CAs of c.
func (c *credentials) verifyPeer(presented []*x509.Certificate, dnsName string, usage x509.ExtKeyUsage) error {
	key := verificationKey{sha256.Sum256(presented[0].Raw), dnsName, usage}
	if c.verifiedPeers.isValid(key) {
		return nil
	}
	chain, err := verifyChain(presented, c.authorities, dnsName, usage)
	if err == nil {
		c.verifiedPeers.add(key, getChainExpiry(chain))
	}
	return err
}

func getChainExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
