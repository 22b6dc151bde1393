package gateway

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// runSlowOperation returns what a client receives from an operation that ends with operationError after its status was due.
func runSlowOperation(t *testing.T, isFromSDK bool, operationError error) (status int, body string, readError error) {
	slow := &request{ctx: t.Context(), http: &fasthttp.RequestCtx{}, filter: &requestFilter{}, startedAt: time.Now().Add(-statusDelay)}
	resumed := make(chan struct{})
	if isFromSDK {
		slow.http.Request.Header.Set(sdkHeader, "1")
	}
	_, err := runWithKeepAlive(slow, func() (string, error) {
		<-resumed
		return "result", operationError
	})
	testcheck.RequireNoError(t, err)
	close(resumed)
	slow.http.SetBodyStream(slow.slowResponse, -1)
	var wire bytes.Buffer
	writer := bufio.NewWriter(&wire)
	if slow.http.Response.Write(writer) == nil { // After an error, fasthttp closes the connection without a flush.
		testcheck.RequireNoError(t, writer.Flush())
	}
	response, err := http.ReadResponse(bufio.NewReader(&wire), nil)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	return response.StatusCode, string(received), err
}

func TestLateErrorFailsAClientThatDoesNotParseTheBody(t *testing.T) {
	for name, test := range map[string]struct {
		isFromSDK                    bool
		operationError, expectedRead error
		expectedText                 string
	}{
		"failure":         {operationError: client.ErrObjectNotFound, expectedRead: io.ErrUnexpectedEOF, expectedText: "</Error>"},
		"failure for SDK": {isFromSDK: true, operationError: client.ErrObjectNotFound, expectedText: "</Error>"},
		"success":         {expectedText: "result"},
	} {
		_, body, err := runSlowOperation(t, test.isFromSDK, test.operationError)
		if !errors.Is(err, test.expectedRead) || !strings.Contains(body, test.expectedText) {
			t.Errorf("%s: read %q with error %v, expected %q and %v", name, body, err, test.expectedText, test.expectedRead)
		}
	}
}

func TestFailedSlowCopyHasAnErrorStatus(t *testing.T) {
	bug := testcheck.KnownBug{Name: "K21", ExpectedError: errors.New("the status is 200")}
	testcheck.ExpectFailure(t, bug, func() error {
		if status, _, _ := runSlowOperation(t, false, client.ErrObjectNotFound); status == http.StatusOK {
			return bug.ExpectedError
		}
		return nil
	})
}
