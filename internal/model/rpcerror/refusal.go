package rpcerror

import (
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"
)

// RefusalScope tells the caller of a write which of its attempts are known to have no effect.
// The zero value promises nothing beyond the error itself.
type RefusalScope string

const (
	// AttemptRefused means that this attempt has no effect.
	AttemptRefused RefusalScope = "attempt"
	// WriteRefused means that no attempt with the same ticket has an effect, whether earlier or later.
	WriteRefused RefusalScope = "write"
)

// refusalScopeKey is a key of errdetails.ErrorInfo.Metadata.
const refusalScopeKey = "refused"

type scopedRefusal struct {
	error
	scope RefusalScope
}

func (refusal scopedRefusal) Unwrap() error { return refusal.error }

// WithRefusalScope makes ToStatus send scope with err, which must not be nil. FromStatus drops it, so the refusal of
// a nested call is never taken for that of the request.
func WithRefusalScope(err error, scope RefusalScope) error { return scopedRefusal{err, scope} }

// GetRefusalScope takes the unconverted error of a gRPC call.
func GetRefusalScope(err error) RefusalScope {
	for _, detail := range status.Convert(err).Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo {
			return RefusalScope(info.GetMetadata()[refusalScopeKey])
		}
	}
	return ""
}
