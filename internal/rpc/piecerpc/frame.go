package piecerpc

import (
	"crypto/tls"
	"encoding/binary"
	"fmt"
)

const (
	// protocolName is negotiated with ALPN and versions the wire format.
	protocolName = "nimbara-piece/1"

	frameHeaderSize = 1 + 1 + 4 + 4
	// maxFramePayload bounds how long a large message delays small ones. A longer
	// message is fragmented; one per direction can be incomplete at a time.
	maxFramePayload = 64 << 10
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
	// frameAbort discards the incomplete message.
	frameAbort
)

type frameHeader struct {
	kind     frameKind
	priority Priority
	callID   uint32
	// size is that of the whole message, in every fragment.
	size int
}

func (header frameHeader) append(destination []byte) []byte {
	destination = append(destination, byte(header.kind), byte(header.priority))
	destination = binary.BigEndian.AppendUint32(destination, header.callID)
	return binary.BigEndian.AppendUint32(destination, uint32(header.size))
}

func parseFrameHeader(encoded *[frameHeaderSize]byte) (frameHeader, error) {
	kind := frameKind(encoded[0])
	priority := Priority(encoded[1])
	size := binary.BigEndian.Uint32(encoded[6:])
	hasPayload := kind == frameGet || kind == framePut || kind == frameResponse || kind == frameContinuation
	if kind < frameGet || kind > frameAbort || priority > Background || size > MaxMessageSize ||
		hasPayload != (size > 0) {
		return frameHeader{}, fmt.Errorf("frame has kind %d, priority %d and size %d: %w",
			kind, priority, size, ErrProtocol)
	}
	return frameHeader{
		kind:     kind,
		priority: priority,
		callID:   binary.BigEndian.Uint32(encoded[2:]),
		size:     int(size),
	}, nil
}

// configureTLS sets the options that both sides need on config, and returns it.
func configureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = []string{protocolName}
	// A message is used only when complete, so short first records only cost CPU.
	config.DynamicRecordSizingDisabled = true
	return config
}
