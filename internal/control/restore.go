package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/clustertime"
	"github.com/nimbara/nimbara/internal/fleet"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/kv"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// A restore adds these to the counters, which puts them above every value that the
// lost cluster can have issued after the backup.
const (
	restoreCounterGap        = 1 << 32
	restoreAddressVersionGap = 1 << 16
)

// Restoration holds the parameters of State.ApplyRestoration.
type Restoration struct {
	// Time is the control time at which the restored cluster starts.
	Time clustertime.Time
	// AliasGap is at least the number of nodes that joined after the backup. Arrays are
	// indexed by alias, so it is much smaller than restoreCounterGap.
	AliasGap uint32
	// Overrides are settings to change.
	Overrides map[string]string
	// AmendModules makes the changes of the other modules.
	AmendModules func(*Change) error
}

// ApplyRestoration loads the state from store, a backup of the control group, and
// amends it for a new cluster. It is deterministic.
func (state *State) ApplyRestoration(store kv.Transaction, restoration Restoration) error {
	if err := state.Load(store); err != nil {
		return err
	}
	counters := state.counters
	if uint64(counters.LastAlias)+uint64(restoration.AliasGap) > uint64(record.MaxAlias)/2 {
		return fmt.Errorf("alias gap %d after alias %d would use over half of the %d aliases", restoration.AliasGap, counters.LastAlias, record.MaxAlias)
	}
	counters.LastAlias += restoration.AliasGap
	for _, counter := range []*uint64{&counters.LastAccountId, &counters.LastBucketId, &counters.Epoch, &counters.AppliedIndex} {
		*counter += restoreCounterGap
	}
	view, _ := state.GetView()
	change := &Change{Store: store, Time: restoration.Time, state: state, settings: view.Settings, factsBefore: map[ids.NodeAlias]fleet.Facts{}}
	if err := change.setSettings(restoration.Overrides); err != nil {
		return err
	}
	// Every node changes in the new epoch, so shards and workers replace all their rows.
	for _, node := range state.ListNodes() {
		node = proto.CloneOf(node)
		node.AddressVersion += restoreAddressVersionGap
		// The time since the backup does not count toward a disqualification.
		node.OfflineSince = int64(change.Time)
		change.putNode(node)
	}
	// The dumps of the shards may precede a deletion's seals, so it cannot be resumed.
	for _, bucket := range state.ListBucketsInDeletion() {
		bucket = proto.CloneOf(bucket)
		bucket.Phase = controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
		state.buckets.put(store, bucket)
	}
	if err := restoration.AmendModules(change); err != nil {
		return err
	}
	err := state.advanceEpoch(change, view.Nodes)
	store.Set(countersKey, encodeRecord(counters))
	return err
}
