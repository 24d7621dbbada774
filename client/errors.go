package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Test for these errors with errors.Is. Each carries the protocol code that a gateway reports.
var (
	// ErrNotFound reports that the key is absent.
	ErrNotFound error = pb.Errorf(pb.Code_CODE_NOT_FOUND, "key not found")
	// ErrConditionFailed reports that a conditional write had no effect.
	ErrConditionFailed error = pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "condition failed")
	// ErrInvalidArgument reports a malformed call, which had no effect.
	ErrInvalidArgument error = pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "invalid argument")
	// ErrTooLarge reports a key, value or batch over its limit. The call had no effect.
	ErrTooLarge error = pb.Errorf(pb.Code_CODE_TOO_LARGE, "too large")
	// ErrUnauthenticated reports a missing or untrusted certificate.
	ErrUnauthenticated error = pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "unauthenticated")
	// ErrPermissionDenied reports a certificate whose role does not allow the call.
	ErrPermissionDenied error = pb.Errorf(pb.Code_CODE_PERMISSION_DENIED, "permission denied")
	// ErrWrongCluster reports a node of another cluster than the one that the client first reached.
	ErrWrongCluster error = pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "wrong cluster")
	// ErrUnavailable reports that no node served the call in time.
	ErrUnavailable error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "unavailable")
	// ErrOverloaded reports that nodes refused the call until it timed out.
	ErrOverloaded error = pb.Errorf(pb.Code_CODE_OVERLOADED, "overloaded")
	// ErrNotReserved reports that GetReserving has dropped a value, or has not read it.
	ErrNotReserved error = pb.Errorf(pb.Code_CODE_OVERLOADED, "no memory was reserved for the value")
	// ErrDiskFull reports that a full disk refused a put until it timed out.
	ErrDiskFull error = pb.Errorf(pb.Code_CODE_DISK_FULL, "disk full")
	// ErrOutcomeUnknown reports a write that may have taken effect, or may yet. It wraps the cause.
	// A Put or Delete that fails with any other error had no effect.
	ErrOutcomeUnknown error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "write outcome unknown")
	// ErrClosed reports a call on a closed Client.
	ErrClosed error = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "client is closed")
)

// IsRetryable reports whether the call that returned err can succeed later. A repeated call is a
// new write: after ErrOutcomeUnknown, both can take effect.
func IsRetryable(err error) bool {
	coded, ok := errors.AsType[*pb.Error](err)
	return ok && coded.IsRetryable()
}

func wrapf(class error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", class, fmt.Sprintf(format, arguments...))
}

// findClass returns the public error for the code of err.
func findClass(err error) error {
	coded := pb.ToError(err)
	for _, class := range [...]error{ErrInvalidArgument, ErrTooLarge, ErrUnauthenticated, ErrPermissionDenied, ErrWrongCluster, ErrOverloaded, ErrDiskFull} {
		if pb.HasCode(class, coded.Code) {
			return class
		}
	}
	return ErrUnavailable
}

// classifyError wraps a protocol error in its public error.
func classifyError(err error) error { return fmt.Errorf("%w: %w", findClass(err), err) }

// newInterruptedError describes a call that cause ended, after the retryable lastErr or none.
func newInterruptedError(cause, lastErr error) error {
	switch {
	case !errors.Is(cause, context.DeadlineExceeded):
		return cause
	case lastErr == nil:
		return fmt.Errorf("%w: %w", ErrUnavailable, cause)
	}
	return fmt.Errorf("%w: %w; last error: %w", findClass(lastErr), cause, lastErr)
}

func newOutcomeUnknownError(cause error) error { return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause) }

// newTimeoutError is the cause of a call that Config.Timeout ended.
func (c *Client) newTimeoutError() error {
	return fmt.Errorf("no progress for %v: %w", c.timeout, context.DeadlineExceeded)
}
