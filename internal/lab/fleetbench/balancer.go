package fleetbench

import (
	"context"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/nimbara/nimbara/internal/lab/workload"
)

// balancer sends each request to the store with the fewest outstanding ones, as a load
// balancer does. It never repeats a request.
type balancer struct {
	stores []workload.Store

	mutex             sync.Mutex
	outstandingCounts []int
}

func newBalancer(stores []workload.Store) *balancer {
	return &balancer{stores: stores, outstandingCounts: make([]int, len(stores))}
}

func (balancer *balancer) Put(ctx context.Context, bucket, key string, content []byte) error {
	index := balancer.startRequest()
	defer balancer.endRequest(index)
	return balancer.stores[index].Put(ctx, bucket, key, content)
}

func (balancer *balancer) Get(ctx context.Context, bucket, key string, output io.Writer) error {
	index := balancer.startRequest()
	defer balancer.endRequest(index)
	return balancer.stores[index].Get(ctx, bucket, key, output)
}

func (balancer *balancer) Delete(ctx context.Context, bucket, key string) error {
	index := balancer.startRequest()
	defer balancer.endRequest(index)
	return balancer.stores[index].Delete(ctx, bucket, key)
}

// startRequest returns the index of a store. Ties are broken at random.
func (balancer *balancer) startRequest() int {
	order := rand.Perm(len(balancer.stores))
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	selected := order[0]
	for _, index := range order {
		if balancer.outstandingCounts[index] < balancer.outstandingCounts[selected] {
			selected = index
		}
	}
	balancer.outstandingCounts[selected]++
	return selected
}

func (balancer *balancer) endRequest(index int) {
	balancer.mutex.Lock()
	defer balancer.mutex.Unlock()
	balancer.outstandingCounts[index]--
}
