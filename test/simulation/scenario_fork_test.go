package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/test/simulation/simdisk"
)

// These scenarios lose an acknowledged write, so their key is outside the workload's history. No scan runs while it exists.
const forkedKey = "forked"

func init() {
	scenarios["old disks on every node, and the version of a lost write"] = (*injector).checkLostVersion
	scenarios["old disk with its memory, and the return of the lost history"] = (*injector).checkUndeclaredFork
}

// callForkedKey makes a call with a new client, which knows no route of another history.
func (i *injector) callForkedKey(timeout time.Duration, call func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(i.t.Context(), timeout)
	defer cancel()
	c := i.workload.newClient(verifierHost, client.DefaultTimeout, i.machines...)
	defer c.Close()
	for {
		if err := call(ctx, c); !i.workload.isRefusedForWrongClock(ctx, err) {
			return err
		}
	}
}

func (i *injector) putForkedKey(timeout time.Duration, value string, options ...client.WriteOption) (version uint64, err error) {
	err = i.callForkedKey(timeout, func(ctx context.Context, c *client.Client) error {
		version, err = c.Put(ctx, []byte(forkedKey), []byte(value), options...)
		return err
	})
	return version, err
}

// getForkedKey returns "" if the key is absent.
func (i *injector) getForkedKey(timeout time.Duration) (value string, err error) {
	err = i.callForkedKey(timeout, func(ctx context.Context, c *client.Client) error {
		record, err := c.Get(ctx, []byte(forkedKey))
		if value = string(record.Value); errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
	return value, err
}

func (i *injector) deleteForkedKey() error {
	return i.callForkedKey(recoveryTimeout, func(ctx context.Context, c *client.Client) error { return c.Delete(ctx, []byte(forkedKey)) })
}

// checkLostVersion requires that the version of a put that a restore of every disk has lost satisfies no condition.
func (i *injector) checkLostVersion() error {
	if _, err := i.freezeReplicas(); err != nil {
		return err
	}
	images := map[*machine]*simdisk.Disk{}
	for _, m := range i.machines {
		m.stopRandomly()
	}
	for _, m := range i.machines {
		images[m] = m.copyDisk()
		m.start()
	}
	lostVersion, err := i.putForkedKey(recoveryTimeout, "lost")
	if err != nil {
		return fmt.Errorf("put before the restore: %w", err)
	}
	i.invariants.Stop()
	for _, m := range i.machines {
		m.cutPower()
		m.replaceDisk(images[m])
	}
	i.invariants.Restart()
	startMachines(i.machines)
	if _, err := i.putForkedKey(recoveryTimeout, "later"); err != nil {
		return fmt.Errorf("put after the restore: %w", err)
	}
	if _, err := i.putForkedKey(recoveryTimeout, "stale", client.IfVersion(lostVersion)); !errors.Is(err, client.ErrConditionFailed) {
		return errors.Join(fmt.Errorf("a condition on the lost version %d has not failed", lostVersion), err)
	}
	return i.deleteForkedKey()
}

// checkUndeclaredFork resumes a voter from an image with its boot marker. If no witness notices, it then serves with an outdated voter, and
// without a put that only a stopped one has. Once that returns, the partition must stop, and a recovery must keep the later put.
func (i *injector) checkUndeclaredFork() error {
	status, err := i.freezeReplicas()
	if err != nil {
		return err
	}
	voters := i.listVoters(status, forkedKey)
	newer, resumed, lagging := i.divideVoters(voters)
	time.Sleep(2 * time.Second) // Every replica then has every write.
	image, markers := resumed.disk.CloneWithCache(), resumed.markers.Clone()
	runForEach(lagging, (*machine).kill)
	if _, err := i.putForkedKey(failoverTimeout, "lost"); err != nil {
		return fmt.Errorf("put beside a dead node: %w", err)
	}
	// The sync of the second put stores the commit index of the first.
	if _, err := i.putForkedKey(failoverTimeout, "lost"); err != nil {
		return fmt.Errorf("put beside a dead node: %w", err)
	}
	time.Sleep(time.Second)
	i.invariants.Stop()
	runForEach(newer, (*machine).kill)
	resumed.kill()
	resumed.replaceDisk(image)
	resumed.markers = markers
	startMachines(append([]*machine{resumed}, lagging...))
	value, err := i.getForkedKey(resumeTimeout)
	isForked := err == nil && value == ""
	if isForked {
		i.count("undeclared forks")
		if _, err := i.putForkedKey(recoveryTimeout, "later"); err != nil {
			return fmt.Errorf("put after the resume: %w", err)
		}
		time.Sleep(time.Second)
	}
	startMachines(newer)
	if err := i.recoverForks(status, isForked); err != nil {
		return err
	}
	i.invariants.Restart()
	// The recovery orders the histories by their leaders' clocks.
	isOrdered := !isForked || !slices.ContainsFunc(voters, (*machine).hasWrongClock)
	expected := map[bool]string{false: "lost", true: "later"}[isForked]
	if value, err = i.getForkedKey(recoveryTimeout); err != nil || value == "" || (isOrdered && value != expected) {
		return errors.Join(fmt.Errorf("the key has the value %q, expected %q", value, expected), err)
	}
	return i.deleteForkedKey()
}

// recoverForks runs the recovery that the status asks for. Other partitions than that of forkedKey can fork too.
func (i *injector) recoverForks(before *admin.Status, isKeyForked bool) error {
	time.Sleep(detectionTimeout)
	status, err := i.admin.GetStatus(i.t.Context())
	if err != nil {
		return err
	}
	isReported := slices.ContainsFunc(status.Problems, func(p health.Problem) bool { return p.Kind == health.KindForked })
	if isKeyForked {
		if value, err := i.getForkedKey(resumeTimeout); err == nil || !isReported {
			return fmt.Errorf("a partition with two histories has not stopped: a get gives %q and the error %v, and the problems are %v", value, err, status.Problems) //nolint:errorlint // err may be nil.
		}
	}
	if !isReported {
		return nil
	}
	if err := i.recoverCluster(i.t.Context(), i.machines, admin.RecoverOptions{Confirm: i.acceptOnlyAbsent(before)}); err != nil {
		return fmt.Errorf("recover: %w", err)
	}
	return nil
}
