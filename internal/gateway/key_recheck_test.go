package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
			var open, finished closeRecorder
			defer cache.closeAfterRevocation("key", &open)()
			cache.closeAfterRevocation("key", &finished)()
			time.Sleep(time.Until(changedAt) + credentialTTL + keyRecheckInterval)
			synctest.Wait()
			if open.isClosed.Load() != expected || finished.isClosed.Load() {
				t.Errorf("after the lookup error %v, the open request is closed: %t, and the finished one: %t; expected %t and false",
					lookupError, open.isClosed.Load(), finished.isClosed.Load(), expected)
			}
		})
	}
}
