package rpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// endpointGracePeriod is how long a new client waits for its other endpoints after a majority has
// answered. A minority may be stale, so without a majority the client waits for every handshake to end.
const endpointGracePeriod = 500 * time.Millisecond

const (
	endpointRetryDelay = 250 * time.Millisecond
	// endpointWatchDelay separates the handshakes with an endpoint that has not answered since the cluster was selected.
	endpointWatchDelay = time.Second
)

var errNoCluster = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node belongs to no cluster yet; a new cluster needs `telwick cluster init`")

// endpointIdentity is the result of one handshake.
type endpointIdentity struct {
	endpoint, clusterID string
	err                 error
}

// checkSameCluster returns WRONG_CLUSTER if other has answered for another cluster than e.
func (e endpointIdentity) checkSameCluster(other endpointIdentity) error {
	if other.clusterID == "" || other.clusterID == e.clusterID {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the endpoints belong to different clusters: %s to cluster %s, and %s to cluster %s",
		e.endpoint, e.clusterID, other.endpoint, other.clusterID)
}

// SuspendTimeoutFunc stops the caller's timeout while a new client, which has the answer of one endpoint,
// waits for the others. wire.DialTimeout bounds that wait. A lookup calls it at most once, synchronously.
type SuspendTimeoutFunc func() (restartTimeout func())

// selectCluster connects to all endpoints at once, and selects their cluster if they agree. With
// DiscoveryConfig.ClusterID, the nodes of other clusters refuse the connection, so one answer suffices.
// It returns the endpoint that answered first. suspendTimeout may be nil.
func (d *Discovery) selectCluster(ctx context.Context, suspendTimeout SuspendTimeoutFunc) (string, error) {
	if err := ValidateEndpoints(d.config.Endpoints); err != nil {
		return "", err
	}
	if len(d.config.Endpoints) == 1 {
		return d.config.Endpoints[0], nil
	}
	identities := d.identifyEndpoints()
	first, failures, err := waitForFirstIdentity(ctx, identities)
	if err == nil && d.config.ClusterID == "" {
		if suspendTimeout != nil {
			restartTimeout := suspendTimeout()
			defer restartTimeout()
		}
		err = d.waitForConflict(first, failures, identities)
	}
	if err != nil {
		return "", err
	}
	return first.endpoint, d.CheckClusterID(first.clusterID)
}

// identifyEndpoints returns a channel with one result for each endpoint, which closes after the last.
// While a silent endpoint delays the first round, it tries the failed ones again: they may be restarting.
func (d *Discovery) identifyEndpoints() <-chan endpointIdentity {
	identities := make(chan endpointIdentity, len(d.config.Endpoints))
	go func() {
		defer close(identities)
		retryCtx, stopRetries := context.WithCancel(d.lifetime)
		defer stopRetries()
		var finishedCount, answerCount atomic.Int64
		CallEach(d.config.Endpoints, func(endpoint string) (struct{}, error) {
			identity := identifyEndpoint(d.lifetime, d.endpointDialer, endpoint)
			if finishedCount.Add(1) == int64(len(d.config.Endpoints)) {
				stopRetries()
			}
			for identity.err != nil && pb.ToError(identity.err).IsRetryable() && wakeup.Sleep(retryCtx, endpointRetryDelay) == nil {
				if retried := identifyEndpoint(retryCtx, d.endpointDialer, endpoint); retried.err == nil {
					identity = retried
				}
			}
			if identity.err == nil && (d.config.ClusterID != "" || d.isMajority(int(answerCount.Add(1)))) {
				stopRetries()
			}
			identities <- identity
			return struct{}{}, nil
		})
	}()
	return identities
}

func identifyEndpoint(ctx context.Context, dialer *wire.Dialer, endpoint string) endpointIdentity {
	conn, err := dialer.Dial(ctx, wire.Target{Address: endpoint}, pb.Channel_CHANNEL_CALL)
	if err != nil {
		return endpointIdentity{endpoint: endpoint, err: err}
	}
	defer conn.Close()
	if conn.Remote().ClusterId == "" {
		return endpointIdentity{endpoint: endpoint, err: fmt.Errorf("connect to %s: %w", endpoint, errNoCluster)}
	}
	return endpointIdentity{endpoint: endpoint, clusterID: conn.Remote().ClusterId}
}

// waitForFirstIdentity returns the first success, and the failures before it. If there is none, a refusal takes precedence over
// a retryable error, because a dead endpoint must not hide a wrong certificate. But one of another
// cluster is only named, since the dead endpoint may be the one of the expected cluster.
func waitForFirstIdentity(ctx context.Context, identities <-chan endpointIdentity) (first endpointIdentity, failures []endpointIdentity, err error) {
	var retryable, refusal error
	for isOpen := true; isOpen; {
		var identity endpointIdentity
		select {
		case identity, isOpen = <-identities:
		case <-ctx.Done():
			isOpen, retryable = false, cmp.Or[error](retryable, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no endpoint has answered"))
		}
		switch {
		case !isOpen:
		case identity.err == nil:
			return identity, failures, nil
		case pb.ToError(identity.err).IsRetryable():
			retryable, failures = identity.err, append(failures, identity)
		default:
			refusal = cmp.Or(refusal, identity.err)
		}
	}
	if retryable != nil && pb.HasCode(refusal, pb.Code_CODE_WRONG_CLUSTER) {
		return first, nil, fmt.Errorf("%w; %s", retryable, refusal.Error())
	}
	return first, nil, cmp.Or(refusal, retryable)
}

func (d *Discovery) isMajority(endpointCount int) bool {
	return 2*endpointCount > len(d.config.Endpoints)
}

// waitForConflict compares the remaining identities with first. It returns nil endpointGracePeriod after
// a majority of the endpoints has agreed, and continues in the background.
func (d *Discovery) waitForConflict(first endpointIdentity, failures []endpointIdentity, identities <-chan endpointIdentity) error {
	var graceEnd <-chan time.Time
	for agreedCount, isWaiting := 1, true; isWaiting; {
		if graceEnd == nil && d.isMajority(agreedCount) {
			graceEnd = time.After(endpointGracePeriod)
		}
		var identity endpointIdentity
		select {
		case identity, isWaiting = <-identities:
		case <-graceEnd:
			isWaiting = false
		}
		switch err := first.checkSameCluster(identity); {
		case err != nil:
			return err
		case identity.err != nil:
			failures = append(failures, identity)
		default:
			agreedCount++
		}
	}
	if d.config.OnConflict == nil {
		return nil
	}
	for _, identity := range failures {
		go d.watchEndpoint(first, identity)
	}
	go func() {
		for identity := range identities {
			go d.watchEndpoint(first, identity)
		}
	}()
	return nil
}

// watchEndpoint repeats the handshake that has yielded identity until it succeeds, and reports a conflict with first.
// It ends with the client, or once the directory shows that the endpoint belongs to the selected cluster.
func (d *Discovery) watchEndpoint(first, identity endpointIdentity) {
	isAtEndpoint := func(node *pb.NodeRecord) bool { return node.Address == identity.endpoint && !node.IsRemoved() }
	for identity.err != nil && pb.ToError(identity.err).IsRetryable() {
		if wakeup.Sleep(d.lifetime, endpointWatchDelay) != nil || slices.ContainsFunc(d.Table.ListNodes(), isAtEndpoint) {
			return
		}
		identity = identifyEndpoint(d.lifetime, d.endpointDialer, identity.endpoint)
	}
	if err := first.checkSameCluster(identity); err != nil {
		d.config.OnConflict(err)
	}
}
