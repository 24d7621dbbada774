package simulation

import (
	"fmt"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/checker"
)

func init() { scenarios["absence that outlasts the logs"] = (*injector).checkAbsenceBeyondTheLogs }

// checkAbsenceBeyondTheLogs makes a node need incremental snapshots, and compares its replicas with the others.
func (i *injector) checkAbsenceBeyondTheLogs() error {
	if _, err := i.freezePlacement(); err != nil {
		return err
	}
	const purgeAfter = 4 * time.Second
	if err := i.admin.SetSetting(i.t.Context(), "purge-after", purgeAfter.String()); err != nil {
		return err
	}
	if err := i.checkService(recoveryTimeout); err != nil {
		return err
	}
	absent := i.shuffleMachines()[0]
	absent.stopRandomly()
	w := i.workload
	c := w.newClient(verifierHost, client.DefaultTimeout, i.listOtherMachines(absent)...)
	defer c.Close()
	if err := w.writeBatch(i.t.Context(), c, w.churnKeys, checker.Put, checker.Delete); err != nil && !w.isRefusedForWrongClock(i.t.Context(), err) {
		return fmt.Errorf("write while %s is stopped: %w", absent.name, err)
	}
	time.Sleep(3 * purgeAfter)
	absent.start()
	// This precedes any further write, which would replace a wrong record.
	if err := i.waitUntilHealthy(recoveryTimeout, func() {}); err != nil {
		return err
	}
	if err := i.compareReplicas(); err != nil {
		return err
	}
	return i.admin.SetSetting(i.t.Context(), "purge-after", i.config.Settings["purge-after"])
}
