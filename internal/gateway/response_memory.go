package gateway

import (
	"bytes"
	"encoding/xml"
	"slices"

	"github.com/gofiber/fiber/v3"

	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/rpc/overload"
)

const (
	// smallResponseSize needs no reservation, because the connection limit bounds its total.
	smallResponseSize = 16 << 10
	// memoryPerListing of the runtime's limit permits one listing to be merged and encoded. A page
	// of the longest keys needs about a third of it for that time, and a usual page 1 MiB.
	memoryPerListing = 28 << 20
)

// responseMemory bounds what the responses occupy outside the client's budgets. A slow
// reader keeps its part for as long as it likes, so each resource is divided between accounts.
type responseMemory struct {
	// documents and copyBuffers count bytes.
	documents, copyBuffers *fairshare.Semaphore
	// listings admits the bucketListings, instead of the gate of all other requests.
	listings *overload.Gate
}

func newResponseMemory(runtimeLimit int64) responseMemory {
	return responseMemory{
		documents:   fairshare.NewSemaphore(runtimeLimit / 16),
		copyBuffers: fairshare.NewSemaphore(runtimeLimit / 32),
		listings:    newMemoryGate(runtimeLimit, memoryPerListing),
	}
}

// tryReserve charges size units of semaphore to the verified account until the response is complete.
func (request *request) tryReserve(semaphore *fairshare.Semaphore, size int64) (isReserved bool) {
	grant := semaphore.TryAcquire(fairshare.WithAccount(request.ctx, uint64(request.account.UserID)), size)
	if grant != nil {
		request.addCleanup(grant.Release)
	}
	return grant != nil
}

// reserveResponseMemory does not wait, because the document of a read is already in memory.
func (request *request) reserveResponseMemory(size int) error {
	if size <= smallResponseSize || request.tryReserve(request.filter.responseMemory.documents, int64(size)) {
		return nil
	}
	overloadCounter.Inc()
	return errSlowDown
}

// setDocument makes result the body of the response. versitygw would refuse one above 4 MiB.
// A write cannot be refused after its effect, so it reserves any memory beforehand.
func (request *request) setDocument(result any) error {
	encoded, err := encodeDocument(result)
	if err != nil {
		return err
	}
	if request.hasReferences {
		encoded = completeReferences(encoded)
	}
	return request.setBody(fiber.MIMEApplicationXML, slices.Concat([]byte(xml.Header), encoded))
}

func (request *request) setBody(contentType string, document []byte) error {
	if !request.isWrite() {
		if err := request.reserveResponseMemory(len(document)); err != nil {
			return err
		}
	}
	request.http.SetContentType(contentType)
	if len(document) <= smallResponseSize {
		request.http.Response.SetBodyRaw(document)
	} else {
		request.http.SetBodyStream(documentBody{Reader: bytes.NewReader(document), request: request}, len(document))
	}
	return nil
}

// documentBody keeps the reservations of its request until it has been written.
type documentBody struct {
	*bytes.Reader
	request *request
}

func (body documentBody) Close() error {
	body.request.entry.sentSize = body.Size() - int64(body.Len())
	body.request.runCleanups()
	return nil
}
