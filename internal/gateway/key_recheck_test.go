package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/versity/versitygw/metrics"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

type closeRecorder struct{ isClosed atomic.Bool }

func (recorder *closeRecorder) Close() error {
	recorder.isClosed.Store(true)
	return nil
}

func TestOnlyAnOpenRequestOfARevokedKeyIsClosed(t *testing.T) {
	for lookupError, expected := range map[error]bool{nil: false, rpcerror.ErrUnavailable: false, rpcerror.ErrUnauthenticated: true} {
		synctest.Test(t, func(t *testing.T) {
			changedAt := time.Now().Add(3 * credentialTTL)
			fetch := func(context.Context, string) (*controlpb.GetCredentialResponse, error) {
				if time.Now().Before(changedAt) {
					return &controlpb.GetCredentialResponse{}, nil
				}
				return &controlpb.GetCredentialResponse{}, lookupError
			}
			cache := newCredentialCache(t.Context(), fetch, slog.New(slog.DiscardHandler))
			_, err := cache.getCredential("key")
			testcheck.RequireNoError(t, err)
			startRequest := func(operation string, connection *closeRecorder) (finish func()) {
				request := &request{filter: &requestFilter{credentials: cache}, route: route{operation: operation}}
				request.account.Access = "key"
				request.closeAfterRevocation(connection)
				return request.runCleanups
			}
			var open, finished, revoking closeRecorder
			defer startRequest(metrics.ActionPutObject, &open)()
			startRequest(metrics.ActionPutObject, &finished)()
			defer startRequest(operationRevokeKey, &revoking)()
			time.Sleep(time.Until(changedAt) + credentialTTL + keyRecheckInterval)
			synctest.Wait()
			actual := [3]bool{open.isClosed.Load(), finished.isClosed.Load(), revoking.isClosed.Load()}
			if actual != [3]bool{expected} {
				t.Errorf("after the lookup error %v, the open, the finished and the revoking request are closed: %v, expected %v",
					lookupError, actual, [3]bool{expected})
			}
		})
	}
}
