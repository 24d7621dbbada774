package pb

import "time"

// NewOverloadError returns the error of a request that had no effect, and may be sent again after retryDelay.
func NewOverloadError(retryDelay time.Duration, format string, arguments ...any) *Error {
	err := Errorf(Code_CODE_OVERLOADED, format, arguments...)
	err.RetryAfterMs = uint32(retryDelay.Milliseconds())
	return err
}
