package piecerpc

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestEveryRequestToBackloggedConnectionsIsAnswered(t *testing.T) {
	const connectionCount, callsPerConnection = connectionsPerFlusher + 10, 5
	pool := newTestPool(t, PoolConfig{})
	nodes := make([]Node, connectionCount)
	for index := range nodes {
		nodes[index] = startNode(t, ServerConfig{}).Node
		testcheck.RequireNoError(t, pool.Connect(t.Context(), nodes[index]))
		// This call stays unanswered, so all later writes are deferred.
		pool.Start(t.Context(), newBlockingGet(nodes[index], 1), make(chan *Call, 1))
	}
	done := make(chan *Call, connectionCount*callsPerConnection)
	for range callsPerConnection {
		for _, node := range nodes {
			pool.Start(t.Context(), newMissingGet(node), done)
		}
	}
	for range cap(done) {
		call := <-done
		testcheck.RequireNoError(t, call.Err)
		if status := call.GetResults[0].Status; status != StatusNotFound {
			t.Fatalf("status is %v, expected %v", status, StatusNotFound)
		}
	}
	testcheck.WaitUntil(t, "the flushers exit", func() bool {
		pool.flushes.mutex.Lock()
		defer pool.flushes.mutex.Unlock()
		return pool.flushes.flusherCount == 0
	})
}
