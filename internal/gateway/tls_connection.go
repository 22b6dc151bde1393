package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"sync"
)

// maxReadAheadSize exceeds the end of a chunked body and the headers of a pipelined request.
const maxReadAheadSize = 32 << 10

// tlsConnection can detect the closing alert of its client without losing a byte that precedes it.
// Some clients, such as Python's asyncio, send their FIN only long after that alert.
type tlsConnection struct {
	*tls.Conn
	transport *clientConnection

	// mutex serializes the reads, and guards readAhead and transport.isPolling.
	mutex     sync.Mutex
	readAhead bytes.Buffer
}

func (connection *tlsConnection) Read(destination []byte) (int, error) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if connection.readAhead.Len() > 0 {
		return connection.readAhead.Read(destination)
	}
	return connection.Conn.Read(destination)
}

// hasEnded reports whether the records that have arrived end the stream. It does not wait for more.
func (connection *tlsConnection) hasEnded() bool {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.transport.isPolling = true
	defer func() { connection.transport.isPolling = false }()
	_, err := io.CopyN(&connection.readAhead, connection.Conn, int64(maxReadAheadSize-connection.readAhead.Len()))
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}
