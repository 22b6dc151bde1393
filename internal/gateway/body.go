package gateway

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/base/requesttrace"
)

const (
	// chunkedContentLength is fasthttp's content length for Transfer-Encoding: chunked.
	chunkedContentLength = -1
	// An unread body is discarded to keep its connection if it ends within both of these.
	maxDrainSize = 256 << 10
	drainTimeout = time.Second
	// responseChunkSize is the most that one write of a response body carries.
	responseChunkSize = 256 << 10
)

// stallTimer moves a connection's deadline forward as a transfer progresses.
type stallTimer struct {
	timeout     time.Duration
	setDeadline func(time.Time) error
	extendedAt  time.Time
}

func (timer *stallTimer) extend() {
	if time.Since(timer.extendedAt) > timer.timeout/progressCheckCount {
		timer.expireAfter(timer.timeout)
	}
}

func (timer *stallTimer) expireAfter(duration time.Duration) {
	timer.extendedAt = time.Now()
	_ = timer.setDeadline(timer.extendedAt.Add(duration)) // The transfer reports a closed connection.
}

// wireBody is a request body as it arrives. It reports truncation, which fasthttp
// returns as io.EOF, and repeats its first error instead of reading into the next
// request.
type wireBody struct {
	stream io.Reader
	// continueWriter is the connection while the client waits for continueResponse, and otherwise nil.
	continueWriter io.Writer
	// declaredSize is negative for Transfer-Encoding: chunked.
	declaredSize int64
	readCount    int64
	timer        stallTimer
	trace        *requesttrace.Trace
	// onQuantum, if set, is called after each bodyQuantum of bytes.
	onQuantum  func()
	isDraining bool
	err        error
}

func newWireBody(exchange *fasthttp.RequestCtx, stallTimeout time.Duration) *wireBody {
	expectsContinue := restoreExpectation(&exchange.Request.Header)
	body := &wireBody{
		stream:       exchange.Request.BodyStream(),
		declaredSize: int64(exchange.Request.Header.ContentLength()),
	}
	if body.stream == nil || (body.declaredSize <= 0 && body.declaredSize != chunkedContentLength) {
		if expectsContinue {
			// Without it, older versions of botocore misread the connection's next response.
			_, _ = io.WriteString(exchange.Conn(), continueResponse) // The response reports a closed connection.
		}
		return &wireBody{err: io.EOF}
	}
	if expectsContinue {
		body.continueWriter = exchange.Conn()
	}
	body.timer = stallTimer{timeout: stallTimeout, setDeadline: exchange.Conn().SetReadDeadline}
	return body
}

func (body *wireBody) Read(destination []byte) (int, error) {
	if body.err != nil || len(destination) == 0 {
		return 0, body.err
	}
	if body.isWithheld() {
		_, _ = io.WriteString(body.continueWriter, continueResponse) // The read reports a closed connection.
		body.continueWriter = nil
	}
	if !body.isDraining {
		body.timer.extend()
	}
	span := body.trace.BeginSpan(requesttrace.ReceiveBody)
	readCount, err := body.stream.Read(destination)
	span.End()
	previousQuantum := body.readCount / bodyQuantum
	body.readCount += int64(readCount)
	if body.onQuantum != nil && body.readCount/bodyQuantum > previousQuantum {
		body.onQuantum()
	}
	switch {
	case err == nil || (errors.Is(err, io.EOF) && body.readCount >= body.declaredSize):
		body.err = err
	case errors.Is(err, os.ErrDeadlineExceeded):
		body.err = errRequestTimeout
	default:
		body.err = errIncompleteBody
	}
	return readCount, body.err
}

// isWithheld reports whether the client waits for continueResponse before it sends the body.
func (body *wireBody) isWithheld() bool { return body.continueWriter != nil }

// isComplete reports whether the connection's next byte begins another request.
func (body *wireBody) isComplete() bool { return errors.Is(body.err, io.EOF) }

// discardRemainder reads a short remainder of the body, so that the connection can be reused.
func (body *wireBody) discardRemainder() {
	if body.err != nil || body.isWithheld() || body.declaredSize-body.readCount > maxDrainSize {
		return
	}
	body.isDraining = true
	body.timer.expireAfter(drainTimeout)
	_, _ = io.CopyN(io.Discard, body, maxDrainSize+1) // body.err keeps the outcome.
}

// responseBody streams an object after the handler has returned. fasthttp closes
// the connection after an error, so the client sees a short body, never wrong bytes.
type responseBody struct {
	reader     *client.Reader
	request    *request
	deliveries *deliveryTracker
}

func newResponseBody(reader *client.Reader, request *request) *responseBody {
	request.addCleanup(func() { _ = reader.Close() }) // It never fails.
	return &responseBody{reader: reader, request: request, deliveries: getClientConnection(request.http).deliveries}
}

func (body *responseBody) Read(destination []byte) (int, error) {
	readCount, err := body.reader.Read(destination)
	if err != nil && !errors.Is(err, io.EOF) {
		abortedResponseCounter.Inc()
		body.deliveries.markAborted()
		body.request.failure = err
		body.request.filter.logFailure("response aborted", err, "request_id", body.request.id)
	}
	return readCount, err
}

// WriteTo replaces fasthttp's 4 KiB copy loop.
func (body *responseBody) WriteTo(destination io.Writer) (int64, error) {
	chunkSize := max(1, min(body.reader.Length, responseChunkSize))
	copyBuffers := body.request.filter.responseMemory.copyBuffers
	if chunkSize > smallResponseSize && !body.request.tryReserve(copyBuffers, chunkSize) {
		chunkSize = smallResponseSize
	}
	chunk := bufferpool.Get(int(chunkSize))
	defer chunk.Release()
	// The wrappers hide WriteTo and ReadFrom, so that the copy uses chunk.
	return io.CopyBuffer(responseWriter{destination, body.request}, struct{ io.Reader }{body}, chunk.Bytes)
}

// responseWriter records the writes of a streamed body for the access log.
type responseWriter struct {
	destination io.Writer
	request     *request
}

func (writer responseWriter) Write(data []byte) (int, error) {
	defer writer.request.trace.BeginSpan(requesttrace.SendBody).End()
	writtenSize, err := writer.destination.Write(data)
	writer.request.entry.sentSize += int64(writtenSize)
	if err != nil {
		writer.request.failure = err
	}
	return writtenSize, err
}

func (body *responseBody) Close() error {
	body.request.runCleanups()
	return nil
}
