package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/nimbara/nimbara/client"
)

func TestClientErrorsMapToS3Errors(t *testing.T) {
	for _, testCase := range []struct {
		cause          error
		expectedStatus int
		expectedCode   string
	}{
		{client.ErrQuotaExceeded, http.StatusForbidden, "QuotaExceeded"},
		{errors.Join(client.ErrUnavailable, client.ErrObjectNotFound), http.StatusServiceUnavailable, "ServiceUnavailable"},
		{errors.Join(client.ErrBodySize, errRequestTimeout), http.StatusBadRequest, "RequestTimeout"},
		{client.ErrCorruptObject, http.StatusInternalServerError, "InternalError"},
	} {
		actual := findS3Error(fmt.Errorf("call: %w", testCase.cause)).BaseError()
		if actual.HTTPStatusCode != testCase.expectedStatus || actual.Code != testCase.expectedCode {
			t.Errorf("%q maps to %d %s, expected %d %s",
				testCase.cause, actual.HTTPStatusCode, actual.Code, testCase.expectedStatus, testCase.expectedCode)
		}
	}
}
