package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// A restore or a recovery override adds these to the counters, which puts them above
// every value that the lost entries can have issued.
const (
	restoreCounterGap        = 1 << 32
	restoreAddressVersionGap = 1 << 16
	// DefaultAliasGap is two years of joins at 400 nodes a month.
	DefaultAliasGap = 10_000
)

// FrozenSettings are the switches that a restore or a recovery override sets, and the
// operator clears.
var FrozenSettings = []settings.Setting[bool]{settings.GCPaused, settings.AuditPaused, settings.AccountingPaused}

// NewFreezeOverrides returns the overrides that enable FrozenSettings.
func NewFreezeOverrides() map[string]string {
	overrides := map[string]string{}
	for _, setting := range FrozenSettings {
		overrides[setting.GetName()] = "true"
	}
	return overrides
}

// Restoration holds the parameters of State.ApplyRestoration.
type Restoration struct {
	// Time is the control time at which the restored cluster starts.
	Time clustertime.Time
	// AliasGap is at least the number of nodes that joined after the backup. Arrays are
	// indexed by alias, so it is much smaller than restoreCounterGap.
	AliasGap uint32
	// AmendModules makes the changes that a LossObserver does not.
	AmendModules func(*Change)
}

// ApplyRestoration loads the state from store, a backup of the control group, and
// amends it for a new cluster. It is deterministic.
func (state *State) ApplyRestoration(store kv.Transaction, restoration Restoration) error {
	if err := state.Load(store); err != nil {
		return err
	}
	if lastAlias := state.counters.LastAlias; uint64(lastAlias)+uint64(restoration.AliasGap) > uint64(record.MaxAlias)/2 {
		return fmt.Errorf("alias gap %d after alias %d would use over half of the %d aliases", restoration.AliasGap, lastAlias, record.MaxAlias)
	}
	// The dumps of the shards may precede a deletion's seals, so it cannot be resumed.
	for _, bucket := range state.ListBucketsInDeletion() {
		bucket = proto.CloneOf(bucket)
		bucket.Phase = controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
		state.buckets.put(store, bucket)
	}
	change, err := state.newChange(store, replication.Entry{Time: restoration.Time})
	if err != nil {
		return err
	}
	restoration.AmendModules(change)
	state.counters.RecoveryEpoch = 0
	err = state.amendAfterLoss(change, restoration.AliasGap)
	store.Set(countersKey, encodeRecord(state.counters))
	return err
}

// amendAfterOverride precedes entry, the first command of a new recovery epoch.
func (state *State) amendAfterOverride(store kv.Transaction, entry replication.Entry) error {
	state.counters.RecoveryEpoch = entry.RecoveryEpoch
	unusedAliasCount := uint32(record.MaxAlias) - min(state.counters.LastAlias, uint32(record.MaxAlias))
	change, err := state.newChange(store, entry)
	if err != nil {
		return err
	}
	return state.amendAfterLoss(change, min(DefaultAliasGap, unusedAliasCount/2))
}

// amendAfterLoss completes change as one fleet epoch. Shards and nodes may still use the
// identifiers that the lost entries issued: a reused bucket ID would give a new bucket
// the objects of another account.
func (state *State) amendAfterLoss(change *Change, aliasGap uint32) error {
	counters := state.counters
	counters.LastAlias += aliasGap
	for _, counter := range []*uint64{&counters.LastAccountId, &counters.LastBucketId, &counters.Epoch, &counters.AppliedIndex} {
		*counter += restoreCounterGap
	}
	if err := change.setSettings(NewFreezeOverrides()); err != nil {
		return err
	}
	// Every node changes in the new epoch, so shards and workers replace all their rows.
	for _, node := range state.ListNodes() {
		node = proto.CloneOf(node)
		node.AddressVersion += restoreAddressVersionGap
		// The time of the lost entries does not count toward a disqualification.
		node.OfflineSince = int64(change.Time)
		change.putNode(node)
	}
	for _, registered := range state.modules {
		if observer, observes := registered.module.(LossObserver); observes {
			if err := observer.ObserveLoss(change); err != nil {
				return err
			}
		}
	}
	view, _ := state.GetView()
	return state.advanceEpoch(change, view.Nodes)
}
