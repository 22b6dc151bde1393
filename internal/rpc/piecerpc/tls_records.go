package piecerpc

import "encoding/binary"

// tlsHeaderSize covers a record's type, its version and, in the last two bytes, its length.
const tlsHeaderSize = 5

// The input buffer of crypto/tls grows to hold its incomplete record plus 512 bytes, and never shrinks. The
// buffers of a client with 17,000 connections stay near 2 KiB if nodes send records of 1,536 bytes, and if
// socket.Read returns one record at a time (journal/small-call-cost.md).
const (
	// shortRecordPayload excludes the header, the content type and the authentication tag.
	shortRecordPayload = 1536 - tlsHeaderSize - 1 - 16
	maxRecordPayload   = 16 << 10
	// stagingSize lets one system call read the short records of a response.
	stagingSize = 64 << 10
)

// tlsRecordTracker finds the record boundaries in the bytes that a connection receives, because
// crypto/tls does not expose its buffer. The zero value is at the start of a connection.
type tlsRecordTracker struct {
	header             [tlsHeaderSize]byte
	receivedHeaderSize int
	remainingBodySize  int
	// hasFullRecord is set from the first record of the maximum size on.
	hasFullRecord bool
}

func (tracker *tlsRecordTracker) addBytes(received []byte) {
	for len(received) > 0 {
		received = received[tracker.addRecordBytes(received):]
	}
}

// addRecordBytes takes received up to the end of the current record, and returns the size of that part.
func (tracker *tlsRecordTracker) addRecordBytes(received []byte) (size int) {
	if tracker.remainingBodySize == 0 {
		size = copy(tracker.header[tracker.receivedHeaderSize:], received)
		tracker.receivedHeaderSize += size
		if tracker.receivedHeaderSize < tlsHeaderSize {
			return size
		}
		tracker.receivedHeaderSize = 0
		tracker.remainingBodySize = int(binary.BigEndian.Uint16(tracker.header[tlsHeaderSize-2:]))
		tracker.hasFullRecord = tracker.hasFullRecord || tracker.remainingBodySize >= maxRecordPayload
	}
	bodySize := min(tracker.remainingBodySize, len(received)-size)
	tracker.remainingBodySize -= bodySize
	return size + bodySize
}

func (tracker *tlsRecordTracker) hasIncompleteRecord() bool {
	return tracker.receivedHeaderSize > 0 || tracker.remainingBodySize > 0
}
