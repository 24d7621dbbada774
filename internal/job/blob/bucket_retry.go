package blob

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	firstRetryDelay = 50 * time.Millisecond
	maxRetryDelay   = 2 * time.Second
)

// errorClass says how to handle a failed request.
type errorClass int

const (
	classPermanent errorClass = iota
	classTemporary
	// classExpiredCredentials is temporary if the credentials can be refreshed.
	classExpiredCredentials
	// classUnknownCredentials is classExpiredCredentials once the server has accepted a request, and otherwise permanent.
	classUnknownCredentials
	classNotFound
	// classUnconfirmedAbsence is a 404 without an error code of S3, which may be a gateway's. It is temporary.
	classUnconfirmedAbsence
	classExists
	// classInvalidLocation means that no request to this bucket, region and server can succeed.
	classInvalidLocation
)

// classByErrorCode holds the error codes of S3 and STS whose HTTP status does not determine their class.
var classByErrorCode = map[string]errorClass{
	"BadDigest":                          classTemporary,
	"ConditionalRequestConflict":         classTemporary,
	"IDPCommunicationError":              classTemporary,
	"IncompleteBody":                     classTemporary,
	"KMS.ThrottlingException":            classTemporary,
	"OperationAborted":                   classTemporary,
	"RequestTimeout":                     classTemporary,
	"RequestTimeTooSkewed":               classTemporary,
	"SlowDown":                           classTemporary,
	"Throttling":                         classTemporary,
	"ThrottlingException":                classTemporary,
	"XAmzContentSHA256Mismatch":          classTemporary,
	"ExpiredToken":                       classExpiredCredentials,
	"TokenRefreshRequired":               classExpiredCredentials,
	"InvalidAccessKeyId":                 classUnknownCredentials,
	"InvalidToken":                       classUnknownCredentials,
	"InvalidTokenId":                     classUnknownCredentials,
	"SignatureDoesNotMatch":              classUnknownCredentials,
	"NoSuchBucket":                       classNotFound,
	"NoSuchKey":                          classNotFound,
	"NoSuchUpload":                       classNotFound,
	"AuthorizationHeaderMalformed":       classInvalidLocation,
	"IllegalLocationConstraintException": classInvalidLocation,
	"InvalidBucketName":                  classInvalidLocation,
}

// errAbsenceConfirmed replaces an error of classUnconfirmedAbsence once a listing lacks the object.
var errAbsenceConfirmed = errors.New("the object is not listed")

type statusError interface {
	error
	HTTPStatusCode() int
}

func classifyError(err error) errorClass {
	if credentialsErr, ok := errors.AsType[credentialsError](err); ok {
		return credentialsErr.class
	}
	if errors.Is(err, errAbsenceConfirmed) {
		return classNotFound
	}
	if apiErr, ok := errors.AsType[smithy.APIError](err); ok {
		if class, isListed := classByErrorCode[apiErr.ErrorCode()]; isListed {
			return class
		}
	}
	// A PathError is from the local temporary file.
	if errors.As(err, new(*tls.CertificateVerificationError)) || errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*fs.PathError)) {
		return classPermanent
	}
	status := 0
	if response, ok := errors.AsType[statusError](err); ok {
		status = response.HTTPStatusCode()
	}
	switch status {
	case http.StatusNotFound:
		return classUnconfirmedAbsence
	case http.StatusPreconditionFailed:
		return classExists
	case http.StatusMovedPermanently, http.StatusNotImplemented:
		return classInvalidLocation
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return classTemporary
	}
	if status >= http.StatusBadRequest && status < http.StatusInternalServerError {
		return classPermanent
	}
	return classTemporary // A server error, no response, or a response whose body failed.
}

// retrier is the only retry layer of a bucket. It is safe for concurrent use.
type retrier struct {
	timeout               time.Duration
	invalidateCredentials func()
	hasSucceeded          atomic.Bool

	mutex sync.Mutex
	// outageStartTime is the first failure since the last success of any request, or zero. It keeps
	// the requests that a failing job makes in sequence from each waiting for timeout.
	outageStartTime time.Time
}

// progressError marks a failed attempt that transferred bytes which the next one need not repeat.
type progressError struct{ error }

func (e progressError) Unwrap() error { return e.error }

// run calls attempt until it succeeds, fails permanently, or has made no progress for r.timeout.
// It returns the errors of the Store contract.
func (r *retrier) run(ctx context.Context, attempt func() error) error {
	var deadline time.Time
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := attempt()
		if err == nil {
			r.recordProgress()
			return nil
		}
		if ctx.Err() != nil {
			return interruption.GetError(ctx)
		}
		switch classifyError(err) {
		case classNotFound:
			r.recordProgress()
			return fs.ErrNotExist
		case classExists:
			r.recordProgress()
			return fs.ErrExist
		case classInvalidLocation:
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "check the bucket, region and endpoint: %v", err)
		case classPermanent:
			return err
		case classUnknownCredentials:
			if !r.hasSucceeded.Load() {
				return err
			}
			fallthrough
		case classExpiredCredentials:
			r.invalidateCredentials()
		case classTemporary, classUnconfirmedAbsence:
		}
		if errors.As(err, new(progressError)) {
			r.recordProgress()
			deadline, delay = time.Time{}, firstRetryDelay
		}
		deadline = cmp.Or(deadline, r.recordFailure().Add(r.timeout))
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return fmt.Errorf("%w for %v; last error: %w", ErrNoProgress, r.timeout, err)
		}
		if wakeup.Sleep(ctx, min(delay/2+rand.N(delay/2), remaining)) != nil {
			return interruption.GetError(ctx)
		}
	}
}

func (r *retrier) recordProgress() {
	r.hasSucceeded.Store(true)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outageStartTime = time.Time{}
}

// recordFailure returns the start of the outage.
func (r *retrier) recordFailure() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outageStartTime = cmp.Or(r.outageStartTime, time.Now())
	return r.outageStartTime
}
