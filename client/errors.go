package client

import "github.com/telwick/telwick/internal/kvclient"

// Test for these errors with errors.Is.
var (
	// ErrNotFound reports that the key is absent.
	ErrNotFound = kvclient.ErrNotFound
	// ErrConditionFailed reports that a conditional write had no effect.
	ErrConditionFailed = kvclient.ErrConditionFailed
	// ErrInvalidArgument reports a malformed call, which had no effect.
	ErrInvalidArgument = kvclient.ErrInvalidArgument
	// ErrCheckpointMismatch reports a checkpoint of another cluster or other options, or one that
	// is too old. It wraps ErrInvalidArgument.
	ErrCheckpointMismatch = kvclient.ErrCheckpointMismatch
	// ErrTooLarge reports a key, value or batch over its limit. The call had no effect.
	ErrTooLarge = kvclient.ErrTooLarge
	// ErrUnauthenticated reports a missing or untrusted certificate.
	ErrUnauthenticated = kvclient.ErrUnauthenticated
	// ErrPermissionDenied reports a certificate whose role does not allow the call.
	ErrPermissionDenied = kvclient.ErrPermissionDenied
	// ErrWrongCluster reports endpoints of different clusters, or nodes of another cluster than
	// Config.ClusterID or the one that the client first reached.
	ErrWrongCluster = kvclient.ErrWrongCluster
	// ErrUnavailable reports that no node served the call in time.
	ErrUnavailable = kvclient.ErrUnavailable
	// ErrOverloaded reports that nodes refused the call until it timed out.
	ErrOverloaded = kvclient.ErrOverloaded
	// ErrDiskFull reports that a full disk refused a put until it timed out.
	ErrDiskFull = kvclient.ErrDiskFull
	// ErrOutcomeUnknown reports a write that may have taken effect, or may yet. It wraps the cause.
	// A write that fails with any other error had no effect.
	ErrOutcomeUnknown = kvclient.ErrOutcomeUnknown
	// ErrClosed reports a call on a closed Client.
	ErrClosed = kvclient.ErrClosed
)

// IsRetryable reports whether the call that returned err can succeed later on the same Client. A
// repeated call is a new write: after ErrOutcomeUnknown, both can take effect.
func IsRetryable(err error) bool { return kvclient.IsRetryable(err) }
