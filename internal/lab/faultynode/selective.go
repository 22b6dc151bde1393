package faultynode

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// These behaviors keep every piece and never fail an audit, but leave reads unserved.
const (
	// BehaviorAuditOnly answers every get of more than one share with an internal error.
	BehaviorAuditOnly Behavior = "audit-only"
	// BehaviorTrickle serves those gets at trickleBytesPerSecond.
	BehaviorTrickle Behavior = "trickle"
	// BehaviorWorkersOnly serves those gets only if they have the priority of repair.
	BehaviorWorkersOnly Behavior = "workers-only"
	// BehaviorRetriesOnly serves a get only if it has refused the same one within retryWindow.
	BehaviorRetriesOnly Behavior = "retries-only"
	// BehaviorIntermittent serves gets for intermittentUptime in every intermittentPeriod.
	BehaviorIntermittent Behavior = "intermittent"
)

// SelectiveBehaviors lists the behaviors that only the service score detects.
var SelectiveBehaviors = []Behavior{
	BehaviorAuditOnly, BehaviorTrickle, BehaviorWorkersOnly, BehaviorRetriesOnly, BehaviorIntermittent,
}

const (
	shareBytes            = 4096
	trickleBytesPerSecond = 200
	// retryWindow exceeds the default containment.retry_interval.
	retryWindow        = time.Minute
	intermittentUptime = 5 * time.Second
	intermittentPeriod = 25 * time.Second
)

// selectiveHandler stores pieces as the embedded handler does.
type selectiveHandler struct {
	piecerpc.Handler
	behavior  Behavior
	startedAt time.Time

	// mutex guards refusedAt.
	mutex     sync.Mutex
	refusedAt map[pieceRange]time.Time
}

type pieceRange struct {
	piece                    ids.PieceID
	firstStripe, stripeCount uint32
}

func newSelectiveHandler(honest piecerpc.Handler, behavior Behavior) *selectiveHandler {
	return &selectiveHandler{
		Handler: honest, behavior: behavior, startedAt: time.Now(), refusedAt: map[pieceRange]time.Time{},
	}
}

func (handler *selectiveHandler) Get(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	if !handler.admitGet(ctx, priority, item) {
		return piecerpc.StatusInternal
	}
	return handler.Handler.Get(ctx, priority, item, output)
}

func (handler *selectiveHandler) admitGet(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem,
) bool {
	byteCount := int64(item.Order.SizeLimit)
	if item.StripeCount > 0 {
		byteCount = min(byteCount, int64(item.StripeCount)*shareBytes)
	}
	mayBeAudit := byteCount <= shareBytes
	switch handler.behavior {
	case BehaviorTrickle:
		return mayBeAudit || poll.SleepFor(ctx, time.Duration(byteCount)*time.Second/trickleBytesPerSecond) == nil
	case BehaviorWorkersOnly:
		return mayBeAudit || priority == piecerpc.Background
	case BehaviorRetriesOnly:
		return handler.admitRetry(pieceRange{item.Order.Piece, item.FirstStripe, item.StripeCount})
	case BehaviorIntermittent:
		return time.Since(handler.startedAt)%intermittentPeriod < intermittentUptime
	default:
		return mayBeAudit
	}
}

// admitRetry reports whether requested was refused recently, and otherwise records its refusal.
func (handler *selectiveHandler) admitRetry(requested pieceRange) bool {
	handler.mutex.Lock()
	defer handler.mutex.Unlock()
	maps.DeleteFunc(handler.refusedAt, func(_ pieceRange, at time.Time) bool { return time.Since(at) > retryWindow })
	_, isRetry := handler.refusedAt[requested]
	if isRetry {
		delete(handler.refusedAt, requested)
	} else {
		handler.refusedAt[requested] = time.Now()
	}
	return isRetry
}
