package controlapi

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/proto/controlpb"
)

// probeExchange hands the current probe round to workers and collects their results.
type probeExchange struct {
	mutex sync.Mutex
	// round is nil between rounds.
	round     *controlpb.ExchangeProbeResponse
	reachable map[uint32]bool
	// started is closed and replaced when a round starts.
	started chan struct{}
}

func newProbeExchange() *probeExchange { return &probeExchange{started: make(chan struct{})} }

func (exchange *probeExchange) startRound(sample []uint32, timeout time.Duration) {
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	exchange.replaceRound(sample, timeout)
}

// startPreemptibleRound returns nil during another round. startRound ends the round that it
// returns, so the detection of an outage never waits for it.
func (exchange *probeExchange) startPreemptibleRound(
	sample []uint32, timeout time.Duration,
) *controlpb.ExchangeProbeResponse {
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	if exchange.round != nil {
		return nil
	}
	exchange.replaceRound(sample, timeout)
	return exchange.round
}

// finishPreemptibleRound is finishRound, but returns no node if round was preempted.
func (exchange *probeExchange) finishPreemptibleRound(round *controlpb.ExchangeProbeResponse) []uint32 {
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	if exchange.round != round {
		return nil
	}
	exchange.round = nil
	return slices.Collect(maps.Keys(exchange.reachable))
}

// replaceRound requires exchange.mutex.
func (exchange *probeExchange) replaceRound(sample []uint32, timeout time.Duration) {
	exchange.round = &controlpb.ExchangeProbeResponse{
		RoundId: rand.Uint64() | 1,
		Aliases: sample,
		Timeout: int64(timeout),
	}
	exchange.reachable = map[uint32]bool{}
	close(exchange.started)
	exchange.started = make(chan struct{})
}

// finishRound returns the nodes that at least one worker reached.
func (exchange *probeExchange) finishRound() []uint32 {
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	exchange.round = nil
	return slices.Collect(maps.Keys(exchange.reachable))
}

// exchangeRound records report and waits for another round until ctx ends.
func (exchange *probeExchange) exchangeRound(
	ctx context.Context, report *controlpb.ExchangeProbeRequest,
) *controlpb.ExchangeProbeResponse {
	for {
		exchange.mutex.Lock()
		round, started := exchange.round, exchange.started
		if round != nil && round.RoundId == report.RoundId {
			for _, alias := range report.ReachableAliases {
				exchange.reachable[alias] = true
			}
			round = nil
		}
		exchange.mutex.Unlock()
		if round != nil {
			return round
		}
		select {
		case <-started:
		case <-ctx.Done():
			return &controlpb.ExchangeProbeResponse{}
		}
	}
}
