package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxOutageRestarts bounds how often a segment or a batch of deletions returns its reservation during an
	// outage and begins again. After that it keeps the reservation, so a flapping shard cannot starve it.
	maxOutageRestarts = 3
	// maxUnansweredTimeouts is the number of timeouts after its shard's last answer for which a ticket request is repeated.
	maxUnansweredTimeouts = 2
	// maxTicketDelay is negligible against the lifetime of a ticket.
	maxTicketDelay = time.Second
)

// commitFunc commits the receipts of one segment.
type commitFunc func(context.Context, pendingWrite, *metadatapb.UploadedSegment) (pieceCount uint32, err error)

// storeSegment encodes staged, whose ownership it takes, puts its pieces and
// passes their receipts to commit. At most one call of commit takes effect.
func (upload *upload) storeSegment(staged *stagedSegment, commit commitFunc) error {
	releasePermit := sync.OnceFunc(func() { <-upload.stagingPermits })
	for restartCount := 0; ; restartCount++ {
		rejected, err := upload.storeWithOneTicket(staged, releasePermit, commit)
		if rejected == nil || restartCount == maxSegmentRestarts {
			return err
		}
		var stagingError error
		staged, stagingError = upload.client.stageRejectedSegment(upload.ctx, rejected, staged.offset)
		if stagingError != nil {
			upload.client.shared.options.Logger.Debug("cannot store a refused segment again", "error", stagingError)
			return cmp.Or(upload.ctx.Err(), err)
		}
	}
}

// storeWithOneTicket returns a rejectedSegment with ErrTooFewPieces if that is the answer of commit.
func (upload *upload) storeWithOneTicket(
	staged *stagedSegment, onEncoded func(), commit commitFunc,
) (rejected *rejectedSegment, err error) {
	defer staged.release()
	// The reservation comes first, so that waiting does not consume the ticket's lifetime.
	memory := segmentMemory{staged: staged, gate: &upload.stagingGate}
	defer memory.endSuspension()
	if err := memory.reserveMemory(upload.ctx); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	size := int64(staged.size)
	var targetGroup uint64
	if shared := upload.client.shared; shared.options.Certificate != nil { // Only a gateway's groups are honored.
		var endSegment func()
		targetGroup, endSegment = shared.engine.AssignTargetGroup(staged.size)
		defer endSegment()
	}
	write, store, err := upload.beginSegment(upload.getCallContext(staged.offset), &memory, targetGroup)
	if err != nil {
		memory.releasePieces()
		return nil, err
	}
	reservation := *memory.pieces
	staged.release()
	onEncoded()

	uploaded, err := store.Send(upload.ctx)
	// A commit that waits for an unavailable shard does not use the uplink.
	commitContext := router.WithOutageObserver(upload.ctx, reservation.uplink.RecordCommit)
	var pieceCount uint32
	// All commits have one ticket, so at most one takes effect.
	for uploaded != nil {
		pieceCount, err = commit(commitContext, write, uploaded)
		if !errors.Is(err, ErrTooFewPieces) {
			rejected = nil
			break
		}
		rejected = &rejectedSegment{target: write.location, uploaded: uploaded}
		uploaded = store.SendRemaining(upload.ctx, uploaded)
		err = cmp.Or(upload.ctx.Err(), err)
	}
	if err == nil && store.HasPendingPieces() {
		reservation.uplink.RecordCommit()
		upload.client.addLateReceipts(write.location, store, reservation)
	} else {
		store.Close()
		reservation.release()
	}
	if err == nil {
		upload.recordPieceCount(int(pieceCount))
		upload.client.shared.recordTransfer(upload.ctx, nodeload.Write, size, time.Since(startedAt))
	}
	return rejected, err
}

// requestTicket holds none of memory while it waits for an unavailable shard, and all of it when it succeeds.
// A ticket that has aged during the new reservation is replaced, because it could expire during the puts.
func (upload *upload) requestTicket(
	ctx context.Context, memory *segmentMemory, targetGroup uint64,
) (target location, begin *metadatapb.BeginSegmentResponse, err error) {
	client := upload.client
	ctx = withRateLimitPause(ctx, memory.yieldMemory)
	callBegin := func(ctx context.Context) (*metadatapb.BeginSegmentResponse, error) {
		return withKey(ctx, client, upload.request.bucket, upload.request.key,
			func(resolved location) (*metadatapb.BeginSegmentResponse, error) {
				target = resolved
				return callShard(ctx, client, target.shard, metadatapb.MetadataClient.BeginSegment,
					&metadatapb.BeginSegmentRequest{
						BucketId: target.bucketID, Key: target.key, MaxSize: uint32(memory.staged.size),
						ConnectionLimit: client.shared.getUploadNodeLimit(), SubsetSeed: client.shared.subsetSeed,
						TargetGroup: targetGroup, SuspectedRegions: client.shared.scheduler.ListSuspectedRegions(),
					})
			})
	}
	for range maxOutageRestarts {
		begin, err = callBegin(router.WithOutageObserver(ctx, func() { memory.releaseForOutage(ctx) }))
		if memory.pieces != nil || ctx.Err() != nil {
			return target, begin, cmp.Or(err, ctx.Err())
		}
		client.shared.recordLateTicket(target.shard, err)
		if errors.Is(err, context.DeadlineExceeded) {
			begin, err = client.shared.repeatWithMemory(ctx, target.shard, memory, callBegin, err)
			return target, begin, err
		}
		if err != nil {
			return target, begin, err
		}
		issuedAt := time.Now()
		if err = memory.reserveMemory(ctx); err != nil || time.Since(issuedAt) < maxTicketDelay {
			return target, begin, err
		}
	}
	begin, err = callBegin(ctx)
	return target, begin, err
}

// recordLateTicket takes the result of a ticket request that has met an outage. A gateway has no slow link.
func (shared *sharedState) recordLateTicket(shard ids.ShardID, err error) {
	isUnanswered := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) || errors.Is(err, ErrUnavailable)
	if shared.options.Certificate == nil && !isUnanswered {
		shared.lateTicketTimes.Store(shard, time.Now())
	}
}

func (shared *sharedState) hasLateTicketWithin(shard ids.ShardID, duration time.Duration) bool {
	answeredAt, _ := shared.lateTicketTimes.Load(shard)
	lastTime, _ := answeredAt.(time.Time)
	return time.Since(lastTime) < duration
}

// repeatWithMemory follows a ticket request that timed out with err. If its shard has answered others meanwhile, it has
// queued behind them on the link, and is repeated. The reservation bounds the requests that then share the link, of which
// the first can still queue behind the abandoned ones. A shard that stops answering ends all repetitions.
func (shared *sharedState) repeatWithMemory(
	ctx context.Context, shard ids.ShardID, memory *segmentMemory,
	callBegin func(context.Context) (*metadatapb.BeginSegmentResponse, error), err error,
) (begin *metadatapb.BeginSegmentResponse, _ error) {
	timeout := shared.options.MetadataTimeout
	if !shared.hasLateTicketWithin(shard, timeout) {
		return nil, err
	}
	if err := memory.reserveMemory(ctx); err != nil {
		return nil, err
	}
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && shared.hasLateTicketWithin(shard, maxUnansweredTimeouts*timeout) {
		begin, err = callBegin(ctx)
		shared.recordLateTicket(shard, err)
	}
	return begin, err
}

func (upload *upload) beginSegment(
	ctx context.Context, memory *segmentMemory, targetGroup uint64,
) (write pendingWrite, store *transfer.Store, err error) {
	client, key := upload.client, upload.request.key
	target, begin, err := upload.requestTicket(ctx, memory, targetGroup)
	if err == nil {
		err = upload.pinTarget(target)
	}
	if err != nil {
		return write, nil, err
	}
	store, err = client.shared.engine.NewStore(transfer.StoreRequest{
		Begin: begin, Plaintext: memory.staged.buffer.Bytes, ReportMemory: memory.pieces.shrink,
		TargetGroup: targetGroup, Resolve: client.resolveNodes,
		SelectNodes: func(ctx context.Context, request *metadatapb.SelectMoreNodesRequest) (*metadatapb.Orders, error) {
			request.BucketId = target.bucketID
			request.Key = key
			response, err := callShard(ctx, client, target.shard, metadatapb.MetadataClient.SelectMoreNodes, request)
			return response.GetOrders(), err
		},
	})
	return pendingWrite{location: target, applyDeadline: begin.GetApplyDeadline()}, store, err
}

// addLateReceipts finishes the puts of a committed segment in the background,
// and then releases store and reservation.
func (client *Client) addLateReceipts(target location, store *transfer.Store, reservation pieceReservation) {
	key := strings.Clone(target.key) // The caller may reuse the string's memory after Put.
	client.shared.runInBackground("AddReceipts", func(ctx context.Context) error {
		late := store.CollectLateReceipts(ctx, reservation.memory.WatchContention())
		store.Close()
		reservation.release()
		if late == nil {
			return nil
		}
		_, err := callShard(admission.WithAdmittedOperation(ctx), client, target.shard,
			metadatapb.MetadataClient.AddReceipts,
			&metadatapb.AddReceiptsRequest{BucketId: target.bucketID, Key: key, Segment: late})
		if errors.Is(err, objecterror.ErrSegmentNotFound) {
			return nil // The object has been overwritten or deleted since the commit.
		}
		return err
	})
}

// abortStream frees the pending segments before they expire. It is safe after a
// commit with an unknown outcome, because it ignores a stream that is in use.
func (upload *upload) abortStream() {
	client, shard := upload.client, upload.target.shard
	request := &metadatapb.AbortStreamRequest{
		BucketId: upload.target.bucketID,
		Key:      strings.Clone(upload.target.key),
		StreamId: upload.streamID,
	}
	client.shared.runInBackground("AbortStream", func(ctx context.Context) error {
		_, err := callShard(ctx, client, shard, metadatapb.MetadataClient.AbortStream, request)
		return err
	})
}

// pinTarget fails if earlier segments went to another incarnation of the bucket.
func (upload *upload) pinTarget(target location) error {
	upload.resultMutex.Lock()
	defer upload.resultMutex.Unlock()
	if upload.target.bucketID != 0 && upload.target != target {
		return fmt.Errorf("%w: the bucket was recreated during the upload", ErrUnavailable)
	}
	upload.target = target
	return nil
}

func (upload *upload) recordPieceCount(pieceCount int) {
	upload.resultMutex.Lock()
	defer upload.resultMutex.Unlock()
	if upload.minPieceCount == 0 || pieceCount < upload.minPieceCount {
		upload.minPieceCount = pieceCount
	}
}

// explainRefusedBucket translates the refusal of a bucket ID by a commit, which
// cannot be repeated with another ID because its plaintext has been released.
func (upload *upload) explainRefusedBucket(ctx context.Context, err error) error {
	if !isBucketIDRefused(err) {
		return err
	}
	upload.client.shared.buckets.remove(upload.request.bucket)
	_, resolveErr := upload.client.resolveBucket(ctx, upload.request.bucket)
	if errors.Is(resolveErr, ErrBucketNotFound) {
		return resolveErr
	}
	return fmt.Errorf("%w: the bucket changed during the upload: %s", ErrUnavailable, err.Error())
}
