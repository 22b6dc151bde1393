package piecerpc

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/nimbara/nimbara/internal/rpc/pacing"
)

const (
	// These names are negotiated with ALPN and version the wire format. Version 2 adds slices, acknowledgments and
	// the read-ahead of a get.
	pacedProtocolName   = "nimbara-piece/2"
	unpacedProtocolName = "nimbara-piece/1"

	frameHeaderSize = 1 + 1 + 4 + 4
	// maxFramePayload bounds how long a large message delays small ones. A longer message is fragmented or sliced.
	// One of either kind can be incomplete in each direction.
	maxFramePayload = 64 << 10
	// slicedPrefixSize is the payload of the first frame of a sliced message. It holds the first order.
	slicedPrefixSize = 64
)

// The second byte of a header has the priority in its lowest bit.
const (
	slicedFlag = 1 << 1
	ackShift   = 2
	ackMask    = 3
	// seekFlag is for a response, and overlaps with the read-ahead.
	seekFlag = 1 << 4
	// In a get, the highest 4 bits count units of readAheadUnit stripes. maxReadAheadUnits stands for the rest of the piece.
	readAheadShift    = 4
	readAheadUnit     = 32
	maxReadAheadUnits = 15
)

type frameKind uint8

const (
	frameGet frameKind = iota + 1
	framePut
	frameResponse
	// frameRefusal answers a call that was canceled, or for which the node is too busy.
	frameRefusal
	// frameCancel asks the node to stop a call. The node still answers it.
	frameCancel
	// frameContinuation carries the next fragment of the incomplete message.
	frameContinuation
	// frameAbort discards an incomplete message.
	frameAbort
	// frameSlice carries the next size bytes of the sliced message.
	frameSlice
	// frameAck has the number of received marks as its callID, and the pacing.Clock of the last as its size. That of
	// a node without customers has the priority Background.
	frameAck
)

type frameHeader struct {
	kind     frameKind
	priority Priority
	// isSliced is set in the first frame of a message that continues in slices.
	isSliced bool
	ack      pacing.AckMode
	// readAheadUnits is 0 except in a get of version 2.
	readAheadUnits uint8
	// hasSeekDelay is Call.HasSeekDelay, in the first frame of a response to a get with a read-ahead.
	hasSeekDelay bool
	callID       uint32
	// size is that of the whole message, in every fragment.
	size int
}

func (header frameHeader) append(destination []byte) []byte {
	flags := byte(header.priority) | byte(header.ack)<<ackShift | header.readAheadUnits<<readAheadShift
	if header.isSliced {
		flags |= slicedFlag
	}
	if header.hasSeekDelay && header.kind == frameResponse {
		flags |= seekFlag
	}
	destination = append(destination, byte(header.kind), flags)
	destination = binary.BigEndian.AppendUint32(destination, header.callID)
	return binary.BigEndian.AppendUint32(destination, uint32(header.size))
}

func parseFrameHeader(encoded *[frameHeaderSize]byte) (frameHeader, error) {
	flags := encoded[1]
	size := binary.BigEndian.Uint32(encoded[6:])
	header := frameHeader{
		kind:     frameKind(encoded[0]),
		priority: Priority(flags & 1),
		isSliced: flags&slicedFlag != 0,
		ack:      pacing.AckMode(flags >> ackShift & ackMask),
		callID:   binary.BigEndian.Uint32(encoded[2:]),
		size:     int(size),
	}
	if header.kind == frameResponse {
		header.hasSeekDelay = flags&seekFlag != 0
		flags &^= seekFlag
	}
	header.readAheadUnits = flags >> readAheadShift
	if !header.isValid() {
		return frameHeader{}, fmt.Errorf("frame has kind %d, flags %#x and size %d: %w",
			header.kind, flags, size, ErrProtocol)
	}
	return header, nil
}

func (header frameHeader) isValid() bool {
	if header.readAheadUnits != 0 && header.kind != frameGet {
		return false
	}
	hasValidSize := header.size > 0 && header.size <= MaxMessageSize
	switch header.kind {
	case frameGet, framePut, frameResponse:
		return hasValidSize && header.ack <= pacing.AckImmediate && (!header.isSliced || header.size > slicedPrefixSize)
	case frameContinuation, frameSlice:
		return hasValidSize && header.ack <= pacing.AckImmediate && !header.isSliced
	case frameRefusal, frameCancel, frameAbort, frameAck:
		return (header.size == 0 || header.kind == frameAck) && header.ack == pacing.AckNone && !header.isSliced
	default:
		return false
	}
}

func encodeReadAhead(stripeCount uint32) uint8 {
	return uint8(min((uint64(stripeCount)+readAheadUnit-1)/readAheadUnit, maxReadAheadUnits))
}

func (header frameHeader) getReadAheadCount() uint32 {
	if header.readAheadUnits == maxReadAheadUnits {
		return math.MaxUint32
	}
	return uint32(header.readAheadUnits) * readAheadUnit
}

// configureTLS sets the options that both sides need on config, and returns it.
func configureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = []string{pacedProtocolName, unpacedProtocolName}
	// A message is used only when complete, so short first records only cost CPU.
	config.DynamicRecordSizingDisabled = true
	return config
}
