package gateway

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/protoadapt"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// retryDelay is the delay that a retryable error suggests.
const retryDelay = time.Second

// statusUnknownError is not among the statuses that clients such as curl retry. A status below 500 would claim no effect.
const statusUnknownError = 520

// errorClass is the public form of an error in both interfaces.
type errorClass struct {
	name        string
	httpStatus  int
	grpcCode    codes.Code
	isRetryable bool
}

var errMethodNotAllowed = errors.New("method not allowed")

func classifyError(err error) errorClass {
	switch {
	case errors.Is(err, kvclient.ErrMayAddTwice):
		return errorClass{"outcome_unknown", statusUnknownError, codes.Unknown, false}
	case errors.Is(err, kvclient.ErrOutcomeUnknown):
		return errorClass{"outcome_unknown", http.StatusServiceUnavailable, codes.Unavailable, true}
	case errors.Is(err, kvclient.ErrCutLost):
		return errorClass{"cut_lost", http.StatusGone, codes.FailedPrecondition, false}
	case errors.Is(err, kvclient.ErrNotAtomic):
		return errorClass{"not_atomic", http.StatusConflict, codes.FailedPrecondition, false}
	case errors.Is(err, kvclient.ErrHeld):
		return errorClass{"held", http.StatusForbidden, codes.PermissionDenied, false}
	case errors.Is(err, errWrongCluster):
		return errorClass{"wrong_cluster", http.StatusBadRequest, codes.InvalidArgument, false}
	case errors.Is(err, errMethodNotAllowed):
		return errorClass{"method_not_allowed", http.StatusMethodNotAllowed, codes.Unimplemented, false}
	}
	switch pb.ToError(err).Code {
	case pb.Code_CODE_INVALID_ARGUMENT:
		return errorClass{"invalid_argument", http.StatusBadRequest, codes.InvalidArgument, false}
	case pb.Code_CODE_TOO_LARGE:
		return errorClass{"too_large", http.StatusRequestEntityTooLarge, codes.InvalidArgument, false}
	case pb.Code_CODE_NOT_FOUND:
		return errorClass{"not_found", http.StatusNotFound, codes.NotFound, false}
	case pb.Code_CODE_FAILED_PRECONDITION:
		return errorClass{"condition_failed", http.StatusPreconditionFailed, codes.FailedPrecondition, false}
	case pb.Code_CODE_UNAUTHENTICATED:
		return errorClass{"unauthenticated", http.StatusUnauthorized, codes.Unauthenticated, false}
	case pb.Code_CODE_PERMISSION_DENIED:
		return errorClass{"permission_denied", http.StatusForbidden, codes.PermissionDenied, false}
	case pb.Code_CODE_OVERLOADED:
		return errorClass{"overloaded", http.StatusTooManyRequests, codes.ResourceExhausted, true}
	case pb.Code_CODE_DISK_FULL:
		return errorClass{"disk_full", http.StatusServiceUnavailable, codes.Unavailable, true}
	default:
		// Any other failure is a node's and not the request's, so another attempt can succeed.
		return errorClass{"unavailable", http.StatusServiceUnavailable, codes.Unavailable, true}
	}
}

type errorBody struct {
	Code      string `json:"code"`
	Message   string `json:"message"`
	Retryable bool   `json:"retryable"`
}

// answeredError is an error whose HTTP response is already written.
type answeredError struct{ error }

func (e answeredError) Unwrap() error { return e.error }

// WriteError answers an HTTP request with the JSON form of err.
func WriteError(response http.ResponseWriter, err error) {
	if errors.As(err, &answeredError{}) {
		return
	}
	class := classifyError(err)
	if class.isRetryable {
		response.Header().Set("Retry-After", strconv.Itoa(int(retryDelay.Seconds())))
	}
	response.Header().Set("Content-Type", jsonContentType)
	response.WriteHeader(class.httpStatus)
	_ = json.NewEncoder(response).Encode(map[string]errorBody{"error": {class.name, err.Error(), class.isRetryable}})
}

func convertToGRPCError(err error) error {
	class := classifyError(err)
	result := status.New(class.grpcCode, err.Error())
	var details []protoadapt.MessageV1
	if class.isRetryable {
		details = append(details, &errdetails.RetryInfo{RetryDelay: durationpb.New(retryDelay)})
	}
	if errors.Is(err, kvclient.ErrCutLost) || errors.Is(err, kvclient.ErrNotAtomic) || kvclient.IsHeld(err) || errors.Is(err, kvclient.ErrMayAddTwice) {
		details = append(details, &errdetails.ErrorInfo{Reason: class.name, Domain: "telwick"})
	}
	if failed, ok := errors.AsType[failedBatchError](err); ok {
		details = append(details, failed.failures)
	}
	if detailed, err := result.WithDetails(details...); err == nil {
		result = detailed
	}
	return result.Err()
}
