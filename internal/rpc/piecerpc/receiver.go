package piecerpc

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/pacing"
)

// minBytesPerSecond is the slowest accepted transfer of a message of several frames,
// after an allowance of frameTimeout.
const minBytesPerSecond = 4 << 10

// incomingMessage is a received message, or a frame without payload.
type incomingMessage struct {
	header frameHeader
	// payload is nil if the message has none, was not admitted or was aborted.
	payload   *buffer
	isAborted bool
	// startedAt is the monotonic time of the first frame.
	startedAt time.Duration
}

// assembly is a message of which only some frames have arrived, or the zero value.
type assembly struct {
	incomingMessage
	receivedCount int
	deadline      time.Duration
}

func (partial *assembly) isInProgress() bool { return partial.header.size > 0 }

func (partial *assembly) hasCall(callID uint32) bool {
	return partial.isInProgress() && partial.header.callID == callID
}

func (partial *assembly) getRemainingSize() int { return partial.header.size - partial.receivedCount }

// getFragmentSize returns the payload of the current frame that has not been read.
func (partial *assembly) getFragmentSize() int {
	return min(partial.getRemainingSize(), maxFramePayload-partial.receivedCount%maxFramePayload)
}

func (partial *assembly) abortMessage() incomingMessage {
	partial.payload.release()
	message := incomingMessage{header: partial.header, isAborted: true}
	*partial = assembly{}
	return message
}

// receiver reassembles the frames of one connection.
type receiver struct {
	stream io.Reader
	// admit validates the first frame of a message, and returns a buffer of
	// header.size bytes, or nil to discard the payload.
	admit func(header frameHeader) (*buffer, error)
	// prefix, if not empty, receives the start of each payload before admit is called.
	// It has at most slicedPrefixSize bytes.
	prefix []byte
	// onFrame, if not nil, is called after each frame with the monotonic time.
	onFrame func(now time.Duration)
	// deadline, if not nil, receives the monotonic time by which the next read must end.
	deadline     *time.Duration
	acknowledger acknowledger
	// backgroundSize, if not nil, is increased by the payload of each frame with background priority.
	backgroundSize *atomic.Int64

	encodedHeader [frameHeaderSize]byte
	// single is in progress only during the read of its frame.
	single, fragmented, sliced assembly
}

// readMessage returns the next complete or aborted message. The caller releases
// its payload. After an error the receiver is unusable.
func (receiver *receiver) readMessage() (incomingMessage, error) {
	for {
		message, isComplete, err := receiver.readFrame()
		if err != nil {
			return incomingMessage{}, err
		}
		if isComplete {
			return message, nil
		}
	}
}

// close releases the incomplete messages.
func (receiver *receiver) close() {
	receiver.single.payload.release()
	receiver.fragmented.payload.release()
	receiver.sliced.payload.release()
}

func (receiver *receiver) setDeadline(deadline time.Duration) {
	if receiver.deadline != nil {
		*receiver.deadline = deadline
	}
}

// readHeader applies serverIdleTimeout only until the first byte of a message.
func (receiver *receiver) readHeader() (frameHeader, error) {
	now := getMonotonicTime()
	deadline := now + serverIdleTimeout
	for _, partial := range [...]*assembly{&receiver.fragmented, &receiver.sliced} {
		if partial.isInProgress() {
			deadline = min(deadline, now+frameTimeout, partial.deadline)
		}
	}
	receiver.setDeadline(deadline)
	size, err := io.ReadAtLeast(receiver.stream, receiver.encodedHeader[:], 1)
	if err != nil {
		return frameHeader{}, err
	}
	if size < frameHeaderSize && deadline == now+serverIdleTimeout {
		receiver.setDeadline(getMonotonicTime() + frameTimeout)
	}
	if _, err := io.ReadFull(receiver.stream, receiver.encodedHeader[size:]); err != nil {
		return frameHeader{}, err
	}
	return parseFrameHeader(&receiver.encodedHeader)
}

func (receiver *receiver) readFrame() (message incomingMessage, isComplete bool, err error) {
	header, err := receiver.readHeader()
	if err != nil {
		return message, false, err
	}
	now := getMonotonicTime()
	if receiver.onFrame != nil {
		receiver.onFrame(now)
	}
	receiver.setDeadline(now + frameTimeout)

	fragmented, sliced := &receiver.fragmented, &receiver.sliced
	switch kind := header.kind; {
	case kind == frameAck:
		return message, false, receiver.acknowledger.handleAck(header)
	case kind == frameAbort && fragmented.hasCall(header.callID):
		return fragmented.abortMessage(), true, nil
	case kind == frameAbort && sliced.hasCall(header.callID):
		return sliced.abortMessage(), true, nil
	case kind == frameContinuation && fragmented.hasCall(header.callID):
		return receiver.readPayload(fragmented, fragmented.getFragmentSize(), header.ack)
	case kind == frameSlice && sliced.hasCall(header.callID) && header.size <= sliced.getRemainingSize():
		return receiver.readPayload(sliced, header.size, header.ack)
	case kind == frameAbort, kind == frameContinuation, kind == frameSlice:
		return message, false, fmt.Errorf("frame of kind %d and size %d for call %d continues no message: %w",
			kind, header.size, header.callID, ErrProtocol)
	default:
		return receiver.startMessage(header, now)
	}
}

func (receiver *receiver) startMessage(
	header frameHeader, now time.Duration,
) (message incomingMessage, isComplete bool, err error) {
	partial := &receiver.single
	frameSize := min(header.size, maxFramePayload)
	switch {
	case header.isSliced:
		partial = &receiver.sliced
		frameSize = slicedPrefixSize
	case header.size > maxFramePayload:
		partial = &receiver.fragmented
	}
	if partial.isInProgress() {
		return message, false, fmt.Errorf("call %d starts a message of several frames during that of call %d: %w",
			header.callID, partial.header.callID, ErrProtocol)
	}

	prefix := receiver.prefix[:min(len(receiver.prefix), header.size)]
	if _, err := io.ReadFull(receiver.stream, prefix); err != nil {
		return message, false, err
	}
	payload, err := receiver.admit(header)
	if err != nil {
		return message, false, err
	}
	if payload != nil && len(prefix) > 0 {
		copy(payload.Bytes, prefix)
	}
	*partial = assembly{
		incomingMessage: incomingMessage{header: header, payload: payload, startedAt: now},
		receivedCount:   len(prefix),
		deadline:        now + frameTimeout + time.Duration(header.size)*time.Second/minBytesPerSecond,
	}
	return receiver.readPayload(partial, frameSize-len(prefix), header.ack)
}

// readPayload reads the last size bytes of a frame of partial.
func (receiver *receiver) readPayload(
	partial *assembly, size int, ack pacing.AckMode,
) (message incomingMessage, isComplete bool, err error) {
	switch {
	case partial.payload == nil:
		_, err = io.CopyN(io.Discard, receiver.stream, int64(size))
	case partial.payload.split != nil:
		err = partial.payload.split.readBytes(receiver.stream, size)
	default:
		_, err = io.ReadFull(receiver.stream, partial.payload.Bytes[partial.receivedCount:][:size])
	}
	if err != nil {
		return message, false, err
	}
	if ack != pacing.AckNone {
		receiver.acknowledger.handleMark(ack)
	}
	if receiver.backgroundSize != nil && partial.header.priority == Background {
		receiver.backgroundSize.Add(int64(size))
	}
	partial.receivedCount += size
	if partial.getRemainingSize() > 0 {
		return message, false, nil
	}
	message = partial.incomingMessage
	*partial = assembly{}
	return message, true, nil
}
