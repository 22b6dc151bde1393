package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestPresignedV2URLHasAMaximumLifetime(t *testing.T) {
	_, _, presignedV2 := newSignedRequests(t, time.Now().AddDate(10, 0, 0))
	bug := testcheck.KnownBug{Name: "K27", ExpectedError: errors.New("a URL that is valid for ten years is accepted")}
	testcheck.ExpectFailure(t, bug, func() error {
		if authenticateRequest(t, presignedV2, 0, true) == "accepted" {
			return bug.ExpectedError
		}
		return nil
	})
}
