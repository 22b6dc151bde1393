package transfer

import (
	"context"
	"runtime"
	"sync"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// starterCount goroutines write the requests of one transfer while processors are
	// idle. Each write wakes a node, and 29 in sequence were most of a small fetch's
	// latency; eight goroutines gained little more (journal/data-path-speed.md).
	starterCount = 4
	// minCallsPerStarter outweighs the wake-up of a thread.
	minCallsPerStarter = 4
)

// startCalls starts the calls that getCall returns for 0 to count-1. They have no
// context, because canceling them explicitly is cheaper.
func (engine *Engine) startCalls(count int, getCall func(index int) *piecerpc.Call, done chan<- *piecerpc.Call) {
	partitionCount := 1
	if count >= starterCount*minCallsPerStarter && int(engine.transferCount.Load())*starterCount <= runtime.GOMAXPROCS(0) {
		partitionCount = starterCount
	}
	startPartition := func(partition int) {
		for index := partition * count / partitionCount; index < (partition+1)*count/partitionCount; index++ {
			engine.pool.Start(context.Background(), getCall(index), done)
		}
	}
	var starters sync.WaitGroup
	for partition := 1; partition < partitionCount; partition++ {
		starters.Go(func() { startPartition(partition) })
	}
	startPartition(0)
	starters.Wait()
}
