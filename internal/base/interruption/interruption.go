// Package interruption gives the error of a call whose context has ended.
//
// Such a call must not return context.Cause: an errgroup cancels with the error of another call,
// such as "not found", which the caller would take for the result of this one.
package interruption

import (
	"context"
	"errors"
	"fmt"
)

type interruptedError struct {
	contextErr error
	message    string
}

func (e *interruptedError) Error() string { return e.message }

func (e *interruptedError) Unwrap() error { return e.contextErr }

// NewError returns a cause that GetError passes on unchanged. It wraps only contextErr, which must be
// context.Canceled or context.DeadlineExceeded.
func NewError(contextErr error, message string) error { return &interruptedError{contextErr, message} }

// GetError returns nil until ctx ends, and then an error that has the text of its cause and wraps only a context error.
func GetError(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	cause := context.Cause(ctx)
	// A context that was cancelled with the error of an expired one reports that deadline.
	if _, isInterruption := cause.(*interruptedError); isInterruption || cause == context.DeadlineExceeded || errors.Is(ctx.Err(), cause) { //nolint:errorlint // A wrapper can add a result.
		return cause
	}
	if errors.Is(cause, ctx.Err()) {
		return NewError(ctx.Err(), cause.Error())
	}
	return NewError(ctx.Err(), fmt.Sprintf("%v: %v", ctx.Err(), cause))
}
