package gateway

import (
	"errors"
	"io"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

const (
	// maxDocumentSize limits a body that is not object data. It holds a completion
	// of 10,000 parts with checksums, or a deletion of 1,000 keys.
	maxDocumentSize = 4 << 20
	// documentMemoryLimit bounds all such bodies above smallDocumentSize.
	documentMemoryLimit = 64 << 20
	// smallDocumentSize needs no reservation, because the connection limit bounds its
	// total. It holds a bucket configuration, tags, or a completion of about 100 parts.
	smallDocumentSize = 16 << 10
	// documentTimeoutFactor times the stall timeout is the time for a whole document.
	documentTimeoutFactor = 2
)

// reserveDocumentMemory also ends the reading of a document whose request the gate would refuse.
func (request *request) reserveDocumentMemory(size int64) error {
	gate, _ := request.selectGate()
	err := gate.CheckQueue(fairshare.WithAccount(request.ctx, uint64(request.account.UserID)), 1)
	if err != nil || !request.tryReserve(request.filter.documentMemory, size) {
		overloadCounter.Inc()
		return errSlowDown
	}
	return nil
}

// readDocument reads a body that is not object data. It reserves memory as the bytes
// arrive, so a declared size alone takes nothing from other clients.
func readDocument(body *wireBody, reserveMemory func(size int64) error) (document []byte, err error) {
	if body.declaredSize > maxDocumentSize {
		return nil, s3err.GetMaxMessageLengthExceeded(maxDocumentSize)
	}
	// The additional byte detects the end, or an oversized chunked body.
	maxCapacity := maxDocumentSize + 1
	if body.declaredSize >= 0 {
		maxCapacity = int(body.declaredSize) + 1
	}
	deadline := time.Now().Add(documentTimeoutFactor * body.timer.timeout)
	document = make([]byte, 0, min(maxCapacity, smallDocumentSize))
	var reservedSize int64
	for {
		readCount, err := body.Read(document[len(document):cap(document)])
		document = document[:len(document)+readCount]
		switch {
		case len(document) == maxCapacity:
			return nil, s3err.GetMaxMessageLengthExceeded(maxDocumentSize)
		case errors.Is(err, io.EOF):
			return document, nil
		case err != nil:
			return nil, err
		case time.Now().After(deadline):
			return nil, errRequestTimeout
		case len(document) == cap(document):
			capacity := int64(min(maxCapacity, 2*len(document)))
			if err := reserveMemory(capacity - reservedSize); err != nil {
				return nil, err
			}
			document = append(make([]byte, 0, capacity), document...)
			reservedSize = capacity
		}
	}
}
