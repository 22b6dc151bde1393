package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxConcurrentReports bounds the reports of bad pieces in progress. Further
	// ones are dropped; audits find those pieces too.
	maxConcurrentReports = 16
	// chargedPieceCount is the number of responses for which a window reserves memory: the required ones and a
	// few duplicates.
	chargedPieceCount = ids.RequiredPieces + 3
)

// remoteSegment is one segment of the object being read.
type remoteSegment struct {
	client   *Client
	bucketID uint64
	// offset is the position of the segment in the object.
	offset    int64
	layout    segment.Layout
	keyDigest [sha256.Size]byte
	// source is replaced when the record is read again.
	source atomic.Pointer[transfer.Source]
}

// newRemoteSegment returns the segment of response, which must contain position.
func (client *Client) newRemoteSegment(
	ctx context.Context, bucketID uint64, response *metadatapb.GetObjectResponse, position int64,
) (*remoteSegment, error) {
	source, err := client.shared.engine.NewSource(ctx, client.resolveNodes, response.GetSegment())
	if err != nil {
		return nil, err
	}
	remote := &remoteSegment{
		client:    client,
		bucketID:  bucketID,
		offset:    int64(response.GetSegmentOffset()),
		layout:    source.Layout,
		keyDigest: sha256.Sum256(response.GetSegment().GetSegmentKey()),
	}
	if !remote.contains(position) {
		return nil, fmt.Errorf("coordinator returned %d bytes at offset %d for offset %d",
			source.Layout.PlaintextSize, remote.offset, position)
	}
	if response.GetSegment().GetIsRetained() {
		source.MarkAsRetry() // Nodes may have purged the pieces, and the reads of a retry are not scored.
	}
	remote.source.Store(source)
	return remote, nil
}

func (remote *remoteSegment) contains(position int64) bool {
	return remote.offset <= position && position < remote.offset+int64(remote.layout.PlaintextSize)
}

func (remote *remoteSegment) reloadRecord(ctx context.Context) error {
	client, id := remote.client, remote.source.Load().ID
	response, err := callShard(ctx, client, id.Shard(), metadatapb.MetadataClient.GetSegment,
		&metadatapb.GetSegmentRequest{BucketId: remote.bucketID, SegmentId: id[:], SegmentKeyDigest: remote.keyDigest[:]})
	if errors.Is(err, objecterror.ErrSegmentNotFound) {
		return fmt.Errorf("segment %s no longer exists: %w", id, ErrObjectChanged)
	} else if err != nil {
		return explainDeletedBucket(err)
	}
	source, err := client.shared.engine.NewSource(ctx, client.resolveNodes, response.GetSegment())
	if err != nil {
		return err
	}
	if source.ID != id || source.Layout != remote.layout {
		return fmt.Errorf("coordinator returned segment %s of %d bytes, expected %s of %d bytes",
			source.ID, source.Layout.PlaintextSize, id, remote.layout.PlaintextSize)
	}
	source.MarkAsRetry()
	remote.source.Store(source)
	return nil
}

func (remote *remoteSegment) reportPieces(id ids.SegmentID, stripes merkle.StripeRange, badPieces []transfer.BadPiece) {
	client := remote.client
	select {
	case client.shared.reportSlots <- struct{}{}:
	default:
		return
	}
	request := &metadatapb.ReportPiecesRequest{
		BucketId:    remote.bucketID,
		SegmentId:   id[:],
		FirstStripe: uint32(stripes.First),
		StripeCount: uint32(stripes.Count),
	}
	for _, piece := range badPieces {
		request.PieceNumbers = append(request.PieceNumbers, byte(piece.Number))
		request.Aliases = append(request.Aliases, piece.Alias)
	}
	client.shared.runInBackground("ReportPieces", func(ctx context.Context) error {
		defer func() { <-client.shared.reportSlots }()
		_, err := callShard(ctx, client, id.Shard(), metadatapb.MetadataClient.ReportPieces, request)
		return err
	})
}

// window is the bytes [start, end) of the object, all in one segment.
type window struct {
	segment    *remoteSegment
	stripes    merkle.StripeRange
	start, end int64
	// plannedEnd is the stripe after the last that the reader needs from the segment.
	plannedEnd int
	// reservation is set before the load, and changed only by the reader.
	reservation *membudget.Reservation
	// isInUse is set once the reader has waited for the load.
	isInUse bool
	// isReadAhead is set if the load began before the reader needed the window.
	isReadAhead bool

	// loaded is closed when the load has ended.
	loaded chan struct{}
	cancel context.CancelFunc

	// These are the result of the load.
	buffer    *bufferpool.Buffer
	plaintext []byte
	nodes     [ids.RequiredPieces]ids.NodeAlias
	err       error
}

// newWindow returns a window from start of at most maxStripes, not beyond end. Unless it
// is the last, it ends at a multiple of maxStripes, so that the next ones have short proofs.
func (remote *remoteSegment) newWindow(start, end int64, maxStripes int) *window {
	end = min(end, remote.offset+int64(remote.layout.PlaintextSize))
	stripes := remote.layout.FindStripes(int(start-remote.offset), int(end-start))
	plannedEnd := stripes.GetEnd()
	if stripes.Count > maxStripes {
		stripes.Count = maxStripes - stripes.First%maxStripes
	}
	offset, length := remote.layout.GetPlaintextRange(stripes)
	end = min(end, remote.offset+int64(offset+length))
	return &window{segment: remote, stripes: stripes, start: start, end: end, plannedEnd: plannedEnd}
}

// getPeakMemory returns the size of the responses in bytes. The plaintext is smaller, and exists beside them
// only while a core decodes it.
func (window *window) getPeakMemory() int {
	_, rangeLength := window.segment.layout.GetByteRange(window.stripes)
	return chargedPieceCount * bufferpool.GetCapacity(rangeLength+merkle.MaxProofSize)
}

// startLoad requests the ranges, so that the next window's choice of holders sees them. The caller runs
// finishLoad once, on any goroutine.
func (window *window) startLoad(ctx context.Context, slack time.Duration) (finishLoad func()) {
	ctx, window.cancel = context.WithCancel(ctx)
	window.loaded = make(chan struct{})
	fetch := window.segment.source.Load().StartFetch(window.stripes, window.plannedEnd, slack)
	return func() {
		defer close(window.loaded)
		plaintext, err := window.decodeFetch(ctx, fetch)
		window.err = err
		if err == nil {
			offset, _ := window.segment.layout.GetPlaintextRange(window.stripes)
			firstByte := window.segment.offset + int64(offset)
			window.plaintext = plaintext[window.start-firstByte : window.end-firstByte]
		}
	}
}

// decodeFetch returns the plaintext of the window's stripes. If the holders are exhausted, it reads the record
// again by ID, because repair may have moved the pieces or the orders may have expired, and dials the holders
// that recently refused, because they may have restarted.
func (window *window) decodeFetch(ctx context.Context, fetch *transfer.Fetch) ([]byte, error) {
	remote := window.segment
	plaintext, err := window.decodeOnce(ctx, fetch)
	if errors.Is(err, transfer.ErrSourcesExhausted) {
		if err := remote.reloadRecord(ctx); err != nil {
			return nil, err
		}
		plaintext, err = window.decodeOnce(ctx, remote.source.Load().StartFetch(window.stripes, window.plannedEnd, 0))
	}
	switch {
	case errors.Is(err, transfer.ErrSourcesExhausted):
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	case errors.Is(err, segment.ErrAuthentication):
		return nil, fmt.Errorf("%w: %w", ErrCorruptObject, err)
	default:
		return plaintext, err
	}
}

func (window *window) decodeOnce(ctx context.Context, fetch *transfer.Fetch) ([]byte, error) {
	plaintext, badPieces, err := fetch.Decode(ctx, func() []byte {
		_, length := window.segment.layout.GetPlaintextRange(window.stripes)
		window.buffer = bufferpool.Get(length)
		return window.buffer.Bytes[:0]
	})
	window.nodes = fetch.Nodes
	if len(badPieces) > 0 {
		window.segment.reportPieces(window.segment.source.Load().ID, window.stripes, badPieces)
	}
	return plaintext, err
}

func (window *window) isLoaded() bool {
	select {
	case <-window.loaded:
		return true
	default:
		return false
	}
}

// wait returns after the load, and shrinks the reservation to the plaintext.
func (window *window) wait() {
	<-window.loaded
	if window.buffer != nil {
		window.reservation.Shrink(cap(window.buffer.Bytes))
	}
}

func (window *window) isContended() bool { return window.reservation.IsContended() }

func (window *window) release() {
	window.cancel()
	<-window.loaded
	window.buffer.Release()
	window.reservation.Release()
	window.buffer = nil
	window.plaintext = nil
}
