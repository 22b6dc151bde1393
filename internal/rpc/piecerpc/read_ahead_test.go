package piecerpc

import (
	"context"
	"math"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

type readAheadHandler struct {
	memoryHandler
	counts chan uint32
}

func (*readAheadHandler) TryGet(*GetItem, Output) (Status, bool) { return 0, false }

func (handler *readAheadHandler) Get(_ context.Context, _ Priority, item *GetItem, _ Output) Status {
	handler.counts <- item.ReadAheadCount
	return StatusNotFound
}

func TestReadAheadReachesOnlyANodeOfVersion2(t *testing.T) {
	for protocolName, expectedCounts := range map[string]map[uint32]uint32{
		pacedProtocolName:   {0: 0, 1: 32, 32: 32, 448: 448, 449: math.MaxUint32, math.MaxUint32: math.MaxUint32},
		unpacedProtocolName: {100: 0},
	} {
		listener, node, config := listenAsNode(t)
		handler := &readAheadHandler{counts: make(chan uint32, 1)}
		server := NewServer(ServerConfig{TLS: config, Handler: handler})
		server.config.TLS.NextProtos = []string{protocolName}
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(t.Context(), listener) }) // A failure shows in the calls.
		t.Cleanup(serving.Wait)
		pool := newTestPool(t, PoolConfig{})
		for requested, expected := range expectedCounts {
			testcheck.RequireNoError(t, pool.Do(t.Context(), &Call{Node: node, Gets: []GetItem{{ReadAheadCount: requested}}}))
			if actual := <-handler.counts; actual != expected {
				t.Errorf("a read-ahead of %d arrived as %d in %s, expected %d", requested, actual, protocolName, expected)
			}
		}
	}
}
