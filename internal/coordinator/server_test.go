package coordinator

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

func TestCallersRetryRequestsOfAnExitingCoordinator(t *testing.T) {
	for cause, expectsRetry := range map[error]bool{
		replication.ErrStorageFailed: true,
		router.ErrClosed:             true,
		io.ErrShortBuffer:            false,
	} {
		received := rpcerror.FromStatus(convertError(fmt.Errorf("handle the request: %w", cause)))
		if isRetried := errors.Is(received, rpcerror.ErrUnavailable); isRetried != expectsRetry {
			t.Errorf("%q is retried: %t, expected %t", received, isRetried, expectsRetry)
		}
	}
}
