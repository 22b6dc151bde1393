package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/utils"
	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// requestFilter runs before an operation. It parses, validates and authenticates the request,
// bounds its body and records metrics. It owns the resources that accounts share.
type requestFilter struct {
	ctx            context.Context
	cluster        *client.Client
	getShardCount  func(context.Context) (int, error)
	credentials    *credentialCache
	corsRules      *corsCache
	region         string
	domain         string
	stallTimeout   time.Duration
	documentMemory *fairshare.Semaphore
	responseMemory responseMemory
	// processorShares has the units of unitsPerProcessor.
	processorShares *fairshare.Semaphore
	// busyConnections counts the connections that have an authenticated request in progress.
	busyConnections *fairshare.Semaphore
	idleConnections *idleConnections
	keyCalls        *keyCallReservations
	// deferredCount counts the connections that have a deferredResponse.
	deferredCount atomic.Int64
	// selectGate chooses the gate of a request.
	gate, configurationGate, deletionGate *overload.Gate
	logger                                *slog.Logger
	// accessLog may be nil.
	accessLog *slog.Logger
	// logLimit keeps an outage from logging every request.
	logLimit *rate.Limiter
}

func newRequestFilter(ctx context.Context, cluster *client.Client, credentials *credentialCache,
	coordinators *router.Router, settings Config,
) *requestFilter {
	runtimeLimit := settings.Client.GetRuntimeMemoryLimit()
	filter := &requestFilter{
		ctx:               ctx,
		cluster:           cluster,
		credentials:       credentials,
		getShardCount:     coordinators.GetShardCount,
		corsRules:         newCORSCache(coordinators),
		region:            settings.Region,
		domain:            settings.Domain,
		stallTimeout:      settings.StallTimeout,
		documentMemory:    fairshare.NewSemaphore(documentMemoryLimit),
		responseMemory:    newResponseMemory(runtimeLimit),
		busyConnections:   fairshare.NewSemaphore(int64(settings.MaxConnections)),
		idleConnections:   newIdleConnections(),
		keyCalls:          newKeyCallReservations(settings.MaxConnections),
		processorShares:   newProcessorShares(),
		configurationGate: newMemoryGate(runtimeLimit, memoryPerConfiguration),
		deletionGate:      newMemoryGate(runtimeLimit, memoryPerShardDeletion),
		logger:            settings.Logger,
		accessLog:         settings.AccessLog,
		logLimit:          rate.NewLimiter(5, 50),
	}
	filter.gate = overload.NewGate(overload.Limits{
		PermitCount: settings.MaxActiveRequests, Timeout: admissionTimeout, IsBusy: filter.waitsForProcessors,
	})
	return filter
}

// wrapHandler creates the request before next, the router, runs. It closes a connection
// whose body was not read to its end, also after a panic or a refusal by the router.
// Otherwise the remainder would be parsed as another request.
func (filter *requestFilter) wrapHandler(next fasthttp.RequestHandler) fasthttp.RequestHandler {
	return func(exchange *fasthttp.RequestCtx) {
		connection := getClientConnection(exchange)
		filter.idleConnections.addConnection(connection, connection.owner)
		connection.setActive(true)
		body := newWireBody(exchange, filter.stallTimeout)
		request := &request{http: exchange, body: body, filter: filter, startedAt: time.Now()}
		request.ctx = requesttrace.WithTrace(filter.ctx, &request.trace)
		body.trace = &request.trace
		exchange.SetUserValue(requestKey{}, request)
		if request.isWrite() {
			request.cancelOnDisconnect()
		}
		next(exchange)
		if filter.accessLog != nil {
			request.scheduleAccessLine()
		}
		if !exchange.Response.IsBodyStream() {
			request.runCleanups()
		}
		if !body.isComplete() {
			exchange.SetConnectionClose()
			connection.hasUnreadBody.Store(true)
		}
		if connection.isExcess.Load() || connection.isStopping.Load() {
			exchange.SetConnectionClose()
		}
		if !exchange.Response.IsBodyStream() && request.isRefusedForOverload() {
			request.delayRefusal()
		}
	}
}

func (filter *requestFilter) handle(ctx fiber.Ctx) error {
	request := getRequest(ctx.RequestCtx())
	// versitygw's controller sets the header. It does so in another case, so an earlier one would be repeated.
	request.id = utils.NewS3RequestID()
	utils.ContextKeyRequestID.Set(ctx, request.id)

	err := filter.serve(ctx, request)
	if err != nil {
		_, hostID := utils.EnsureRequestIDs(ctx)
		refusal := findS3Error(err)
		request.entry.errorCode = refusal.BaseError().Code
		request.http.SetContentType(fiber.MIMEApplicationXML)
		err = ctx.Status(refusal.StatusCode()).Send(refusal.XMLBody(request.id, hostID))
	}
	request.body.discardRemainder()
	request.addCORSHeaders()
	request.completeResponse()
	filter.recordOutcome(request, time.Since(request.startedAt))
	return err
}

func (request *request) completeResponse() {
	response := &request.http.Response
	if response.StatusCode() < http.StatusMultipleChoices && request.target.key != "" && !request.http.IsDelete() {
		response.Header.Set(encryptionHeader, encryptionAlgorithm)
	}
	if response.StatusCode() == http.StatusNotModified {
		// A cache would give the object the type of versitygw's error document.
		response.Header.SetNoDefaultContentType(true)
		response.Header.SetContentType("")
	}
	if request.slowResponse != nil {
		response.Header.SetContentType(fiber.MIMEApplicationXML)
		response.SetBodyStream(request.slowResponse, chunkedContentLength)
	}
}

func (filter *requestFilter) recordOutcome(request *request, duration time.Duration) {
	status := request.http.Response.StatusCode()
	operation := request.getOperationName()
	requestCounter.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	requestSeconds.WithLabelValues(operation).Observe(duration.Seconds())
	switch {
	case request.failure == nil:
		return
	case errors.Is(request.failure, client.ErrRateLimited):
		rateLimitedCounter.Inc()
	case errors.Is(request.failure, fairshare.ErrTimeout):
		overloadCounter.Inc()
	}
	filter.logFailure("request failed", request.failure,
		"operation", operation, "status", status, "request_id", request.id)
}

func (filter *requestFilter) logFailure(message string, err error, attributes ...any) {
	if filter.logLimit.Allow() {
		filter.logger.Warn(message, append(attributes, "error", err)...)
	}
}

func (filter *requestFilter) serve(ctx fiber.Ctx, request *request) (err error) {
	defer filter.recoverPanic(&err)
	defer func() {
		request.finishDecoding()
		if request.releasePermit != nil {
			request.releasePermit()
		}
	}()
	if getClientConnection(request.http).isExcess.Load() {
		overloadCounter.Inc()
		return errSlowDown
	}
	if request.target, err = parseTarget(&request.http.Request, filter.domain); err != nil {
		return err
	}
	if request.http.IsOptions() && request.target.bucket != "" {
		request.route.operation = metrics.ActionOptions
		return request.answerPreflight()
	}
	request.http.URI().SetPath(request.target.signedPath) // versitygw's verifiers encode it again.
	if err := request.routeAndAuthenticate(ctx); err != nil {
		return err
	}
	ctx.Path(request.target.getPath())
	return ctx.Next()
}

func (request *request) routeAndAuthenticate(ctx fiber.Ctx) (err error) {
	defer request.trace.BeginSpan(requesttrace.Authentication).End()
	if err := request.authenticatePresigned(ctx); err != nil {
		return err
	}
	if request.route, err = parseRoute(&request.http.Request, request.target); err != nil {
		return err
	}
	return request.authenticate(ctx)
}

// recoverPanic, if it is deferred, makes a panic the error of one request.
func (filter *requestFilter) recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v", value)
		filter.logFailure("request failed", *err, "stack", string(debug.Stack()))
	}
}
