package main

import (
	"errors"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// The exit codes of every command.
const (
	exitSuccess = 0
	// exitNegative is a negative result: a missing key, a failed condition, a held key, a difference.
	exitNegative = 1
	// exitInvalid is invalid usage or input. The same command would fail again.
	exitInvalid = 2
	// exitIncomplete means that the command could not finish.
	exitIncomplete = 3
)

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// withExitCode makes the command that returns err exit with code. It returns nil if err is nil.
func withExitCode(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

// getExitCode returns the exit code for the non-nil error of a command.
func getExitCode(err error) int {
	if explicit, ok := errors.AsType[exitError](err); ok {
		return explicit.code
	}
	if errors.Is(err, position.ErrInvalidToken) {
		return exitInvalid
	}
	if errors.Is(err, kvclient.ErrCutLost) || errors.Is(err, kvclient.ErrCutsUnsupported) {
		return exitIncomplete
	}
	if kvclient.IsHeld(err) {
		return exitNegative
	}
	switch pb.ToError(err).Code {
	case pb.Code_CODE_INVALID_ARGUMENT, pb.Code_CODE_TOO_LARGE, pb.Code_CODE_WRONG_CLUSTER:
		return exitInvalid
	case pb.Code_CODE_NOT_FOUND, pb.Code_CODE_FAILED_PRECONDITION:
		return exitNegative
	default:
		return exitIncomplete
	}
}
