package faults

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objecterror"
)

// transientErrors ask the caller to try again. The stale writers receive some of them
// without the client's ErrUnavailable.
var transientErrors = []error{
	client.ErrUnavailable, client.ErrTooFewNodes, client.ErrTooFewPieces, objecterror.ErrTicketExpired,
	objecterror.ErrApplyDeadlineExceeded, context.DeadlineExceeded, io.ErrUnexpectedEOF,
}

// isTransient reports whether a fault may cause err in a valid request. Any other error,
// such as "no such bucket" or "access denied", is a wrong answer.
func isTransient(err error) bool {
	for _, transient := range transientErrors {
		if errors.Is(err, transient) {
			return true
		}
	}
	if _, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		response, found := errors.AsType[*smithyhttp.ResponseError](err)
		return found && response.HTTPStatusCode() == http.StatusServiceUnavailable
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isSendError := errors.AsType[*smithyhttp.RequestSendError](err)
	return isNetworkError || isSendError
}

// isClockRefusal reports whether a clock jump of the customer's gateway explains err. That holds
// after the jump too, because the SDK signs with the clock offset that it saw last.
func (c customer) isClockRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[smithy.APIError](err)
	_, hasClockJumped := c.run.jumpedEndpoints.Load(c.endpoint)
	if !isRefusal || !hasClockJumped {
		return false
	}
	// The answer to HEAD has no error code.
	return refusal.ErrorCode() == "RequestTimeTooSkewed" || refusal.ErrorCode() == "Forbidden"
}
