package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// The first window is small for a short time to the first byte. Later ones
	// read 128 KiB per piece, which amortizes the cost of a call and of its proof.
	firstWindowStripes = 8
	maxWindowStripes   = 32
	// maxWindowCount bounds the window being consumed plus those read ahead.
	maxWindowCount = 4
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
	// version pins the lookups of later segments.
	version []byte
	ctx     context.Context
	cancel  context.CancelFunc

	// mutex guards the following fields. Read holds it throughout.
	mutex sync.Mutex
	// position is the next byte to return, and end the byte after the last.
	position, end int64
	// windows cover consecutive bytes from position on.
	windows       []*window
	windowStripes int
	// segment is the most recently located one.
	segment *remoteSegment
	// advancedAt is when a window was last loaded by Read or consumed.
	advancedAt time.Time
	timer      *time.Timer
	// err is the result of every later Read.
	err error
}

// open reads the first window. On error the reader holds no resources.
func (reader *Reader) open(ctx context.Context, client *Client, bucket string, target location, response *metadatapb.GetObjectResponse) (err error) {
	// The reader outlives the call, and an HTTP server may reuse the strings' memory.
	reader.bucket, target.key = strings.Clone(bucket), strings.Clone(target.key)
	reader.client, reader.target, reader.version = client, target, response.GetObject().GetVersion()
	reader.ctx, reader.cancel = context.WithCancel(ctx)
	reader.position, reader.end, reader.windowStripes = reader.Offset, reader.Offset+reader.Length, firstWindowStripes
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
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
	reader.windowStripes = maxWindowStripes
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
		reader.fail(wrapError("read", reader.bucket, reader.target.key, err))
		return 0, reader.err
	}
	length := copy(destination, head.plaintext[reader.position-head.start:])
	if reader.position += int64(length); reader.position == head.end {
		head.release()
		reader.windows, reader.advancedAt = reader.windows[1:], time.Now()
		reader.windowStripes = min(2*reader.windowStripes, maxWindowStripes)
	}
	reader.startReadAhead()
	return length, nil
}

// Close stops the download and releases its memory. It always returns nil.
func (reader *Reader) Close() error {
	reader.cancel()
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	reader.fail(fmt.Errorf("reader is %w", ErrClosed))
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

// waitForHead returns the loaded window that contains position. It waits for
// memory only while the reader holds none.
func (reader *Reader) waitForHead() (*window, error) {
	if len(reader.windows) == 0 {
		head, err := reader.planWindow(reader.position)
		if err != nil {
			return nil, err
		}
		if head.reservation, err = reader.client.shared.downloadMemory.Reserve(reader.ctx, head.getPeakMemory()); err != nil {
			return nil, err
		}
		head.load(reader.ctx)
		reader.windows = append(reader.windows, head)
	}
	head := reader.windows[0]
	if !head.isInUse {
		head.wait()
		head.isInUse, reader.advancedAt = true, time.Now()
	}
	return head, head.err
}

// startReadAhead loads further windows with uncontended memory.
func (reader *Reader) startReadAhead() {
	for reader.windowStripes == maxWindowStripes && len(reader.windows) < maxWindowCount {
		start := reader.position
		if len(reader.windows) > 0 {
			start = reader.windows[len(reader.windows)-1].end
		}
		if start == reader.end {
			return
		}
		next, err := reader.planWindow(start)
		if err != nil {
			// This suspends read-ahead. waitForHead reports the error if it persists.
			reader.windowStripes = 1
			return
		}
		if next.reservation = reader.client.shared.downloadMemory.TryReserve(reader.ctx, next.getPeakMemory()); next.reservation == nil {
			return
		}
		next.startLoad(reader.ctx)
		reader.windows = append(reader.windows, next)
	}
}

// planWindow returns the unloaded window that begins at start.
func (reader *Reader) planWindow(start int64) (*window, error) {
	if !reader.segment.contains(start) {
		response, err := callShard(router.MarkContinuation(reader.ctx), reader.client, reader.target.shard, metadatapb.MetadataClient.GetObject,
			&metadatapb.GetObjectRequest{BucketId: reader.target.bucketID, Key: reader.target.key, Offset: start, Version: reader.version})
		if err != nil {
			return nil, err
		}
		located, err := reader.client.newRemoteSegment(reader.ctx, reader.target.bucketID, response, start)
		if err != nil {
			return nil, err
		}
		reader.segment = located
	}
	return reader.segment.newWindow(start, reader.end, reader.windowStripes), nil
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
	if time.Since(reader.advancedAt) > maxConsumeTime && slices.ContainsFunc(reader.windows, (*window).isContended) {
		reader.discardWindows()
		reader.windowStripes = 1
	}
	reader.timer.Reset(evictionInterval)
}
