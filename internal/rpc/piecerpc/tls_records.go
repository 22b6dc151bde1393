package piecerpc

import "encoding/binary"

// tlsHeaderSize covers a record's type, its version and, in the last two bytes, its length.
const tlsHeaderSize = 5

// tlsRecordTracker finds the record boundaries in the bytes that a connection receives, because
// crypto/tls does not expose its buffer. The zero value is at the start of a connection.
type tlsRecordTracker struct {
	header             [tlsHeaderSize]byte
	receivedHeaderSize int
	remainingBodySize  int
}

func (tracker *tlsRecordTracker) addBytes(received []byte) {
	for len(received) > tracker.remainingBodySize {
		received = received[tracker.remainingBodySize:]
		tracker.remainingBodySize = 0
		copiedSize := copy(tracker.header[tracker.receivedHeaderSize:], received)
		received = received[copiedSize:]
		tracker.receivedHeaderSize += copiedSize
		if tracker.receivedHeaderSize == tlsHeaderSize {
			tracker.receivedHeaderSize = 0
			tracker.remainingBodySize = int(binary.BigEndian.Uint16(tracker.header[tlsHeaderSize-2:]))
		}
	}
	tracker.remainingBodySize -= len(received)
}

func (tracker *tlsRecordTracker) hasIncompleteRecord() bool {
	return tracker.receivedHeaderSize > 0 || tracker.remainingBodySize > 0
}
