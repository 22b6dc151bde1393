package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testDotIsAValidKey(t *testing.T, f *fixture) {
	bug := testcheck.KnownBug{Name: "s3-6", Symptom: errors.New("the key is refused")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch status, body := f.send(t, f.newRequest(t, http.MethodPut, "/.", []byte("content"))); status {
		case http.StatusOK:
			return nil
		case http.StatusBadRequest:
			return fmt.Errorf("%w: %s", bug.Symptom, body)
		default:
			return fmt.Errorf("PUT returned status %d: %s", status, body)
		}
	})
}
