package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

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

func TestFailedWriteConditionIsNamed(t *testing.T) {
	for _, header := range []string{"If-Match", "If-None-Match"} {
		request := &request{ctx: t.Context(), http: &fasthttp.RequestCtx{}}
		request.http.Request.Header.Set(header, "*")
		body := string(findS3Error(request.convertError(client.ErrPreconditionFailed)).XMLBody("", ""))
		if expected := "<Condition>" + header + "</Condition>"; !strings.Contains(body, expected) {
			t.Errorf("the error document is %s, expected %s", body, expected)
		}
	}
}
