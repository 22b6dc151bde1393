package fleetbench

import (
	"context"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// fleetChanges is what happens to nodes and leaders from the loss until the end of the repair.
type fleetChanges struct {
	// OfflineTimes has the time at which each lost node was first seen offline, in ascending order.
	OfflineTimes []time.Time `json:"offline_times"`
	// DisturbedNodeCount counts the honest nodes outside the lost region that were contained or offline at any time.
	DisturbedNodeCount int            `json:"disturbed_nodes"`
	LeaderChanges      []leaderChange `json:"leader_changes"`
	KilledLeader       string         `json:"killed_leader"`
	KilledAt           time.Time      `json:"killed_at"`
}

type leaderChange struct {
	Time  time.Time `json:"time"`
	Group int       `json:"group"`
	From  string    `json:"from"`
	To    string    `json:"to"`
}

// watchNodes runs until ctx ends. It calls notifyDetection for each view with an offline node of lostNodes.
func (changes *fleetChanges) watchNodes(
	ctx context.Context, source fleet.Source, lostNodes storm.NodeIDSet, faultyNodes verifyOptions, notifyDetection func(),
) {
	isCounted := map[ids.NodeID]bool{}
	for ctx.Err() == nil {
		view, changed := source.GetView()
		now := time.Now()
		for node := range view.Nodes.AllNodes() {
			if !node.Facts.HasAny(fleet.Offline|fleet.Contained) || isCounted[node.ID] {
				continue
			}
			switch id := node.ID.String(); {
			case lostNodes[id] && node.Facts.HasAny(fleet.Offline):
				isCounted[node.ID] = true
				changes.OfflineTimes = append(changes.OfflineTimes, now)
			case !lostNodes[id] && !slices.Contains(faultyNodes.cheaterIDs, id) && !slices.Contains(faultyNodes.auditOnlyIDs, id):
				isCounted[node.ID] = true
				changes.DisturbedNodeCount++
			}
		}
		if len(changes.OfflineTimes) > 0 {
			notifyDetection()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// watchLeaders runs until ctx ends. It misses a change that is undone within progressPollInterval.
func (changes *fleetChanges) watchLeaders(ctx context.Context, coordinators *router.Router) {
	leaders := map[int]string{}
	poll.RunNowAndAtEachTick(ctx, progressPollInterval, func() {
		topology, _ := coordinators.GetTopology(ctx) // It has no leaders after an error.
		for group, name := range topology.Leaders {
			if name == "" || name == leaders[group] {
				continue
			}
			if leaders[group] != "" {
				changes.LeaderChanges = append(changes.LeaderChanges, leaderChange{time.Now(), group, leaders[group], name})
			}
			leaders[group] = name
		}
	})
}
