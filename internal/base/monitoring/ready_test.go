package monitoring

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedReadinessCheckIsAnsweredAsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		handleRequest := newReadyHandler(func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		})
		response := httptest.NewRecorder()
		handleRequest(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/ready", nil))
		if response.Code != http.StatusServiceUnavailable || ctx.Err() != nil {
			t.Errorf("status is %d and the client's context has error %v, expected 503 and none", response.Code, ctx.Err())
		}
	})
}
