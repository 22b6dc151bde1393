package grpcserver

import "encoding/binary"

// The parts of HTTP/2 (RFC 9113) that delimit a request.
const (
	clientPrefaceSize = 24
	frameHeaderSize   = 9

	frameData         = 0x0
	frameHeaders      = 0x1
	frameReset        = 0x3
	frameContinuation = 0x9
	flagEndStream     = 0x1
)

type frameHeader struct {
	payloadSize int
	kind        byte
	endsStream  bool
	streamID    uint32
}

// frameScanner finds the frame headers in one direction of an HTTP/2 connection. It
// validates nothing, because gRPC closes a connection that violates the protocol.
type frameScanner struct {
	// skipCount is the number of bytes before the next header.
	skipCount   int
	header      [frameHeaderSize]byte
	headerCount int
}

// scanBytes calls visit for each header that ends in data.
func (scanner *frameScanner) scanBytes(data []byte, visit func(frameHeader)) {
	for len(data) > 0 {
		skipped := min(scanner.skipCount, len(data))
		scanner.skipCount -= skipped
		copied := copy(scanner.header[scanner.headerCount:], data[skipped:])
		data = data[skipped+copied:]
		scanner.headerCount += copied
		if scanner.headerCount < frameHeaderSize {
			continue
		}
		kind := scanner.header[3]
		scanner.skipCount = int(binary.BigEndian.Uint32(scanner.header[:]) >> 8)
		scanner.headerCount = 0
		visit(frameHeader{
			payloadSize: scanner.skipCount,
			kind:        kind,
			endsStream:  (kind == frameData || kind == frameHeaders) && scanner.header[4]&flagEndStream != 0,
			streamID:    binary.BigEndian.Uint32(scanner.header[5:]) &^ (1 << 31),
		})
	}
}
