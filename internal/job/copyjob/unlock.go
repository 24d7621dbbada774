package copyjob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// maxLockAttempts bounds the rounds of a change of locks that another process changes too.
const maxLockAttempts = 10

// Unlock ends every held lock of cluster, and returns the names of their jobs.
func Unlock(ctx context.Context, cluster *kvclient.Client) (jobNames []string, err error) {
	for range maxLockAttempts {
		locks, _, err := cluster.FetchLocks(ctx, position.All())
		held := slices.DeleteFunc(locks, func(lock *pb.WriteLock) bool { return !lock.IsHeld() })
		if err != nil || len(held) == 0 {
			slices.Sort(jobNames)
			return slices.Compact(jobNames), err
		}
		err = cluster.ReplaceLocks(ctx, held, func(lock *pb.WriteLock) *pb.WriteLock {
			jobNames = append(jobNames, lock.JobName)
			return lock.WithState(pb.LockState_LOCK_STATE_ABANDONED)
		})
		if err != nil && !errors.Is(err, kvclient.ErrConditionFailed) {
			return nil, fmt.Errorf("some partitions may still be locked, so repeat the command: %w", err)
		}
	}
	return nil, errors.New("a running copy keeps taking the lock: stop it, and repeat the command")
}
