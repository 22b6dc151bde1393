package piecerpc

import (
	"reflect"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// getInputBufferSize waits until the reader of connection has paused, and returns the capacity of its TLS input buffer.
func getInputBufferSize(t *testing.T, connection *clientConnection) int {
	t.Helper()
	testcheck.WaitUntil(t, "the reader has paused", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return connection.isReaderPaused
	})
	if connection.socket.staging != nil {
		t.Errorf("an idle connection holds a staging buffer with %d unread bytes, expected none", len(connection.socket.unread))
	}
	return reflect.ValueOf(connection.receiver.stream).Elem().FieldByName("rawInput").FieldByName("buf").Cap()
}

func TestInputBufferGrowsOnlyForMessagesOfSeveralFrames(t *testing.T) {
	first, node := startNode(t, ServerConfig{}), startNode(t, ServerConfig{})
	pool := newTestPool(t, PoolConfig{MaxIdleReaders: 1})
	testcheck.RequireNoError(t, pool.Connect(t.Context(), first.Node))
	for _, size := range []int{1088, shortRecordPayload, 8 << 10, 15 << 10} {
		testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, newPutItem(size, size)))
	}
	connection := pool.findConnection(node.Node)
	if size := getInputBufferSize(t, connection); size > 3<<10 {
		t.Errorf("the input buffer has %d bytes after short responses, expected at most 3 KiB", size)
	}
	testcheck.RequireNoError(t, putAndGet(t.Context(), pool, node.Node, Foreground, newPutItem(0, largestPieceSize)))
	if size := getInputBufferSize(t, connection); size < maxRecordPayload {
		t.Errorf("the input buffer has %d bytes after a large piece, expected a record of %d", size, maxRecordPayload)
	}
}
