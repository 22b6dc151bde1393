// Package rpcerror carries sentinel errors across gRPC, so that errors.Is gives
// the same answer on the client as in the handler.
package rpcerror

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Errors that every service may return.
var (
	ErrInvalidArgument   = Define(codes.InvalidArgument, "INVALID_ARGUMENT", "invalid argument")
	ErrPermissionDenied  = Define(codes.PermissionDenied, "PERMISSION_DENIED", "permission denied")
	ErrUnauthenticated   = Define(codes.Unauthenticated, "UNAUTHENTICATED", "unauthenticated")
	ErrResourceExhausted = Define(codes.ResourceExhausted, "RESOURCE_EXHAUSTED", "limit exceeded")
	// ErrUnavailable is transient: the router retries it until its context ends.
	// It does not retry other sentinels, whatever their code.
	ErrUnavailable = Define(codes.Unavailable, "UNAVAILABLE", "temporarily unavailable")
)

type sentinel struct {
	code    codes.Code
	reason  string
	message string
}

func (e *sentinel) Error() string { return e.message }

// GRPCStatus lets status.Code classify an error that wraps the sentinel.
func (e *sentinel) GRPCStatus() *status.Status { return e.newStatus(e.message, "") }

func (e *sentinel) newStatus(message string, scope RefusalScope) *status.Status {
	info := &errdetails.ErrorInfo{Reason: e.reason}
	if scope != "" {
		info.Metadata = map[string]string{refusalScopeKey: string(scope)}
	}
	result, err := status.New(e.code, message).WithDetails(info)
	if err != nil {
		panic(fmt.Sprintf("encode error reason %s with code %s: %v", e.reason, e.code, err))
	}
	return result
}

// sentinels is keyed by reason and written only during package initialization.
var sentinels = map[string]*sentinel{}

// Define registers a sentinel. Call it only from a package-level declaration.
// reason identifies the error on the wire and must be unique.
func Define(code codes.Code, reason, message string) error {
	if _, exists := sentinels[reason]; exists {
		panic(fmt.Sprintf("error reason %s is defined twice", reason))
	}
	sentinels[reason] = &sentinel{code: code, reason: reason, message: message}
	return sentinels[reason]
}

// ToStatus converts a handler's error to a gRPC status error.
func ToStatus(err error) error {
	if err == nil {
		return nil
	}
	if defined, found := errors.AsType[*sentinel](err); found {
		refusal, _ := errors.AsType[scopedRefusal](err)
		return defined.newStatus(err.Error(), refusal.scope).Err()
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Convert(err).Err()
}

// remoteError has the handler's message and unwraps to the local sentinel.
type remoteError struct {
	message string
	defined error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.defined }

// FromStatus converts the error of a gRPC call to one that wraps the handler's
// sentinel. A transport failure wraps ErrUnavailable, and gRPC's refusal of an
// oversized message ErrResourceExhausted. Other errors are returned unchanged.
func FromStatus(err error) error {
	if _, isConverted := errors.AsType[*sentinel](err); err == nil || isConverted {
		return err
	}
	remote := status.Convert(err)
	for _, detail := range remote.Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo {
			if defined, found := sentinels[info.GetReason()]; found {
				return &remoteError{message: remote.Message(), defined: defined}
			}
			return err
		}
	}
	switch remote.Code() {
	case codes.Unavailable:
		return &remoteError{message: remote.Message(), defined: ErrUnavailable}
	case codes.ResourceExhausted:
		return &remoteError{message: remote.Message(), defined: ErrResourceExhausted}
	default:
		return err
	}
}

// GetReason returns the reason of the sentinel in err, or that of ErrInvalidArgument if it has none.
func GetReason(err error) string {
	if defined, found := errors.AsType[*sentinel](err); found {
		return defined.reason
	}
	return GetReason(ErrInvalidArgument)
}

// FindSentinel reverses GetReason.
func FindSentinel(reason string) error {
	if defined, found := sentinels[reason]; found {
		return defined
	}
	return ErrInvalidArgument
}
