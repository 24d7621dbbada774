package simulation

import (
	"context"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// recoverCluster runs `cluster recover` through machines, as a new process.
func (s *simulation) recoverCluster(ctx context.Context, machines []*machine, options admin.RecoverOptions) error {
	operator := s.newAdmin("operator-of-recoveries", machines...)
	defer operator.Close()
	s.hasRunRecovery.Store(true)
	result, err := operator.RecoverCluster(ctx, options)
	s.logger.Info("admin recover ended", "result", formatJSON(result), "error", err)
	if result == nil {
		return err
	}
	s.count("admin recover")
	for _, interval := range result.Intervals {
		s.count("recovered intervals with quorum " + interval.Quorum)
	}
	if options.CreatesCluster {
		s.count("admin recover --new-cluster-id")
		s.adoptClusterID(result.ClusterID)
	}
	return err
}

// recoverWithEitherClusterID follows the runbook: it passes --new-cluster-id if the command asks for it.
// No client or other operator may be running.
func (s *simulation) recoverWithEitherClusterID(confirm func(*admin.RecoveryResult) error) error {
	err := s.recoverCluster(s.t.Context(), s.machines, admin.RecoverOptions{Confirm: confirm})
	if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
		err = s.recoverCluster(s.t.Context(), s.machines, admin.RecoverOptions{Confirm: confirm, CreatesCluster: true})
	}
	return err
}

// adoptClusterID takes the steps that the command prints: it restarts the clients, and the empty nodes under the new name.
func (s *simulation) adoptClusterID(clusterID string) {
	s.clusterID = clusterID
	s.admin.Close()
	s.admin = s.newAdmin("admin", s.machines...)
	s.workload.close()
	s.workload.connectClients()
	for _, m := range s.machines {
		if m.process != nil && m.readClusterID() != clusterID {
			m.wipe()
		}
	}
}

// readClusterID returns the cluster ID on the disk of m, or "".
func (m *machine) readClusterID() string {
	store := openIdentity(m.disk)
	if store == nil {
		return ""
	}
	// A node that has yet to apply its plan has the former ID.
	change := &pb.TimelineChange{}
	if store.ReadFile("timeline-change", change) == nil && change.Reference != nil {
		return change.Reference.NextClusterId
	}
	return store.GetClusterID()
}

// wipe restarts m on an empty disk.
func (m *machine) wipe() {
	m.crash(crashKill)
	m.replaceDisk(m.newEmptyDisk())
	m.start()
}

// acceptOnlyAbsent returns an operator's confirmation, which is refused if the node of another machine would be left out.
func (s *simulation) acceptOnlyAbsent(status *admin.Status, absent ...*machine) func(*admin.RecoveryResult) error {
	return func(preview *admin.RecoveryResult) error {
		for _, m := range s.machines {
			if !slices.Contains(absent, m) && slices.Contains(preview.AbsentNodeIDs, m.findNode(status).ID) {
				return fmt.Errorf("%s would be absent", m.name)
			}
		}
		return nil
	}
}
