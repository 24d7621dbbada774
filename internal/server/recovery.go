package server

import (
	"context"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/control/recovery"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/node"
)

// openRecovery can change the node's timeline and cluster ID, so it precedes every connection.
func (i *instance) openRecovery() (err error) {
	config := i.server.config
	i.recovery, err = recovery.Open(recovery.Config{
		Member: i.member, Seeds: config.Join, Network: config.Network, TLS: i.server.clientTLS, Hooks: config.Hooks, Logger: config.Logger,
	}, func(plan *pb.RecoveryPlan) error {
		return node.ApplyPlan(i.engine, i.log, i.member.Identity().NodeId, plan, config.Logger)
	})
	if err == nil {
		i.addCloser(i.recovery.Close)
	}
	return err
}

// runningReplicas implements recovery.Replicas.
type runningReplicas struct {
	*node.Node
	stopMember context.CancelFunc
}

func (r runningReplicas) Seal() (*pb.SealReport, error) {
	r.stopMember()
	return r.Node.Seal()
}

// storedReplicas implements recovery.Replicas for a node that is sealed from its start.
type storedReplicas struct {
	getReport func() (*pb.SealReport, error)
}

func newStoredReplicas(config node.Config) storedReplicas {
	return storedReplicas{chanlock.OnceValues(func() (*pb.SealReport, error) { return node.ReportStoredSpans(config) })}
}

func (r storedReplicas) ReportSpans(context.Context) (*pb.SealReport, error) { return r.getReport() }
func (r storedReplicas) Seal() (*pb.SealReport, error)                       { return r.getReport() }
func (r storedReplicas) ListReplicas() []*pb.ReplicaReport                   { return nil }
