package client

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxPinnedSegments bounds the work and the memory of one reader. It covers 10,000 parts of one segment each.
	maxPinnedSegments = 10_000
	// pinMemorySize is an upper estimate of the heap bytes of one metadatapb.PinnedSegment.
	pinMemorySize = 800
	// pinRenewalInterval separates the renewal calls of one reader, which count toward the account's request rate.
	pinRenewalInterval = 30 * time.Second
)

// segmentPins lets a reader finish a version that is overwritten or deleted. A gateway can only report that by
// closing the connection, after which some S3 tools append the rest of the new version to what they have.
//
// A pin is no order: the coordinator still authorizes the lookup of each segment.
type segmentPins struct {
	// firstPageResult receives one value.
	firstPageResult chan error

	// mutex guards the fields below.
	mutex sync.Mutex
	// segments are consecutive.
	segments []*metadatapb.PinnedSegment
	grants   []*fairshare.Grant
}

// startPinning loads the pins of the reader's range in the background, and keeps them until reader.ctx ends.
// Pins that do not reach the end of the range cannot complete the download, so they are released at once.
func (reader *Reader) startPinning() {
	pins := reader.pins
	request := &metadatapb.PinSegmentsRequest{
		BucketId: reader.target.bucketID, Key: reader.target.key, Version: reader.version,
		StartOffset: uint64(reader.Offset), EndOffset: uint64(reader.end),
	}
	go func() {
		pinnedEnd, err := pins.loadPage(reader, request)
		pins.firstPageResult <- err
		for pinnedEnd != 0 && pinnedEnd < request.GetEndOffset() {
			request = proto.CloneOf(request)
			request.StartOffset = pinnedEnd
			pinnedEnd, _ = pins.loadPage(reader, request) // The download has begun, and continues without pins.
		}
		if pinnedEnd == 0 {
			pins.releaseMemory()
			return
		}
		context.AfterFunc(reader.ctx, pins.releaseMemory)
		pins.renewPages(reader, request)
	}()
}

// renewPages replaces one page per pinRenewalInterval in rotation, because repair changes the holders. It returns
// when reader.ctx ends or the version is deleted. A failed call leaves the previous pins in place.
func (pins *segmentPins) renewPages(reader *Reader, request *metadatapb.PinSegmentsRequest) {
	startOffset := uint64(reader.Offset)
	for poll.SleepFor(reader.ctx, pinRenewalInterval) == nil {
		request = proto.CloneOf(request)
		request.StartOffset = startOffset
		response, err := callShard(withoutRateLimitWait(reader.ctx), reader.client, reader.target.shard,
			metadatapb.MetadataClient.PinSegments, request)
		if errors.Is(err, ErrObjectChanged) {
			return
		}
		for _, renewed := range response.GetSegments() {
			pins.replaceSegment(renewed)
			startOffset = renewed.GetEndOffset()
		}
		if startOffset >= request.GetEndOffset() {
			startOffset = uint64(reader.Offset)
		}
	}
}

// replaceSegment has no effect after releaseMemory.
func (pins *segmentPins) replaceSegment(renewed *metadatapb.PinnedSegment) {
	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	if index := pins.findIndex(renewed.GetStartOffset()); index < len(pins.segments) {
		pins.segments[index] = renewed
	}
}

// loadPage returns the offset after the last pinned segment. That is 0 after an error, beyond a limit, and with
// a coordinator of the previous release.
func (pins *segmentPins) loadPage(
	reader *Reader, request *metadatapb.PinSegmentsRequest,
) (pinnedEnd uint64, err error) {
	response, err := callShard(router.MarkContinuation(reader.ctx), reader.client, reader.target.shard,
		metadatapb.MetadataClient.PinSegments, request)
	if status.Code(err) == codes.Unimplemented {
		return 0, nil
	} else if err != nil {
		return 0, explainDeletedBucket(err)
	}
	page := response.GetSegments()
	if len(page) == 0 || page[len(page)-1].GetEndOffset() <= request.GetStartOffset() {
		return 0, fmt.Errorf("coordinator returned no pin for offset %d", request.GetStartOffset())
	}

	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	if len(pins.segments)+len(page) > maxPinnedSegments {
		return 0, nil
	}
	grant := reader.client.shared.pinMemory.TryAcquire(reader.ctx, int64(len(page))*pinMemorySize)
	if grant == nil {
		return 0, nil
	}
	pins.grants = append(pins.grants, grant)
	pins.segments = append(pins.segments, page...)
	return page[len(page)-1].GetEndOffset(), nil
}

// waitForFirstPage is called at most once. pins may be nil.
func (pins *segmentPins) waitForFirstPage() error {
	if pins == nil {
		return nil
	}
	return <-pins.firstPageResult
}

// findSegment returns the pinned segment that contains position, or nil. pins may be nil.
func (pins *segmentPins) findSegment(position int64) *metadatapb.PinnedSegment {
	if pins == nil {
		return nil
	}
	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	index := pins.findIndex(uint64(position))
	if index == len(pins.segments) {
		return nil
	}
	return pins.segments[index]
}

// findIndex returns the index of the first segment that ends after offset, or len(segments). mutex is held.
func (pins *segmentPins) findIndex(offset uint64) int {
	return sort.Search(len(pins.segments), func(index int) bool { return pins.segments[index].GetEndOffset() > offset })
}

func (pins *segmentPins) releaseMemory() {
	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	for _, grant := range pins.grants {
		grant.Release()
	}
	pins.grants = nil
	pins.segments = nil
}
