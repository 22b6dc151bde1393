package coordinatorbench

import (
	"context"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/simulated"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// leaseProbeInterval is the resolution of measureLeases. Successive batches go to the shards of equal rank in turn,
// so the probe for one shard asks for a batch per shard in this time.
const leaseProbeInterval = 20 * time.Millisecond

// LeaseStep is the first lease of a health that is lower than all before it.
type LeaseStep struct {
	Seconds float64 `json:"seconds"`
	Health  int     `json:"health"`
}

// connectWorker returns a router that has reached the control leader.
func (session *Session) connectWorker(ctx context.Context) (*router.Router, error) {
	worker, err := session.newRouter(pki.RoleWorker)
	if err != nil {
		return nil, err
	}
	if _, err := worker.GetTopology(ctx); err != nil {
		_ = worker.Close()
		return nil, err
	}
	return worker, nil
}

// measureLeases leases segments from startedAt on, until one of shards has lowestHealth after the loss of
// region 0. An empty shards selects all.
func (session *Session) measureLeases(
	ctx context.Context, worker *router.Router, startedAt time.Time, lowestHealth int, shards []ids.ShardID,
) (steps []LeaseStep, err error) {
	leasedHealth := ids.TotalPieces + 1
	interval := leaseProbeInterval
	if len(shards) > 0 {
		interval /= time.Duration(session.ShardCount)
	}
	err = poll.WaitUntil(ctx, interval, func() error {
		segments, err := simulated.LeasePlannedSegments(ctx, worker, shards)
		previousHealth := leasedHealth
		for _, segment := range segments {
			leasedHealth = min(leasedHealth, session.countRemainingHolders(segment))
		}
		if leasedHealth < previousHealth {
			steps = append(steps, LeaseStep{Seconds: time.Since(startedAt).Seconds(), Health: leasedHealth})
		}
		if err == nil && leasedHealth > lowestHealth {
			err = fmt.Errorf("the lowest leased health is %d, expected %d", leasedHealth, lowestHealth)
		}
		return err
	})
	return steps, err
}

// countRemainingHolders returns the number of holders outside region 0.
func (session *Session) countRemainingHolders(segment record.View) (holderCount int) {
	var holders record.Holders
	segment.ReadHolders(&holders)
	for _, alias := range holders.GetAliases() {
		if int(alias) > session.GetRegionStart(1) {
			holderCount++
		}
	}
	return holderCount
}
