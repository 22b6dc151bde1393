package floor

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// call is one request in progress. done receives its result and has room for it.
type call struct {
	request
	payload []byte
	done    chan<- error
}

// bufferedSocket collects TLS records once writer is set, so that a batch of small
// requests is one system call.
type bufferedSocket struct {
	net.Conn
	writer *bufio.Writer
}

func (socket *bufferedSocket) Write(record []byte) (int, error) {
	if socket.writer == nil {
		return socket.Conn.Write(record)
	}
	return socket.writer.Write(record)
}

// connection is a node process and the only connection to it. One batch of calls is in
// progress at a time, and the calls that arrive meanwhile form the next.
type connection struct {
	process *exec.Cmd
	socket  bufferedSocket
	stream  *tls.Conn
	// plaintext joins small requests into one record.
	plaintext *bufio.Writer
	// batches passes each batch to readAnswers before it is written.
	batches chan []call

	// mutex guards the following fields, and the writes to plaintext and socket.
	mutex  sync.Mutex
	isBusy bool
	queue  []call
}

// startNode runs commandLine with one end of a new loopback connection as SocketDescriptor.
// The process ends when the other end is closed.
func startNode(ctx context.Context, commandLine []string) (*connection, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	clientEnd, nodeEnd, err := connectLoopback()
	if err != nil {
		return nil, err
	}
	process := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	process.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1")
	process.Stdin = bytes.NewReader(privateKey.Seed())
	process.Stderr = os.Stderr
	process.ExtraFiles = []*os.File{nodeEnd}
	if err := errors.Join(process.Start(), nodeEnd.Close()); err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", commandLine[0], err), clientEnd.Close())
	}
	started := &connection{process: process, socket: bufferedSocket{Conn: clientEnd}, batches: make(chan []call, 1)}
	started.stream = tls.Client(&started.socket, disableRecordSizing(pki.NewNodeDialTLS(ids.NodeID(publicKey))))
	if err := started.stream.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(
			fmt.Errorf("TLS handshake with process %d: %w", process.Process.Pid, err), started.stopNode(),
		)
	}
	started.socket.writer = bufio.NewWriterSize(clientEnd, chunkSize)
	started.plaintext = bufio.NewWriterSize(started.stream, 16<<10)
	return started, nil
}

func connectLoopback() (clientEnd net.Conn, nodeEnd *os.File, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if clientEnd, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	accepted, err := listener.AcceptTCP()
	if err == nil {
		defer accepted.Close()
		nodeEnd, err = accepted.File()
	}
	if err != nil {
		return nil, nil, errors.Join(err, clientEnd.Close())
	}
	return clientEnd, nodeEnd, nil
}

// stopNode must follow the last call.
func (connection *connection) stopNode() error {
	close(connection.batches)
	return errors.Join(connection.socket.Close(), connection.process.Wait())
}

func (connection *connection) startCall(next call) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.queue = append(connection.queue, next)
	if !connection.isBusy {
		connection.writeQueue()
	}
}

// writeQueue is called with mutex held.
func (connection *connection) writeQueue() {
	batch := connection.queue
	connection.queue = nil
	connection.isBusy = len(batch) > 0
	if !connection.isBusy {
		return
	}
	connection.batches <- batch
	for _, queued := range batch {
		// Flush returns the first error.
		_, _ = connection.plaintext.Write(queued.appendHeader(connection.plaintext.AvailableBuffer()))
		_, _ = connection.plaintext.Write(queued.payload)
	}
	if errors.Join(connection.plaintext.Flush(), connection.socket.writer.Flush()) != nil {
		_ = connection.socket.Close() // readAnswers then fails the calls.
	}
}

// readAnswers returns after stopNode.
func (connection *connection) readAnswers() {
	chunk := make([]byte, chunkSize)
	for batch := range connection.batches {
		for _, sent := range batch {
			remaining := 1
			if !sent.isPut {
				remaining = sent.getPayloadSize()
			}
			var err error
			for ; remaining > 0 && err == nil; remaining -= chunkSize {
				_, err = io.ReadFull(connection.stream, chunk[:min(remaining, chunkSize)])
			}
			sent.done <- err
		}
		connection.mutex.Lock()
		connection.writeQueue()
		connection.mutex.Unlock()
	}
}
