package fairshare

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

const (
	// admissionTimeout bounds the waits of a request that has had no grant. It is below the
	// 30 to 60 s after which S3 clients time out.
	admissionTimeout = 20 * time.Second
	// continuationTimeout bounds its later waits, whose failure wastes the bytes transferred so far.
	continuationTimeout = 5 * time.Minute
)

// ErrTimeout reports that a request has waited too long for its account's share.
var ErrTimeout = errors.New("timed out waiting for the account's share")

type requestKey struct{}

type request struct {
	accountID  uint64
	isAdmitted atomic.Bool
	// isClass holds for a result of WithClass.
	isClass bool
}

// WithAccount returns the context of one request of accountID, which must not be 0. A
// context without an account may use a whole semaphore, and its waits have no timeout.
func WithAccount(ctx context.Context, accountID uint64) context.Context {
	return context.WithValue(ctx, requestKey{}, &request{accountID: accountID})
}

// WithAdmittedAccount is WithAccount for a request that has already had a grant.
func WithAdmittedAccount(ctx context.Context, accountID uint64) context.Context {
	ctx = WithAccount(ctx, accountID)
	findRequest(ctx).markAdmitted()
	return ctx
}

// WithClass is WithAccount for a semaphore that isolates something other than accounts. The waits have no timeout.
func WithClass(ctx context.Context, classID uint64) context.Context {
	return context.WithValue(ctx, requestKey{}, &request{accountID: classID, isClass: true})
}

// findRequest returns nil for a context without an account. The methods accept nil.
func findRequest(ctx context.Context) *request {
	found, _ := ctx.Value(requestKey{}).(*request)
	return found
}

func (request *request) getAccountID() uint64 {
	if request == nil {
		return noAccountID
	}
	return request.accountID
}

func (request *request) markAdmitted() {
	if request != nil {
		request.isAdmitted.Store(true)
	}
}

// startTimer returns a channel that receives when the request's wait times out.
func (request *request) startTimer() <-chan time.Time {
	switch {
	case request == nil || request.isClass:
		return nil
	case request.isAdmitted.Load():
		return time.After(continuationTimeout)
	default:
		return time.After(admissionTimeout)
	}
}
