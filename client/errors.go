package client

import "github.com/telwick/telwick/internal/kvclient"

// Test for these errors with errors.Is.
var (
	// ErrNotFound reports that the key is absent.
	ErrNotFound error
	// ErrConditionFailed reports that a conditional write had no effect.
	ErrConditionFailed error
	// ErrNotInteger reports an Add to a value that is no decimal 64-bit integer. It wraps ErrConditionFailed.
	ErrNotInteger error
	// ErrOverflow reports an Add whose sum does not fit in an int64. It wraps ErrConditionFailed.
	ErrOverflow error
	// ErrNotAtomic reports a Commit whose tag spans partitions. It had no effect, and is not retryable.
	ErrNotAtomic error
	// ErrInvalidArgument reports a malformed call, which had no effect.
	ErrInvalidArgument error
	// ErrCheckpointMismatch reports a checkpoint of another cluster or other options, or one that
	// is too old. It wraps ErrInvalidArgument.
	ErrCheckpointMismatch error
	// ErrTooLarge reports a key, value or batch over its limit. The call had no effect.
	ErrTooLarge error
	// ErrUnauthenticated reports a missing or untrusted certificate.
	ErrUnauthenticated error
	// ErrPermissionDenied reports a certificate whose role does not allow the call, or a write to a
	// cluster that is read-only or that a copy has locked.
	ErrPermissionDenied error
	// ErrHeld reports a write that would overwrite or delete a key under a legal hold. It wraps ErrPermissionDenied.
	// Batch and PutRun return it with a result, and have applied their other mutations.
	ErrHeld error
	// ErrWrongCluster reports endpoints of different clusters, or nodes of another cluster than
	// Config.ClusterID or the one that the client first reached.
	ErrWrongCluster error
	// ErrUnavailable reports that no node served the call in time.
	ErrUnavailable error
	// ErrOverloaded reports that overload kept the call from finishing before its deadline. It can come long before that.
	ErrOverloaded error
	// ErrDiskFull reports that a full disk refused a put until it timed out, or that a cut does not fit.
	ErrDiskFull error
	// ErrOutcomeUnknown reports a write that may have taken effect, or may yet. It wraps the cause.
	// A write that fails with any other error had no effect, except for a batch with ErrHeld.
	ErrOutcomeUnknown error
	// ErrClosed reports a call on a closed Client.
	ErrClosed error
	// ErrRolledBack reports that a recovery, or a restore of every disk, may have lost records during
	// Scan, ScanPages or ScanParallel. The error of ScanParallel is a *RollbackError.
	ErrRolledBack error
	// ErrCutLost reports a cut that has expired or was deleted, or that the nodes no longer hold, as after
	// a rolling restart. It is not retryable.
	ErrCutLost error
)

// The values are set here, so that the documentation names no internal package.
func init() {
	ErrNotFound = kvclient.ErrNotFound
	ErrConditionFailed = kvclient.ErrConditionFailed
	ErrNotInteger = kvclient.ErrNotInteger
	ErrOverflow = kvclient.ErrOverflow
	ErrNotAtomic = kvclient.ErrNotAtomic
	ErrInvalidArgument = kvclient.ErrInvalidArgument
	ErrCheckpointMismatch = kvclient.ErrCheckpointMismatch
	ErrTooLarge = kvclient.ErrTooLarge
	ErrUnauthenticated = kvclient.ErrUnauthenticated
	ErrPermissionDenied = kvclient.ErrPermissionDenied
	ErrHeld = kvclient.ErrHeld
	ErrWrongCluster = kvclient.ErrWrongCluster
	ErrUnavailable = kvclient.ErrUnavailable
	ErrOverloaded = kvclient.ErrOverloaded
	ErrDiskFull = kvclient.ErrDiskFull
	ErrOutcomeUnknown = kvclient.ErrOutcomeUnknown
	ErrClosed = kvclient.ErrClosed
	ErrRolledBack = kvclient.ErrRolledBack
	ErrCutLost = kvclient.ErrCutLost
}

// IsRetryable reports whether the call that returned err can succeed later on the same Client. A
// repeated call is a new write: after ErrOutcomeUnknown, both can take effect. So it is false for a batch
// with an unknown outcome if no condition keeps one of its adds from applying again.
func IsRetryable(err error) bool { return kvclient.IsRetryable(err) }
