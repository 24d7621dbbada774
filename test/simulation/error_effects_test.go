package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
)

const (
	// One in errorEffectSeedInterval seeds runs checkErrorEffects.
	errorEffectSeedInterval = 8
	errorEffectRoundCount   = 8
	errorEffectHoldCount    = 16
	// unmergedPutCount is the number of requests that a client has in flight for one partition before it merges puts.
	unmergedPutCount = 48
	mergedPutCount   = 3
	mergedPutPrefix  = heldPrefix + "-merged}/"
)

func init() {
	requiredCounters = append(requiredCounters, "hold changes without effect", "merged puts refused by a hold")
}

func claimsNoEffect(err error) bool { return err != nil && !errors.Is(err, client.ErrOutcomeUnknown) }

// checkErrorEffects makes the cluster read-only during hold changes and merged puts, and compares their errors with the final state.
func (i *injector) checkErrorEffects() error {
	ctx, c := i.t.Context(), i.workload.newClient(verifierHost, client.DefaultTimeout, i.machines...)
	defer c.Close()
	if err := c.AddHolds(ctx, client.Hold{Case: "merged", Prefix: []byte(mergedPutPrefix)}); err != nil {
		return err
	}
	for round := range errorEffectRoundCount {
		addedCase, removedCase, key := fmt.Sprint("added-", round), fmt.Sprint("removed-", round), fmt.Append(nil, mergedPutPrefix, round)
		if err := c.AddHolds(ctx, newSpreadHolds(removedCase)...); err != nil {
			return err
		}
		var addErr, removalErr error
		putErrs := make([]error, mergedPutCount)
		err := i.runBesideReadOnlyChange(ctx,
			func() { addErr = c.AddHolds(ctx, newSpreadHolds(addedCase)...) },
			func() { _, removalErr = c.RemoveHolds(ctx, removedCase) },
			func() { putConcurrently(ctx, c, key, putErrs) })
		if err := cmp.Or(err, i.checkHoldCount(ctx, c, addedCase, addErr, 0), i.checkHoldCount(ctx, c, removedCase, removalErr, errorEffectHoldCount),
			i.checkMergedPuts(ctx, c, key, putErrs)); err != nil {
			return err
		}
	}
	_, err := c.RemoveHolds(ctx, "merged")
	return err
}

func newSpreadHolds(caseID string) (holds []client.Hold) {
	for index := range errorEffectHoldCount {
		holds = append(holds, client.Hold{Case: caseID, Key: fmt.Append(nil, heldPrefix, "-", index, "}")})
	}
	return holds
}

// runBesideReadOnlyChange starts each of calls at a random time around the start of read-only mode, which it then ends.
func (i *injector) runBesideReadOnlyChange(ctx context.Context, calls ...func()) error {
	var callers errgroup.Group
	callers.Go(func() error { return i.admin.SetSetting(ctx, "read-only", "on") })
	for _, call := range calls {
		callers.Go(func() error {
			time.Sleep(drawDuration(i.random, 12*i.config.Network.MaxDelay))
			call()
			return nil
		})
	}
	return cmp.Or(callers.Wait(), i.admin.SetSetting(ctx, "read-only", "off"))
}

// putConcurrently sets each of errs to the error of a put of key, with its index as the value. The client merges those puts.
func putConcurrently(ctx context.Context, c *client.Client, key []byte, errs []error) {
	var callers sync.WaitGroup
	for range unmergedPutCount {
		callers.Go(func() { _, _ = c.Put(ctx, []byte(mergedPutPrefix), nil, client.IfVersion(1)) })
	}
	time.Sleep(time.Nanosecond)
	for index := range errs {
		callers.Go(func() { _, errs[index] = c.Put(ctx, key, fmt.Append(nil, index)) })
	}
	callers.Wait()
}

// checkHoldCount removes the case. If changeErr claims no effect, it must have unchangedCount holds.
func (i *injector) checkHoldCount(ctx context.Context, c *client.Client, caseID string, changeErr error, unchangedCount int) error {
	count, err := c.RemoveHolds(ctx, caseID)
	if err != nil || !claimsNoEffect(changeErr) {
		return err
	}
	i.count("hold changes without effect")
	if count != unchangedCount {
		return fmt.Errorf("case %s has %d holds instead of %d, after an error that claims no effect: %w", caseID, count, unchangedCount, changeErr)
	}
	return nil
}

func (i *injector) checkMergedPuts(ctx context.Context, c *client.Client, key []byte, putErrs []error) error {
	record, err := c.Get(ctx, key)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for index, putErr := range putErrs {
		if isStored := string(record.Value) == fmt.Sprint(index); (isStored && claimsNoEffect(putErr)) || (!isStored && putErr == nil) {
			return fmt.Errorf("%s has the value %q, after the put of %d has returned %v", key, record.Value, index, putErr) //nolint:errorlint // It can be nil.
		}
		if claimsNoEffect(putErr) && errors.Is(putErr, client.ErrHeld) {
			i.count("merged puts refused by a hold")
			if err != nil {
				return fmt.Errorf("%s is absent, after a put has returned: %w", key, putErr)
			}
		}
	}
	return nil
}
