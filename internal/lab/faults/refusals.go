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
	context.DeadlineExceeded, io.ErrUnexpectedEOF,
}

// isTransient reports whether a fault may cause err in a valid request. Any other error,
// such as "no such bucket" or "access denied", is a wrong answer.
func isTransient(err error) bool {
	for _, transient := range transientErrors {
		if errors.Is(err, transient) {
			return true
		}
	}
	if refusal, found := errors.AsType[smithy.APIError](err); found {
		// A gateway with a wrong clock refuses signatures, and the answer to HEAD has no error code.
		if code := refusal.ErrorCode(); code == "RequestTimeTooSkewed" || code == "Forbidden" {
			return true
		}
		response, found := errors.AsType[*smithyhttp.ResponseError](err)
		return found && response.HTTPStatusCode() == http.StatusServiceUnavailable
	}
	_, isNetworkError := errors.AsType[net.Error](err)
	_, isSendError := errors.AsType[*smithyhttp.RequestSendError](err)
	return isNetworkError || isSendError
}
