package simulation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/feature"
)

const upgradeDuration = 15 * time.Second

// upgradeFaults keep every disk and every member, so that each disk must have stored the level.
var upgradeFaults = []string{"crash", "graceful restart", "pause", "failed syncs", "network partition", "connection resets"}

func init() {
	scenarios["upgrade with rollbacks"] = (*injector).checkUpgrade
	requireScenario("upgrade with rollbacks")
}

// checkUpgrade starts a second cluster at level 2, and upgrades and rolls back its nodes under load
// and faults. Once the level is active, no member's disk may open at level 2.
func (i *injector) checkUpgrade() error {
	s := i.newSecondCluster("upgraded", upgradeFaults)
	defer i.stopSecondCluster(s)
	s.config.Replicas = threeReplicas
	for _, m := range s.machines {
		m.maxFeatureLevel = feature.Level2
	}
	if err := s.startCluster(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), upgradeDuration)
	defer cancel()
	var actors sync.WaitGroup
	s.workload.start(ctx, &actors)
	actors.Go(func() { s.runAdministrator(ctx, s.config.AdminInterval) })
	var rollout errgroup.Group
	rollout.Go(func() error { return s.runRollout(ctx) })
	s.injectFaults(ctx)
	actors.Wait()
	if err := rollout.Wait(); err != nil {
		return err
	}
	for _, m := range s.machines {
		if m.maxFeatureLevel == feature.Level2 {
			upgradeBinary(m)
		}
	}
	if err := s.checkRecovery(recoveryTimeout, func() {}); err != nil {
		return err
	}
	for _, violation := range s.workload.checkHistory() {
		s.reportFailure("upgraded cluster: %v", violation)
	}
	_, err := newInjector(s).waitForStatus(recoveryTimeout, "the feature level has risen", isAtNewestLevel)
	return err
}

func isAtNewestLevel(status *admin.Status) bool { return status.FeatureLevel == uint32(feature.Newest) }

// runRollout upgrades one machine at a time. With the last, it stops another for a rollback, which races with the rise of the level.
func (s *simulation) runRollout(ctx context.Context) error {
	for sleep(ctx, drawDuration(s.random, 2*time.Second)) {
		outdated := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.maxFeatureLevel == feature.Newest })
		if len(outdated) > 0 {
			upgradeBinary(pick(s.random, outdated...))
		}
		if len(outdated) > 1 {
			continue
		}
		if err := s.rollBackBinary(ctx, pick(s.random, s.machines...)); err != nil {
			return err
		}
	}
	return nil
}

func upgradeBinary(m *machine) {
	if m.reservation.TryLock() {
		defer m.reservation.Unlock()
		m.restartIfExited()
		m.stopRandomly()
		m.maxFeatureLevel = feature.Newest
		m.start()
	}
}

// rollBackBinary keeps the newer binary if the disk refuses the older one.
func (s *simulation) rollBackBinary(ctx context.Context, m *machine) error {
	if !m.reservation.TryLock() {
		return nil
	}
	defer m.reservation.Unlock()
	m.restartIfExited()
	m.stopRandomly()
	defer m.start()
	sleep(ctx, drawDuration(s.random, 4*time.Second))
	status, statusErr := s.admin.GetStatus(s.t.Context())
	releaseHooks := &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level2) }}
	_, err := identity.Open(identity.Config{FS: m.copyDisk(), Directory: dataDirectory + "/v1/member", Hooks: releaseHooks})
	switch {
	case err != nil:
		s.count("rollbacks refused")
	case statusErr == nil && isAtNewestLevel(status):
		return fmt.Errorf("the cluster uses level %d, and the disk of %s opens at level 2", status.FeatureLevel, m.name)
	default:
		s.count("rollbacks")
		m.maxFeatureLevel = feature.Level2
	}
	return nil
}
