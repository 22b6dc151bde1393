package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/bufferpool"
)

// responseChunkSize is the most that one write of a response body carries.
const responseChunkSize = 256 << 10

// stallTimer moves a connection's deadline forward as a transfer progresses.
type stallTimer struct {
	timeout     time.Duration
	setDeadline func(time.Time) error
	extendedAt  time.Time
}

func (timer *stallTimer) extend() {
	if now := time.Now(); now.Sub(timer.extendedAt) > timer.timeout/8 {
		timer.extendedAt = now
		_ = timer.setDeadline(now.Add(timer.timeout)) // The transfer reports a closed connection.
	}
}

// wireBody is a request body as it arrives. It reports truncation, which fasthttp
// returns as io.EOF, and repeats its first error instead of reading into the next
// request.
type wireBody struct {
	stream io.Reader
	// declaredSize is negative for Transfer-Encoding: chunked.
	declaredSize int64
	readCount    int64
	timer        stallTimer
	err          error
}

func newWireBody(exchange *fasthttp.RequestCtx, stallTimeout time.Duration) *wireBody {
	const chunkedContentLength = -1
	body := &wireBody{stream: exchange.Request.BodyStream(), declaredSize: int64(exchange.Request.Header.ContentLength())}
	if body.stream == nil || (body.declaredSize <= 0 && body.declaredSize != chunkedContentLength) {
		body.declaredSize, body.err = 0, io.EOF
		return body
	}
	body.timer = stallTimer{timeout: stallTimeout, setDeadline: exchange.Conn().SetReadDeadline}
	return body
}

func (body *wireBody) Read(destination []byte) (int, error) {
	if body.err != nil || len(destination) == 0 {
		return 0, body.err
	}
	body.timer.extend()
	readCount, err := body.stream.Read(destination)
	body.readCount += int64(readCount)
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

// prepareForReuse reports whether the connection can carry another request.
// versitygw drains a body of declared size, but not a chunked one.
func (body *wireBody) prepareForReuse(isSuccess bool) bool {
	if body.declaredSize < 0 && isSuccess {
		_, _ = io.CopyN(io.Discard, body, maxDrainSize) // body.err keeps the outcome.
	}
	return errors.Is(body.err, io.EOF) || (body.err == nil && body.declaredSize > 0)
}

// signedChunkSource never returns io.EOF, so that only a verified final chunk ends
// the data. versitygw's decoder checks a chunk's signature when the next chunk
// starts, and would accept a body that ends with an unverified one.
type signedChunkSource struct{ body *wireBody }

func (source signedChunkSource) Read(destination []byte) (int, error) {
	readCount, err := source.body.Read(destination)
	switch {
	case !errors.Is(err, io.EOF):
		return readCount, err
	case readCount > 0:
		return readCount, nil
	default:
		return 0, errIncompleteBody
	}
}

// responseBody streams an object after the handler has returned. fasthttp closes
// the connection after an error, so the client sees a short body, never wrong bytes.
type responseBody struct {
	reader *client.Reader
	filter *requestFilter
	timer  stallTimer
}

func newResponseBody(reader *client.Reader, filter *requestFilter, connection net.Conn) *responseBody {
	return &responseBody{reader: reader, filter: filter, timer: stallTimer{timeout: filter.stallTimeout, setDeadline: connection.SetWriteDeadline}}
}

func (body *responseBody) Read(destination []byte) (int, error) {
	readCount, err := body.reader.Read(destination)
	if err != nil && !errors.Is(err, io.EOF) {
		abortedResponseCounter.Inc()
		body.filter.logFailure("response aborted", err)
	}
	body.timer.extend()
	return readCount, err
}

// WriteTo replaces fasthttp's 4 KiB copy loop.
func (body *responseBody) WriteTo(destination io.Writer) (int64, error) {
	chunk := bufferpool.Get(int(max(1, min(body.reader.Length, responseChunkSize))))
	defer chunk.Release()
	// The wrappers hide WriteTo and ReadFrom, so that the copy uses chunk.
	return io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{body}, chunk.Bytes)
}

func (body *responseBody) Close() error { return body.reader.Close() }
