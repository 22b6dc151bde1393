package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

const payloadHeader = "X-Amz-Content-Sha256"

// requestFilter runs before versitygw's routes. It refuses unsupported features, bounds
// request bodies and records metrics. It owns the resources that accounts share.
type requestFilter struct {
	ctx         context.Context
	cluster     *client.Client
	credentials *credentialCache
	// rootUser is required by versitygw. Its key is random and never leaves the process.
	rootUser             middlewares.RootUserConfig
	verifyQuerySignature fiber.Handler
	domain               string
	stallTimeout         time.Duration
	documentMemory       *fairshare.Semaphore
	// busyConnections counts the connections that have an authenticated request in progress.
	busyConnections *fairshare.Semaphore
	gate            *overload.Gate
	logger          *slog.Logger
	// logLimit keeps an outage from logging every request.
	logLimit *rate.Limiter
}

func newRequestFilter(ctx context.Context, cluster *client.Client, credentials *credentialCache, settings Config,
) *requestFilter {
	rootUser := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	return &requestFilter{
		ctx:                  ctx,
		cluster:              cluster,
		credentials:          credentials,
		rootUser:             rootUser,
		verifyQuerySignature: middlewares.VerifyPresignedV4Signature(rootUser, credentials, settings.Region, false),
		domain:               settings.Domain,
		stallTimeout:         settings.StallTimeout,
		documentMemory:       fairshare.NewSemaphore(documentMemoryLimit),
		busyConnections:      fairshare.NewSemaphore(int64(settings.MaxConnections)),
		gate:                 newGate(settings.MaxActiveRequests),
		logger:               settings.Logger,
		logLimit:             rate.NewLimiter(5, 50),
	}
}

// wrapHandler creates the request before next, the router, runs. It closes a connection
// whose body was not read to its end, also after a panic or a refusal by the router.
// Otherwise the remainder would be parsed as another request.
func (filter *requestFilter) wrapHandler(next fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(exchange *fasthttp.RequestCtx) {
		body := newWireBody(exchange, filter.stallTimeout)
		request := &request{ctx: filter.ctx, http: exchange, body: body, filter: filter, operation: "refused"}
		exchange.SetUserValue(requestKey{}, request)
		if request.isWrite() {
			request.cancelOnDisconnect()
		}
		next(exchange)
		if !exchange.Response.IsBodyStream() {
			request.runCleanups()
		}
		if !body.isComplete() {
			exchange.SetConnectionClose()
			getClientConnection(exchange).hasUnreadBody.Store(true)
		}
	}
}

func (filter *requestFilter) handle(ctx fiber.Ctx) error {
	start := time.Now()
	request, isParsed := ctx.RequestCtx().UserValue(requestKey{}).(*request)
	if !isParsed {
		return nil // fiber also runs its middleware before it reports a malformed request.
	}
	var hostID string
	request.id, hostID = utils.EnsureRequestIDs(ctx)

	err := filter.serve(ctx, request)
	if refusal, isRefusal := errors.AsType[s3err.S3Error](err); isRefusal {
		request.http.SetContentType(fiber.MIMEApplicationXML)
		err = ctx.Status(refusal.StatusCode()).Send(refusal.XMLBody(request.id, hostID))
	}
	request.body.discardRemainder()
	if !request.body.isComplete() {
		request.http.Request.Header.SetContentLength(0) // Otherwise versitygw waits for the remainder again.
	}
	request.completeResponse()
	filter.recordOutcome(request, time.Since(start))
	return err
}

func (request *request) completeResponse() {
	response := &request.http.Response
	if response.StatusCode() == http.StatusOK && request.getHeader(encryptionHeader) != "" {
		response.Header.Set(encryptionHeader, encryptionAlgorithm)
	}
	if request.hasReferences {
		response.SetBodyRaw(completeReferences(response.Body()))
	}
	if request.slowResponse != nil {
		response.Header.SetContentType(fiber.MIMEApplicationXML)
		response.SetBodyStream(request.slowResponse, chunkedContentLength)
	}
}

func (filter *requestFilter) recordOutcome(request *request, duration time.Duration) {
	status := request.http.Response.StatusCode()
	requestCounter.WithLabelValues(request.operation, strconv.Itoa(status)).Inc()
	requestSeconds.WithLabelValues(request.operation).Observe(duration.Seconds())
	switch {
	case request.failure == nil:
		return
	case errors.Is(request.failure, client.ErrRateLimited):
		rateLimitedCounter.Inc()
	case errors.Is(request.failure, fairshare.ErrTimeout):
		overloadCounter.Inc()
	}
	filter.logFailure("request failed", request.failure,
		"operation", request.operation, "status", status, "request_id", request.id)
}

func (filter *requestFilter) logFailure(message string, err error, attributes ...any) {
	if filter.logLimit.Allow() {
		filter.logger.Warn(message, append(attributes, "error", err)...)
	}
}

func (filter *requestFilter) serve(ctx fiber.Ctx, request *request) (err error) {
	defer func() {
		if request.releasePermit != nil {
			request.releasePermit()
		}
	}()
	if err := request.authenticatePresigned(ctx); err != nil {
		return err
	}
	if request.route, err = parseRoute(&request.http.Request, filter.domain); err != nil {
		return err
	}
	if err := checkHeaders(request.http.Request.Header.All()); err != nil {
		return err
	}
	if request.route.hasObjectData {
		var data io.Reader = request.body
		if payload := request.getHeader(payloadHeader); utils.IsStreamingPayload(payload) {
			data = newFramingValidator(request.body, !utils.IsUnsignedStreamingPayload(payload))
		}
		utils.ContextKeyBodyReader.Set(ctx, data)
		return ctx.Next()
	}
	if request.body.declaredSize == 0 {
		return ctx.Next()
	}

	// versitygw would buffer a document of any size.
	document, err := readDocument(request.body, request.reserveDocumentMemory)
	if err != nil {
		return err
	}
	request.http.Request.SetBodyRaw(document)
	return ctx.Next()
}
