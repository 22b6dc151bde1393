package gateway

import (
	"errors"
	"io"
	"time"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"
)

const (
	// smallDocumentSize needs no reservation, because the connection limit bounds its
	// total. It holds a bucket configuration, tags, or a completion of about 100 parts.
	smallDocumentSize = 16 << 10
	// documentTimeoutFactor times the stall timeout is the time for a whole document.
	documentTimeoutFactor = 2
)

// readDocument reads a body that is not object data. It reserves memory as the bytes
// arrive, so a declared size alone takes nothing from other clients. The caller releases
// reservedSize, also after an error.
func readDocument(body *wireBody, memory *semaphore.Weighted) (document []byte, reservedSize int64, err error) {
	if body.declaredSize > maxDocumentSize {
		return nil, 0, s3err.GetMaxMessageLengthExceeded(maxDocumentSize)
	}
	// The additional byte detects the end, or an oversized chunked body.
	maxCapacity := maxDocumentSize + 1
	if body.declaredSize >= 0 {
		maxCapacity = int(body.declaredSize) + 1
	}
	deadline := time.Now().Add(documentTimeoutFactor * body.timer.timeout)
	document = make([]byte, 0, min(maxCapacity, smallDocumentSize))
	for {
		readCount, err := body.Read(document[len(document):cap(document)])
		switch document = document[:len(document)+readCount]; {
		case len(document) == maxCapacity:
			return nil, reservedSize, s3err.GetMaxMessageLengthExceeded(maxDocumentSize)
		case errors.Is(err, io.EOF):
			return document, reservedSize, nil
		case err != nil:
			return nil, reservedSize, err
		case time.Now().After(deadline):
			return nil, reservedSize, errRequestTimeout
		case len(document) == cap(document):
			capacity := int64(min(maxCapacity, 2*len(document)))
			if !memory.TryAcquire(capacity - reservedSize) {
				return nil, reservedSize, errSlowDown
			}
			document, reservedSize = append(make([]byte, 0, capacity), document...), capacity
		}
	}
}
