package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// The first window is small for a short time to the first byte, but covers an object of 1 MiB.
	firstWindowStripes = 16
	maxWindowStripes   = transfer.RangeStripeCount
	// A reader requests initialReadAhead bytes at once, which covers the mean segment. The read-ahead doubles
	// whenever Read has to wait, up to maxReadAhead, which sustains 1 GB/s at a quarter of a second per window.
	initialReadAhead = 32 << 20
	maxReadAhead     = 256 << 20
	// maxWindowCount bounds the windows of an object with small segments.
	maxWindowCount = 128
	// While other downloads wait for memory, a reader that has not consumed its
	// window within maxConsumeTime loses it, and continues with one stripe.
	maxConsumeTime = time.Second
)

// Reader streams the verified bytes of one object version. Read must not be
// called concurrently with itself; Close may interrupt it.
type Reader struct {
	Object Object
	// Part is set if GetOptions.PartNumber was.
	Part Part
	// Offset and Length are the bytes of the object that Read returns.
	Offset, Length int64

	client *Client
	bucket string
	target location
	// versionID selects the version in the lookups of later segments, and version is their condition.
	versionID string
	version   []byte
	ctx       context.Context
	cancel    context.CancelFunc
	// finishTrace is set by Get, and is idempotent.
	finishTrace func()
	// isEvictable is false if a gateway could not load a discarded window again after an overwrite.
	isEvictable bool

	// mutex guards the following fields. Read holds it throughout.
	mutex sync.Mutex
	// position is the next byte to return, and end the byte after the last.
	position, end int64
	// chargedEnd is the byte after the last stripe that recordDelivery has counted.
	chargedEnd int64
	// windows cover consecutive bytes from position on.
	windows       []*window
	windowStripes int
	// readAhead is the distance from position up to which windows start.
	readAhead int64
	// segment is the most recently located one.
	segment *remoteSegment
	// advancedAt is when a window was last loaded by Read or consumed.
	advancedAt time.Time
	timer      *time.Timer
	// mustRenew is set for a gateway's reader until it starts renewRetention.
	mustRenew bool
	// err is the result of every later Read.
	err error
}

// open reads the first window. On error the reader holds no resources.
func (reader *Reader) open(
	ctx context.Context, client *Client, bucket string, target location, response *metadatapb.GetObjectResponse,
) (err error) {
	// The reader outlives the call, and an HTTP server may reuse the strings' memory.
	reader.bucket = strings.Clone(bucket)
	target.key = strings.Clone(target.key)
	reader.client = client
	reader.target = target
	reader.versionID = cmp.Or(reader.Object.VersionID, NullVersionID)
	reader.version = response.GetObject().GetVersion()
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	reader.position = reader.Offset
	reader.end = reader.Offset + reader.Length
	reader.windowStripes = maxWindowStripes
	reader.readAhead = initialReadAhead
	isGateway := client.shared.options.Certificate != nil
	reader.isEvictable = !isGateway || reader.Object.Size > objectlimit.MaxUnretainedSize
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	reader.mustRenew = isGateway
	reader.timer = time.AfterFunc(maxConsumeTime, reader.evictIfSlow)
	if reader.Length > 0 {
		reader.segment, err = client.newRemoteSegment(reader.ctx, target.bucketID, response, reader.position)
	}
	if err == nil && reader.Length > 0 {
		_, err = reader.waitForHead()
	}
	if err != nil {
		reader.fail(err)
	}
	return err
}

// Read returns only bytes that were verified against the segment root. After an
// error other than io.EOF, the bytes returned so far are a correct prefix.
func (reader *Reader) Read(destination []byte) (int, error) {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if reader.err == nil && reader.position == reader.end {
		reader.fail(io.EOF)
	}
	if reader.err != nil {
		return 0, reader.err
	}
	head, err := reader.waitForHead()
	if err != nil {
		reader.fail(wrapError("read", reader.bucket, reader.target.key, reader.client.shared.explainClosure(err)))
		return 0, reader.err
	}
	length := copy(destination, head.plaintext[reader.position-head.start:])
	reader.recordDelivery(head, length)
	isFirstRead := reader.position == reader.Offset
	reader.position += int64(length)
	if isFirstRead {
		reader.startReadAhead()
	}
	if reader.position == head.end {
		head.release()
		reader.windows = reader.windows[1:]
		reader.advancedAt = time.Now()
		reader.windowStripes = min(2*reader.windowStripes, maxWindowStripes)
	}
	return length, nil
}

// Close stops the download and releases its memory. It always returns nil.
func (reader *Reader) Close() error {
	reader.cancel()
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	reader.fail(fmt.Errorf("reader is %w", ErrClosed))
	reader.finishTrace()
	return nil
}

func (reader *Reader) fail(err error) {
	reader.err = err
	reader.cancel()
	reader.timer.Stop()
	reader.discardWindows()
}

func (reader *Reader) discardWindows() {
	for _, discarded := range reader.windows {
		discarded.release()
	}
	reader.windows = nil
}

// startHead waits for memory and starts to load the window at position. The reader has no window.
func (reader *Reader) startHead() error {
	head, err := reader.planWindow(reader.ctx, reader.position)
	if err != nil {
		return err
	}
	head.reservation, err = reader.client.shared.downloadMemory.Reserve(reader.ctx, head.getPeakMemory())
	if err != nil {
		return err
	}
	finishLoad := head.startLoad(reader.ctx, 0)
	if head.end == reader.end {
		finishLoad()
	} else {
		go finishLoad()
	}
	reader.windows = append(reader.windows, head)
	return nil
}

// waitForHead returns the loaded window that contains position. It waits for
// memory only while the reader holds none.
func (reader *Reader) waitForHead() (*window, error) {
	if len(reader.windows) == 0 {
		if err := reader.startHead(); err != nil {
			return nil, err
		}
	}
	head := reader.windows[0]
	if head.isInUse {
		return head, head.err
	}
	if !head.isLoaded() && reader.position > reader.Offset {
		// A reader that stops early has then requested little more than it consumed.
		consumedSize := reader.position - reader.Offset
		reader.readAhead = min(
			2*max(reader.readAhead, head.end-head.start), initialReadAhead+4*consumedSize, maxReadAhead,
		)
	}
	reader.startReadAhead()
	head.wait()
	if head.isReadAhead && errors.Is(head.err, ErrUnavailable) {
		// The outage may have ended since.
		head.cancel()
		finishLoad := head.startLoad(reader.ctx, 0)
		finishLoad()
		head.wait()
	}
	head.isInUse = true
	reader.advancedAt = time.Now()
	return head, head.err
}

// startReadAhead loads further windows behind at least one. A reader takes no more memory than stays free, so
// that many readers get equal shares and leave some to the next.
func (reader *Reader) startReadAhead() {
	memory := reader.client.shared.downloadMemory
	// Looking up a segment delays the bytes that are ready, so Get does it never and Read once.
	mayLookUp := reader.position > reader.Offset
	for len(reader.windows) < maxWindowCount {
		start := reader.windows[len(reader.windows)-1].end
		distance := start - reader.position
		if start == reader.end || distance >= min(reader.readAhead, memory.GetFreeLargeSize()) {
			return
		}
		if !reader.segment.contains(start) {
			if !mayLookUp {
				return
			}
			mayLookUp = !reader.windows[0].isLoaded()
		}
		// A wait for the rate limit would keep the loaded windows from both the caller and evictIfSlow.
		next, err := reader.planWindow(withoutRateLimitWait(reader.ctx), start)
		if err != nil {
			// waitForHead reports the error if it persists.
			reader.readAhead = 0
			return
		}
		next.reservation = memory.TryReserve(reader.ctx, next.getPeakMemory())
		if next.reservation == nil {
			return
		}
		next.isReadAhead = true
		finishLoad := next.startLoad(reader.ctx, transfer.GetSlack(int(distance)))
		go finishLoad()
		reader.windows = append(reader.windows, next)
	}
}

// planWindow returns the unloaded window that begins at start.
func (reader *Reader) planWindow(ctx context.Context, start int64) (*window, error) {
	if !reader.segment.contains(start) {
		located, err := reader.locateSegment(ctx, start)
		if err != nil {
			return nil, err
		}
		reader.segment = located
	}
	maxStripes := reader.windowStripes
	if start == reader.Offset {
		maxStripes = min(maxStripes, firstWindowStripes)
	}
	return reader.segment.newWindow(start, reader.end, maxStripes), nil
}

// locateSegment returns the segment of the reader's version that contains position.
func (reader *Reader) locateSegment(ctx context.Context, position int64) (*remoteSegment, error) {
	client, target := reader.client, reader.target
	callContext := router.MarkContinuation(ctx)
	response, err := callShard(callContext, client, target.shard, metadatapb.MetadataClient.GetObject,
		&metadatapb.GetObjectRequest{
			BucketId: target.bucketID, Key: target.key, Offset: position,
			VersionId: reader.versionID, Version: reader.version,
		})
	if err != nil {
		return nil, explainDeletedBucket(err)
	}
	return client.newRemoteSegment(ctx, target.bucketID, response, position)
}

// evictIfSlow runs periodically until ctx ends. Discarded windows are fetched
// again when they are needed.
func (reader *Reader) evictIfSlow() {
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if reader.ctx.Err() != nil {
		reader.discardWindows()
		return
	}
	if reader.mustRenew { // Most readers end before this, and need no further timer.
		reader.mustRenew = false
		go reader.renewRetention()
	}
	isSlow := time.Since(reader.advancedAt) > maxConsumeTime
	if reader.isEvictable && isSlow && slices.ContainsFunc(reader.windows, (*window).isContended) {
		reader.discardWindows()
		reader.windowStripes = 1
		reader.readAhead = 0
	}
	reader.timer.Reset(evictionInterval)
}

// renewRetention keeps the version readable after an overwrite or a deletion, until the reader's context ends.
func (reader *Reader) renewRetention() {
	// The values of the reader's context belong to a request, which can end during a call.
	ctx, cancel := context.WithCancel(admission.WithOperation(context.Background()))
	defer cancel()
	context.AfterFunc(reader.ctx, cancel)
	admission.MarkAdmitted(ctx)
	request := &metadatapb.GetObjectRequest{
		BucketId: reader.target.bucketID, Key: reader.target.key, VersionId: reader.versionID, Version: reader.version,
		Offset: math.MaxInt64, RenewsRetention: true, // An offset beyond the end needs no orders.
	}
	poll.RunAtEachTick(ctx, objectlimit.RetentionRenewalInterval, func() {
		// The next tick repeats a failed call, and Read reports a version that is gone.
		_, _ = callShard(router.MarkContinuation(ctx), reader.client, reader.target.shard, metadatapb.MetadataClient.GetObject, request)
	})
}
