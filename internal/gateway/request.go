package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

const (
	// maxDocumentSize limits a body that is not object data. It holds a completion
	// of 10,000 parts with checksums, or a deletion of 1,000 keys.
	maxDocumentSize = 4 << 20
	// documentMemoryLimit bounds all such bodies above smallDocumentSize. They are read
	// before authentication.
	documentMemoryLimit = 64 << 20
	// maxDrainSize is how much unread chunked body is discarded to keep a connection.
	maxDrainSize = 4 << 10

	// permitsPerCore small requests keep a core busy at a latency of 200 ms to the nodes.
	permitsPerCore = 64
	minPermitCount = 256
	// burstTimeout exceeds the election of a shard's leader.
	burstTimeout    = 2 * time.Second
	overloadTimeout = 100 * time.Millisecond
)

type requestKey struct{}

// request is the state of one S3 request. It is valid until the handler returns.
type request struct {
	// ctx does not end with the handler, because a response body is read later.
	ctx    context.Context
	http   *fasthttp.RequestCtx
	filter *requestFilter
	route  route
	// presignedAccount is set once a version 2 signature is verified.
	presignedAccount auth.Account
	// operation labels the metrics, and failure is the cause of a 5xx response.
	operation string
	failure   error
}

// getRequest returns the request of a context that versitygw passed to the backend.
func getRequest(ctx context.Context) *request { return ctx.Value(requestKey{}).(*request) }

// getAccount returns the authenticated account, or the zero value.
func (request *request) getAccount() auth.Account {
	account, _ := request.http.UserValue(string(utils.ContextKeyAccount)).(auth.Account)
	return account
}

// getOwnerID returns the S3 owner of everything that the request can access.
func (request *request) getOwnerID() string { return strconv.Itoa(request.getAccount().UserID) }

// getClient returns a client with the access key that signed the request.
func (request *request) getClient() *client.Client {
	account := request.getAccount()
	return request.filter.cluster.WithCredentials(client.Credentials{AccessKey: account.Access, SecretKey: account.Secret})
}

func (request *request) getHeader(name string) string {
	return string(request.http.Request.Header.Peek(name))
}

// requestFilter runs before versitygw's routes. It refuses excess load and unsupported
// features, bounds request bodies and records metrics.
type requestFilter struct {
	ctx            context.Context
	cluster        *client.Client
	credentials    *credentialCache
	domain         string
	stallTimeout   time.Duration
	documentMemory *semaphore.Weighted
	gate           *overload.Gate
	logger         *slog.Logger
	// logLimit keeps an outage from logging every request.
	logLimit *rate.Limiter
}

func newRequestFilter(ctx context.Context, cluster *client.Client, credentials *credentialCache, settings Config) *requestFilter {
	return &requestFilter{
		ctx: ctx, cluster: cluster, credentials: credentials, domain: settings.Domain, stallTimeout: settings.StallTimeout, logger: settings.Logger,
		documentMemory: semaphore.NewWeighted(documentMemoryLimit), logLimit: rate.NewLimiter(5, 50),
		gate: overload.NewGate(overload.Limits{PermitCount: settings.MaxActiveRequests, BurstTimeout: burstTimeout, OverloadTimeout: overloadTimeout}),
	}
}

func (filter *requestFilter) handle(ctx fiber.Ctx) error {
	start := time.Now()
	current := &request{ctx: filter.ctx, http: ctx.RequestCtx(), filter: filter, operation: "refused"}
	current.http.SetUserValue(requestKey{}, current)
	body := newWireBody(current.http, filter.stallTimeout)

	err := filter.serve(ctx, current, body)
	requestID, hostID := utils.EnsureRequestIDs(ctx)
	if refusal, isRefusal := errors.AsType[s3err.S3Error](err); isRefusal {
		current.http.SetContentType(fiber.MIMEApplicationXML)
		err = ctx.Status(refusal.StatusCode()).Send(refusal.XMLBody(requestID, hostID))
	}
	status := current.http.Response.StatusCode()
	if !body.prepareForReuse(status < http.StatusBadRequest) {
		current.http.SetConnectionClose()
	}
	if status == http.StatusOK && len(current.http.Request.Header.Peek(encryptionHeader)) > 0 {
		current.http.Response.Header.Set(encryptionHeader, encryptionAlgorithm)
	}

	requestCounter.WithLabelValues(current.operation, strconv.Itoa(status)).Inc()
	if errors.Is(current.failure, client.ErrRateLimited) {
		rateLimitedCounter.Inc()
	}
	requestSeconds.WithLabelValues(current.operation).Observe(time.Since(start).Seconds())
	if current.failure != nil {
		filter.logFailure("request failed", current.failure, "operation", current.operation, "status", status, "request_id", requestID)
	}
	return err
}

func (filter *requestFilter) logFailure(message string, err error, attributes ...any) {
	if filter.logLimit.Allow() {
		filter.logger.Warn(message, append(attributes, "error", err)...)
	}
}

// authenticatePresignedV2 replaces versitygw's signature and length checks for the request.
func (filter *requestFilter) authenticatePresignedV2(ctx fiber.Ctx, current *request, body *wireBody) error {
	presigned, err := extractPresignedV2(&current.http.Request, filter.domain)
	if err != nil {
		return err
	}
	if current.presignedAccount, err = presigned.verify(filter.credentials.GetUserAccount, time.Now()); err != nil {
		return err
	}
	switch {
	case strings.HasPrefix(current.getHeader("X-Amz-Content-Sha256"), "STREAMING-"):
		return newNotImplementedError("A chunked payload with signature version 2")
	case body.declaredSize < 0:
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	case body.declaredSize > objectlimit.MaxPartSize:
		return s3err.GetAPIError(s3err.ErrEntityTooLarge)
	}
	utils.ContextKeyAuthenticated.Set(ctx, true)
	return nil
}

func (filter *requestFilter) serve(ctx fiber.Ctx, current *request, body *wireBody) (err error) {
	release, err := filter.gate.AcquirePermit(filter.ctx, true)
	if err != nil {
		overloadCounter.Inc()
		return errSlowDown
	}
	defer release()
	if isPresignedV2(&current.http.Request, filter.domain) {
		if err := filter.authenticatePresignedV2(ctx, current, body); err != nil {
			return err
		}
	}
	if current.route, err = parseRoute(&current.http.Request, filter.domain); err != nil {
		return err
	}
	if err := checkHeaders(&current.http.Request.Header); err != nil {
		return err
	}
	if current.route.hasObjectData {
		var data io.Reader = body
		if strings.HasPrefix(current.getHeader("X-Amz-Content-Sha256"), "STREAMING-AWS4-") {
			data = signedChunkSource{body}
		}
		utils.ContextKeyBodyReader.Set(ctx, data)
		return ctx.Next()
	}
	if body.declaredSize == 0 {
		return ctx.Next()
	}

	// versitygw would buffer a document of any size.
	document, reservedSize, err := readDocument(body, filter.documentMemory)
	defer filter.documentMemory.Release(reservedSize)
	if err != nil {
		return err
	}
	current.http.Request.SetBodyRaw(document)
	return ctx.Next()
}
