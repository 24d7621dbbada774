package pb

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Errorf returns an error with a code that crosses the network.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// ToError returns the *Error that err wraps. A context error becomes UNAVAILABLE, and any other
// error INTERNAL.
func ToError(err error) *Error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return &Error{Code: Code_CODE_UNAVAILABLE, Message: err.Error()}
	}
	return &Error{Code: Code_CODE_INTERNAL, Message: err.Error()}
}

// HasCode reports whether err wraps an *Error with code.
func HasCode(err error, code Code) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.Code == code
}

func (e *Error) Error() string { return e.GetMessage() }

// IsRetryable reports whether the same request can succeed later.
func (e *Error) IsRetryable() bool { return e.GetCode() >= Code_CODE_NOT_OWNER }

// FormatLabel returns the code as metrics name it, such as "not_owner".
func (c Code) FormatLabel() string { return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_")) }
