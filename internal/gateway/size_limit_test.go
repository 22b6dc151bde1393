package gateway_test

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"strconv"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testUploadSizeLimitIsExact(t *testing.T, f *fixture) {
	for size, expectedStatus := range map[int64]int{5 << 30: http.StatusContinue, 5<<30 + 1: http.StatusBadRequest} {
		request := f.newRequest(t, http.MethodPut, "/object", nil, "Expect", "100-continue")
		request.Header.Set("Content-Length", strconv.FormatInt(size, 10))
		header, err := httputil.DumpRequest(request, false)
		testcheck.RequireNoError(t, err)
		connection := f.dialGateway(t)
		_, err = connection.Write(header)
		testcheck.RequireNoError(t, err)
		checkEqual(t, fmt.Sprint("status for a size of ", size), readStatus(t, connection), expectedStatus)
	}
}
