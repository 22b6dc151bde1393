package piecerpc

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFrameTimeoutStartsWithTheFirstByte(t *testing.T) {
	listener, node, serverTLS := listenAsNode(t)
	defer listener.Close()
	cancelFrame := frameHeader{kind: frameCancel}.append(nil)
	for name, testCase := range map[string]struct {
		plaintext, rawBytes []byte
		expectedTimeout     time.Duration
	}{
		"idle after a frame":           {plaintext: cancelFrame, expectedTimeout: serverIdleTimeout},
		"partial header":               {plaintext: cancelFrame[:5], expectedTimeout: frameTimeout},
		"partial header after a frame": {plaintext: append(cancelFrame, 1), expectedTimeout: frameTimeout},
		"partial TLS record":           {rawBytes: []byte{23, 3, 3, 1, 0, 0}, expectedTimeout: frameTimeout},
		"partial TLS record after a frame": {
			plaintext: cancelFrame, rawBytes: []byte{23, 3, 3, 1, 0, 0}, expectedTimeout: frameTimeout,
		},
		"partial TLS header after a frame": {plaintext: cancelFrame, rawBytes: []byte{23}, expectedTimeout: frameTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			defer serverEnd.Close()
			go func() {
				clientSocket := newSocket(clientEnd)
				client := tls.Client(clientSocket, pki.NewNodeDialTLS(node.ID))
				// A failed write shows as another timeout than the expected one.
				_ = client.Handshake()
				go func() { _, _ = io.Copy(io.Discard, client) }()
				clientSocket.startBuffering()
				_, _ = client.Write(testCase.plaintext)
				_, _ = clientSocket.Write(testCase.rawBytes)
				_, _ = clientEnd.Write(clientSocket.pending.Bytes)
			}()
			serverSocket := newSocket(serverEnd)
			stream := tls.Server(serverSocket, serverTLS)
			testcheck.RequireNoError(t, stream.Handshake())
			frames := receiver{
				stream:   stream,
				admit:    func(frameHeader) (*buffer, error) { return nil, nil },
				deadline: &serverSocket.readDeadline,
			}
			startedAt := time.Now()
			var err error
			for err == nil {
				_, err = frames.readMessage()
			}
			elapsed := time.Since(startedAt)
			if !errors.Is(err, os.ErrDeadlineExceeded) || elapsed != testCase.expectedTimeout {
				t.Errorf("%s: read returned %v after %s, expected a timeout after %s",
					name, err, elapsed, testCase.expectedTimeout)
			}
		})
	}
}
