package piecerpc

import (
	"math"
	"slices"

	"github.com/nimbara/nimbara/internal/rpc/pacing"
)

// minSliceRoom keeps the end of a batch from taking a turn of the link for a few bytes.
const minSliceRoom = 16 << 10

// pacedQueue holds the paced messages of one connection, which leave at the grants of a pacer. The mutex of
// its sender guards it. A short message leaves in one frame, and a longer one in slices.
type pacedQueue struct {
	// flow is nil if the peer does not acknowledge, and the queue is then unused.
	flow *pacing.Flow
	// link is nil until the sender starts.
	link *nodeLink

	whole, sliced []*outgoingMessage
	// size is the unsent bytes of both lists. Only the first of sliced can have been started.
	size int
	// wasLastWhole makes the two lists take turns.
	wasLastWhole bool
	// isWaiting is set until the flow is resumed.
	isWaiting bool
}

func (queue *pacedQueue) acceptsMessage(message *outgoingMessage) bool {
	return queue.flow != nil && message.isPaced
}

func (queue *pacedQueue) getList(message *outgoingMessage) *[]*outgoingMessage {
	if message.header.size <= queue.link.maxWholeSize {
		return &queue.whole
	}
	return &queue.sliced
}

// getReadySize returns the bytes that may be granted now.
func (queue *pacedQueue) getReadySize() int {
	if queue.isWaiting {
		return 0
	}
	return queue.size
}

func (queue *pacedQueue) addUnpacedBytes(size int) {
	if queue.link != nil {
		queue.link.pacer.AddUnpacedBytes(size)
	}
}

// appendFrames appends what the pacer grants. It calls endMessage for each message that it has completed.
func (queue *pacedQueue) appendFrames(batch []byte, endMessage func(*outgoingMessage)) []byte {
	for queue.getReadySize() > 0 {
		isWhole := len(queue.whole) > 0 && (len(queue.sliced) == 0 || !queue.wasLastWhole)
		list := &queue.sliced
		if isWhole {
			list = &queue.whole
		}
		message := (*list)[0]
		remainingSize := message.header.size - message.sentCount
		room := maxBatchSize - len(batch) - 2*frameHeaderSize
		request := pacing.Request{
			MinSize: slicedPrefixSize + 1, MaxSize: min(remainingSize, room), BacklogSize: queue.size,
			HasCustomers: queue.link.hasCustomers(),
		}
		if isWhole {
			request.MinSize = remainingSize
		}
		if room < min(max(request.MinSize, minSliceRoom), remainingSize) {
			break
		}
		grant := queue.flow.RequestGrant(request)
		queue.isWaiting = grant.MustWait
		if grant.Size == 0 {
			break
		}
		queue.size -= grant.Size
		queue.wasLastWhole = isWhole
		batch = message.appendGrant(batch, grant, isWhole)
		if grant.Size == remainingSize {
			*list = slices.Delete(*list, 0, 1)
			endMessage(message)
		}
	}
	return batch
}

func (message *outgoingMessage) appendGrant(batch []byte, grant pacing.Grant, isWhole bool) []byte {
	header := message.header
	if isWhole {
		header.ack = grant.Ack
		return message.appendPayload(header.append(batch), grant.Size)
	}
	if message.sentCount == 0 {
		header.isSliced = true
		batch = message.appendPayload(header.append(batch), slicedPrefixSize)
		grant.Size -= slicedPrefixSize
	}
	slice := frameHeader{kind: frameSlice, ack: grant.Ack, callID: header.callID, size: grant.Size}
	return message.appendPayload(slice.append(batch), grant.Size)
}

// resumePacing encrypts on the pacer's goroutine, so that the grant is taken before the next flow is resumed.
func (sender *sender) resumePacing() {
	sender.mutex.Lock()
	sender.paced.isWaiting = false
	sender.mutex.Unlock()
	sender.flushWithLimit(math.MaxInt)
}
