package controlapi

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// counterBatchInterval limits store counters to two log entries a second per coordinator.
const counterBatchInterval = 500 * time.Millisecond

var errOutdatedStore = rpcerror.Define(codes.OutOfRange, "NODE_STORE_OUTDATED",
	"this piece store is an outdated copy, and lacks pieces that the node stored later")

// storeCounterGuard refuses outdated copies of a node's piece store. It remembers only a
// counter that a node has reported as durable, so no crash makes the original outdated.
type storeCounterGuard struct {
	replica   *replica
	forwarder *heartbeatForwarder
	logger    *slog.Logger

	mutex sync.Mutex
	// pending has the reported counters that exceed the replicated ones.
	pending map[ids.NodeAlias]int64
}

// admitCounter returns the counter that the node should save next, or 0. reported is nil
// for a node whose program keeps no counter.
func (guard *storeCounterGuard) admitCounter(alias ids.NodeAlias, reported *nodepb.StoreCounter) (int64, error) {
	if reported == nil {
		return 0, nil
	}
	remembered := guard.replica.state.GetStoreCounter(alias)
	if reported.Value < remembered {
		return 0, fmt.Errorf("store counter is %d, expected at least %d: %w",
			reported.Value, remembered, errOutdatedStore)
	}
	if reported.Value > remembered {
		guard.enqueueCounter(alias, reported.Value)
	}
	// A refused second process must become outdated, or it would take over at a restart.
	if reported.RequestsAdvance || guard.forwarder.hasDuplicate(alias) {
		return guard.issueCounter(alias, reported.Value), nil
	}
	return 0, nil
}

// issueCounter returns a counter above both previous and the remembered one. It uses the
// control time, so that two copies which both advance do not stay equal.
func (guard *storeCounterGuard) issueCounter(alias ids.NodeAlias, previous int64) int64 {
	return max(int64(guard.replica.group.GetTime()), previous+1, guard.replica.state.GetStoreCounter(alias)+1)
}

func (guard *storeCounterGuard) enqueueCounter(alias ids.NodeAlias, value int64) {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	if guard.pending == nil {
		guard.pending = map[ids.NodeAlias]int64{}
	}
	guard.pending[alias] = max(guard.pending[alias], value)
}

func (guard *storeCounterGuard) takeBatch() *controlpb.RaiseStoreCounters {
	guard.mutex.Lock()
	defer guard.mutex.Unlock()
	batch := &controlpb.RaiseStoreCounters{}
	for alias, value := range guard.pending {
		batch.Counters = append(batch.Counters, &controlpb.StoreCounter{Alias: uint32(alias), Value: value})
	}
	guard.pending = nil
	return batch
}

// replicateCounters does not retry a batch: the next heartbeats report its counters again.
func (guard *storeCounterGuard) replicateCounters(ctx context.Context) {
	poll.RunAtEachTick(ctx, counterBatchInterval, func() {
		batch := guard.takeBatch()
		if len(batch.Counters) == 0 {
			return
		}
		command := &controlpb.Command{Operation: &controlpb.Command_RaiseStoreCounters{RaiseStoreCounters: batch}}
		if err := guard.replica.proposeCommand(ctx, command); err != nil {
			guard.logger.Debug("store counters were not replicated", "error", err)
		}
	})
}
