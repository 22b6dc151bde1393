package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// readBufferSize is the only memory of an upload that no budget counts. The
	// body is never read into budgeted memory, so that a blocked Read cannot pin it.
	readBufferSize = 64 << 10
	// evictionInterval is how often an upload or a download checks whether it must
	// release its memory.
	evictionInterval = 250 * time.Millisecond
	// maxStagedSegments bounds the tickets that one upload requests at once after an outage, when the uplink does
	// not limit them. It is below the 50 small segments whose calls a link of 2 Mbit/s carries in time.
	maxStagedSegments = 32
)

// uploadRequest describes the content of an object or of a part.
type uploadRequest struct {
	bucket, key   string
	body          io.Reader
	size, maxSize int64
	// finalize is called after the end of body, and commit at most once after it.
	finalize func() error
	commit   func(ctx context.Context, write pendingWrite, content *metadatapb.Content) (pieceCount uint32, err error)
}

// upload cuts a body into segments. Content of one segment is committed with
// its receipts in one call. Otherwise the segments are stored concurrently as a
// stream, which the commit then names.
type upload struct {
	client  *Client
	request uploadRequest
	// ctx is canceled with the first failure.
	ctx    context.Context
	cancel context.CancelCauseFunc
	stores sync.WaitGroup
	// stagingPermits has an element for each segment that has not been encoded. A segment that waits for its shard or
	// for the rate limit moves to a spill file, so the memory budget alone would not stop the reading of the body.
	stagingPermits chan struct{}
	stagingGate    stagingGate

	// mutex guards the following four fields against spillIfSlow.
	mutex      sync.Mutex
	staged     *stagedSegment
	readSize   int64
	spillTimer *time.Timer
	// streamID is nil until the first segment is flushed.
	streamID []byte

	// resultMutex guards the fields that concurrent stores update.
	resultMutex sync.Mutex
	// target is fixed by the first segment. Its bucketID is 0 before.
	target        location
	minPieceCount int
}

// uploadContent stores and commits the content, and returns the lowest piece count of its segments.
func (client *Client) uploadContent(ctx context.Context, request uploadRequest) (pieceCount int, err error) {
	ctx = admission.WithOperation(ctx)
	if request.size < UnknownSize {
		return 0, fmt.Errorf("size is %d, expected at least 0 or UnknownSize: %w", request.size, ErrInvalidArgument)
	}
	if request.size > request.maxSize {
		return 0, fmt.Errorf("size is %d, expected at most %d: %w", request.size, request.maxSize, ErrObjectTooLarge)
	}
	ctx, finishTrace := client.traceTransfer(ctx, "put", request.bucket, request.key)
	upload := &upload{client: client, request: request}
	defer func() { finishTrace(upload.readSize) }()
	// An invalid key or an unknown bucket is refused before the body is read.
	if _, err := withKey(
		ctx, client, request.bucket, request.key, func(target location) (location, error) { return target, nil },
	); err != nil {
		return 0, err
	}
	upload.stagingPermits = make(chan struct{}, client.shared.getMaxStagedSegments())
	upload.ctx, upload.cancel = context.WithCancelCause(ctx)
	isCommitted := false
	defer func() { upload.close(isCommitted) }()

	if err = upload.readBody(); err == nil {
		err = upload.commit()
	}
	isCommitted = err == nil
	if isCommitted {
		return upload.minPieceCount, nil
	}
	// The upload's own cancellation stands for its cause, also if the deadline of ctx has passed since.
	if cause := context.Cause(upload.ctx); cause != nil && !errors.Is(upload.ctx.Err(), ctx.Err()) {
		err = cause
	}
	return 0, client.shared.explainClosure(upload.explainRefusedBucket(ctx, err))
}

func (upload *upload) readBody() error {
	buffer := bufferpool.Get(readBufferSize)
	defer buffer.Release()
	for {
		length, isEnd, err := fillBuffer(upload.request.body, buffer.Bytes)
		if err != nil {
			return callerError{fmt.Errorf("read body: %w", err)}
		}
		if err := upload.write(buffer.Bytes[:length], isEnd); err != nil || isEnd {
			return err
		}
	}
}

// fillBuffer is like io.ReadFull, but distinguishes the end of body from an
// io.ErrUnexpectedEOF that body itself returns.
func fillBuffer(body io.Reader, buffer []byte) (length int, isEnd bool, err error) {
	for length < len(buffer) && err == nil {
		var readLength int
		readLength, err = body.Read(buffer[length:])
		length += readLength
	}
	if err == io.EOF { // A wrapped io.EOF is a failure, not the end.
		return length, true, nil
	}
	return length, false, err
}

func (upload *upload) write(data []byte, isEnd bool) error {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	declaredSize := upload.request.size
	totalSize := upload.readSize + int64(len(data))
	switch {
	case upload.ctx.Err() != nil:
		return upload.ctx.Err()
	case declaredSize != UnknownSize && (totalSize > declaredSize || (isEnd && totalSize < declaredSize)):
		return fmt.Errorf("read %d bytes, expected %d: %w", totalSize, declaredSize, ErrBodySize)
	case totalSize > upload.request.maxSize:
		return fmt.Errorf("read %d bytes, expected at most %d: %w",
			totalSize, upload.request.maxSize, ErrObjectTooLarge)
	case isEnd:
		declaredSize = totalSize
	}
	for len(data) > 0 {
		// A full segment is flushed only now, when it is known not to be the last.
		if upload.staged != nil && upload.staged.size == upload.staged.capacity {
			if err := upload.flush(); err != nil {
				return err
			}
		}
		if upload.staged == nil {
			if err := upload.startSegment(declaredSize); err != nil {
				return err
			}
		}
		length := min(len(data), upload.staged.capacity-upload.staged.size)
		if err := upload.staged.appendData(upload.ctx, data[:length]); err != nil {
			return err
		}
		data = data[length:]
		upload.readSize += int64(length)
	}
	return upload.ctx.Err()
}

// getMaxStagedSegments exceeds the number of large segments that plaintextMemory holds, so it delays only an upload
// that has small segments or has spilled complete ones.
func (shared *sharedState) getMaxStagedSegments() int {
	return int(min(shared.options.MemoryLimit/8/int64(shared.options.SegmentSize)+2, maxStagedSegments))
}

// startSegment is called with mutex held.
func (upload *upload) startSegment(totalSize int64) error {
	// This wait holds no memory, so the earlier segments can reserve theirs. Each returns its permit or cancels ctx.
	select {
	case upload.stagingPermits <- struct{}{}:
	case <-upload.ctx.Done():
		return upload.ctx.Err()
	}
	capacity := upload.client.shared.options.SegmentSize
	if totalSize != UnknownSize {
		capacity = int(min(int64(capacity), totalSize-upload.readSize))
	}
	staged, err := upload.client.shared.newStagedSegment(upload.ctx, &upload.stagingGate, upload.readSize, capacity)
	if err != nil {
		return err
	}
	upload.staged = staged
	upload.spillTimer = time.AfterFunc(evictionInterval, upload.spillIfSlow)
	return nil
}

func (upload *upload) spillIfSlow() {
	upload.mutex.Lock()
	defer upload.mutex.Unlock()
	if upload.staged == nil {
		return
	}
	if err := upload.staged.spillIfSlow(upload.ctx); err != nil {
		// write and commit check ctx, so the content is never committed without this segment.
		upload.cancel(err)
		upload.takeStaged().release()
		return
	}
	upload.spillTimer.Reset(evictionInterval)
}

// takeStaged is called with mutex held. It returns nil if no segment is staged.
func (upload *upload) takeStaged() *stagedSegment {
	staged := upload.staged
	upload.staged = nil
	if staged != nil {
		upload.spillTimer.Stop()
		staged.gate = nil
	}
	return staged
}

// flush starts to store the staged segment in the stream. It is called with mutex held.
func (upload *upload) flush() error {
	// Waiting here keeps a fast body from filling one spill file after another.
	if err := upload.staged.moveToMemory(upload.ctx, upload.staged.size); err != nil {
		return err
	}
	if upload.streamID == nil {
		upload.streamID = newIdentifier()
	}
	staged, streamID := upload.takeStaged(), upload.streamID
	upload.stores.Go(func() {
		err := upload.storeSegment(
			staged,
			func(ctx context.Context, target pendingWrite, uploaded *metadatapb.UploadedSegment) (uint32, error) {
				response, err := callShard(
					ctx,
					upload.client,
					target.shard,
					metadatapb.MetadataClient.CommitSegment,
					&metadatapb.CommitSegmentRequest{
						BucketId: target.bucketID,
						Key:      target.key,
						StreamId: streamID,
						Offset:   uint64(staged.offset),
						Segment:  uploaded,
					},
				)
				return response.GetPieceCount(), err
			},
		)
		if err != nil {
			upload.cancel(err)
		}
	})
	return nil
}

func (upload *upload) commit() error {
	if err := upload.request.finalize(); err != nil {
		return callerError{err}
	}
	upload.mutex.Lock()
	if upload.staged != nil && upload.streamID != nil {
		if err := upload.flush(); err != nil {
			upload.mutex.Unlock()
			return err
		}
	}
	onlySegment := upload.takeStaged()
	upload.mutex.Unlock()
	if onlySegment != nil {
		return upload.storeSegment(
			onlySegment,
			func(ctx context.Context, write pendingWrite, uploaded *metadatapb.UploadedSegment) (uint32, error) {
				return upload.request.commit(ctx, write, &metadatapb.Content{Segment: uploaded})
			},
		)
	}
	upload.stores.Wait()
	if upload.ctx.Err() != nil {
		return upload.ctx.Err()
	}
	_, err := withTicket(
		upload.getCallContext(upload.readSize),
		upload.client,
		upload.request.bucket,
		upload.request.key,
		func(write pendingWrite) (uint32, error) {
			if err := upload.pinTarget(write.location); err != nil {
				return 0, err
			}
			return upload.request.commit(
				upload.ctx,
				write,
				&metadatapb.Content{Ticket: write.ticket, StreamId: upload.streamID, Size: uint64(upload.readSize)},
			)
		},
	)
	return err
}

// getCallContext returns the context of a call that follows precedingSize bytes of the body.
func (upload *upload) getCallContext(precedingSize int64) context.Context {
	if precedingSize > 0 {
		return router.MarkContinuation(upload.ctx)
	}
	return upload.ctx
}

// close releases all memory, and discards the stream unless it is committed.
func (upload *upload) close(isCommitted bool) {
	upload.cancel(nil)
	upload.mutex.Lock()
	if staged := upload.takeStaged(); staged != nil {
		staged.release()
	}
	upload.mutex.Unlock()
	upload.stores.Wait()
	if !isCommitted && upload.streamID != nil && upload.target.bucketID != 0 {
		upload.abortStream()
	}
}
