package gateway

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
)

type requestKey struct{}

// request is the state of one S3 request. It is valid until its response has been written.
type request struct {
	// ctx does not end with the handler, because a response body is read later.
	ctx       context.Context
	startedAt time.Time
	id        string
	http      *fasthttp.RequestCtx
	body      *wireBody
	filter    *requestFilter
	target    requestTarget
	route     route
	// account is set once the signature is verified.
	account     auth.Account
	isPresigned bool
	// form is set by authenticateForm.
	form *uploadForm
	// releasePermit is set by admitAccount.
	releasePermit func()
	// decodingGrant is set from admitAccount to finishDecoding, for a large document.
	decodingGrant *fairshare.Grant
	// copySource is set by hideCopySource.
	copySource string
	// retentionDate is set by hideRetentionDate.
	retentionDate string
	keyEscaper
	// slowResponse, if set, replaces the body that versitygw has written.
	slowResponse *slowResponse
	cleanups     []func()
	// onCompletion, if set, follows the cleanups.
	onCompletion func()
	// failure is the cause of a 5xx response, or of an incomplete one.
	failure error
	trace   requesttrace.Trace
	entry   accessEntry
}

// getRequest returns the request of a context that versitygw passed to the backend.
func getRequest(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }

// getOwnerID returns the S3 owner of everything that the request can access.
func (request *request) getOwnerID() string { return strconv.Itoa(request.account.UserID) }

// getOwner names the owner by its account.
func (request *request) getOwner() s3response.Owner {
	return s3response.Owner{
		ID: request.getOwnerID(), DisplayName: request.filter.credentials.getAccountName(request.account.Access),
	}
}

// getClient returns a client with the access key that signed the request. Its calls may wait for an outage,
// so it ends the request's use of a processor.
func (request *request) getClient() *client.Client {
	request.finishDecoding()
	credentials := client.Credentials{AccessKey: request.account.Access, SecretKey: request.account.Secret}
	return request.filter.cluster.WithCredentials(credentials)
}

func (request *request) getHeader(name string) string {
	return string(request.http.Request.Header.Peek(name))
}

// getJoinedHeader returns the values of a repeated header as one list, which is how they are signed.
func (request *request) getJoinedHeader(name string) string {
	return joinHeader(&request.http.Request.Header, name)
}

func joinHeader(headers *fasthttp.RequestHeader, name string) string {
	return string(bytes.Join(headers.PeekAll(name), []byte(",")))
}

func (request *request) getOperationName() string { return cmp.Or(request.route.operation, "refused") }

func (request *request) isWrite() bool { return !request.http.IsGet() && !request.http.IsHead() }

// addCleanup registers a function that runs when the response is complete.
func (request *request) addCleanup(cleanup func()) {
	request.cleanups = append(request.cleanups, cleanup)
}

// runCleanups is called by requestFilter, or by a streamed response body when it is closed.
func (request *request) runCleanups() {
	for _, cleanup := range slices.Backward(request.cleanups) {
		cleanup()
	}
	request.cleanups = nil
	if request.onCompletion != nil {
		request.onCompletion()
		request.onCompletion = nil
	}
}
