package fitness

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	probeInterval = 2 * time.Second
	// probeTimeout covers a TLS handshake across a congested link.
	probeTimeout = 3 * time.Second
	// With probesPerRound, a round finds none of a reachable half of the nodes once in 65,000 times.
	probesPerRound = 16
	// minSaturatedSize is a tenth of what the slowest supported link receives in probeTimeout.
	minSaturatedSize = 375_000
)

// runProbes keeps monitor.reachable current until ctx is canceled.
func (monitor *Monitor) runProbes(ctx context.Context) {
	poll.RunAtEachTick(ctx, probeInterval, func() {
		startedAt := time.Now()
		receivedSize := monitor.getReceivedSize()
		reachable := monitor.probeNodes(ctx)
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		switch {
		case monitor.lastSuccessAt.After(startedAt):
			// Probes also time out when useful transfers saturate the worker's own link.
			monitor.reachable = max(monitor.reachable, reachable)
		case reachable == 0 && monitor.getReceivedSize()-receivedSize >= minSaturatedSize:
			// The reads of large segments fill the link's queue long before the first piece is stored.
		case reachable == 0 || monitor.reachable == 0:
			monitor.reachable = reachable
		default:
			monitor.reachable = (monitor.reachable + reachable) / 2
		}
	})
}

func (monitor *Monitor) getReceivedSize() int64 {
	if counter := monitor.config.PoolConfig.ReceivedSize; counter != nil {
		return counter.Load()
	}
	return 0
}

// probeNodes returns the part of a sample of online nodes that accepts a new connection, or 1
// if no node is online.
func (monitor *Monitor) probeNodes(ctx context.Context) float64 {
	view, _ := monitor.config.Fleet.GetView()
	sample := sampleOnlineNodes(view.Nodes)
	if len(sample) == 0 {
		return 1
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	poolConfig := monitor.config.PoolConfig
	poolConfig.ReceivedSize = nil
	pool := piecerpc.NewPool(poolConfig)
	defer pool.Close()
	var answerCount atomic.Int64
	var probes sync.WaitGroup
	for _, node := range sample {
		probes.Go(func() {
			if pool.Connect(ctx, piecerpc.Node{ID: node.ID, Address: node.Address}) == nil {
				answerCount.Add(1)
			}
		})
	}
	probes.Wait()
	return float64(answerCount.Load()) / float64(len(sample))
}

// sampleOnlineNodes returns a uniform sample of at most probesPerRound nodes.
func sampleOnlineNodes(nodes *fleet.Table) (sample []*fleet.Node) {
	onlineCount := 0
	for node := range nodes.AllNodes() {
		if !node.Facts.IsReachable() || node.Facts.IsFinal() {
			continue
		}
		onlineCount++
		if len(sample) < probesPerRound {
			sample = append(sample, node)
		} else if index := rand.IntN(onlineCount); index < probesPerRound {
			sample[index] = node
		}
	}
	return sample
}
