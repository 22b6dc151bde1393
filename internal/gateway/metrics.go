package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/model/ids"
)

var (
	requestCounter = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "nimbara_gateway_requests_total",
		Help: "S3 requests by operation and HTTP status.",
	}, []string{"operation", "status"})
	requestSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "nimbara_gateway_request_seconds",
		Help:    "Time from the request headers to the response headers.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 18),
	}, []string{"operation"})
	piecesAtAcknowledgement = promauto.NewHistogram(prometheus.HistogramOpts{
		Name:    "nimbara_gateway_pieces_at_ack",
		Help:    "Confirmed pieces of a non-empty object's weakest segment when its PUT was acknowledged.",
		Buckets: prometheus.LinearBuckets(ids.MinimumCommitPieces, 5, 10),
	})
	rateLimitedCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_gateway_rate_limited_total",
		Help: "S3 requests that received status 503 because their account exceeded its rate limit.",
	})
	overloadCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_gateway_overload_refusals_total",
		Help: "S3 requests that received status 503 because they waited too long in a saturated gateway.",
	})
	abortedResponseCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "nimbara_gateway_aborted_responses_total",
		Help: "GET and copy requests that failed after their response headers were sent.",
	})
)
