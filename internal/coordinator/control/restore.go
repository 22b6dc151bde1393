package control

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/fleet"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const (
	// DefaultAliasGap is two years of joins at 400 nodes a month.
	DefaultAliasGap = 10_000

	// An incarnation starts the counters at its number times counterRate. No counter grows by
	// that much in a second, so it exceeds the values of every earlier incarnation, known or not.
	counterRate = 1 << 20
	// MaxIncarnation keeps the counters exact in JSON, and the address versions within 32 bits.
	MaxIncarnation ids.Incarnation = 1<<32 - 1<<24

	// An overridden control group adds these until the operator's command starts an
	// incarnation. The values of feature.Version1 would pass the floors of later incarnations.
	overrideCounterGap        = counterRate
	version1CounterGap        = 1 << 32
	version1AddressVersionGap = 1 << 16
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

// MayKeepChallenges returns restorepb.Incarnation.KeepsChallenges for a control group that has lost the entries of
// at most lostDuration. A node with a pending challenge gets no filter, so it trashed the piece only in those
// entries, if at all. The other half of the retention covers the time until the node follows the new incarnation.
func MayKeepChallenges(lostDuration time.Duration, values settings.Values) bool {
	return lostDuration < settings.GCTrashRetention.Get(values)/2
}

// IsSettingKey reports whether the store keeps the value of a setting under key.
func (state *State) IsSettingKey(key []byte) bool {
	return bytes.HasPrefix(key, []byte{byte(TagCore), state.overrides.keyType})
}

// Restoration holds the parameters of State.ApplyRestoration.
type Restoration struct {
	// Time is the control time at which the restored cluster starts.
	Time clustertime.Time
	// BackupTime is the control time of the backup.
	BackupTime  clustertime.Time
	Incarnation *restorepb.Incarnation
	// AliasGap is at least the number of nodes that joined after the backup. Arrays are
	// indexed by alias, so aliases cannot start at a floor as the counters do.
	AliasGap uint32
	// FeatureVersion is that of the backup.
	FeatureVersion uint32
	// AccessLock names the certificates that the restore issues.
	AccessLock *securitypb.AccessLock
	// MasterKeys are those of the restored coordinators.
	MasterKeys masterkey.Keys
	// LaterStates has the newest first.
	LaterStates []LaterState
}

// ApplyRestoration loads the state from store, a backup of the control group, and
// amends it for a new cluster at feature.Latest. It is deterministic.
func (state *State) ApplyRestoration(store kv.Transaction, restoration Restoration) error {
	if err := state.Load(store); err != nil {
		return err
	}
	lastAlias := state.counters.LastAlias
	if uint64(lastAlias)+uint64(restoration.AliasGap) > uint64(record.MaxAlias)/2 {
		return fmt.Errorf("alias gap %d after alias %d would use over half of the %d aliases",
			restoration.AliasGap, lastAlias, record.MaxAlias)
	}
	view, _ := state.GetView()
	change, err := state.newChange(store, replication.Entry{Time: restoration.Time, FeatureVersion: feature.Latest})
	if err != nil {
		return err
	}
	state.ApplyLaterRevocations(store, restoration.LaterStates, restoration.Time)
	incarnation := proto.CloneOf(restoration.Incarnation)
	incarnation.HadRecentBackup = change.hasRecentBackup(restoration.FeatureVersion)
	incarnation.BackupGeneration = uint32(state.GetSecretsGeneration())
	// A thief's nodes then are never so many that the known ones lack the fleet's lease.
	incarnation.OutdatedTicketLimit = uint32(len(state.nodes.listMatching(func(node *controlpb.NodeRecord) bool {
		return !fleet.Facts(node.Facts).IsFinal()
	})))
	if err := change.restoreSecrets(restoration.MasterKeys); err != nil {
		return err
	}
	change.lockAccess(restoration.AccessLock)
	state.counters.RecoveryEpoch = 0
	state.counters.LastAlias += restoration.AliasGap
	if err := change.startIncarnation(incarnation); err != nil {
		return err
	}
	change.recordRestoredBackup(restoration.BackupTime)
	for _, bucket := range state.ListBucketsWithLifecycle() {
		bucket = proto.CloneOf(bucket)
		lifecycle.PostponeDates(bucket.GetProperties().GetLifecycle().GetRules(), restoration.Time.Sub(restoration.BackupTime))
		state.buckets.put(store, bucket)
	}
	store.Delete(growthKey) // The restored cluster has its own coordinators.
	if restoration.Incarnation.IsTrial {
		// No coordinator dials an offline node.
		for node := range view.Nodes.AllNodes() {
			change.UpdateFacts(node.Alias, fleet.Offline, 0)
		}
	}
	if err := state.advanceEpoch(change, view.Nodes); err != nil {
		return err
	}
	store.Set(countersKey, encodeRecord(state.counters))
	return nil
}

// startIncarnation is the procedure that a restore and a recovery override share. Other
// processes may still use the identifiers that the lost entries issued: a reused bucket ID
// would give a new bucket the objects of another account, and a reused fleet epoch or
// address version would leave their caches stale.
func (change *Change) startIncarnation(incarnation *restorepb.Incarnation) error {
	state := change.state
	state.incarnation.replaceRecord(change, incarnation)
	floor := incarnation.Number * counterRate
	for _, counter := range state.listUniqueCounters() {
		*counter = max(*counter, floor)
	}
	// The shards may lack a deletion's seals, or have those of a lost attempt.
	for _, bucket := range state.buckets.listAll() {
		bucket = proto.CloneOf(bucket)
		if bucket.Phase != controlpb.BucketPhase_BUCKET_PHASE_REMOVING {
			bucket.Phase = controlpb.BucketPhase_BUCKET_PHASE_ACTIVE
		}
		bucket.DeletionAttempt = max(bucket.DeletionAttempt, floor)
		state.buckets.put(change.Store, bucket)
	}
	change.KeepsChallenges = incarnation.KeepsChallenges
	return change.amendAfterLoss(1)
}

// getAddressVersionFloor allows each node one change of address a second.
func getAddressVersionFloor(incarnation ids.Incarnation) uint32 { return uint32(incarnation) }

func (state *State) listUniqueCounters() []*uint64 {
	counters := state.counters
	return []*uint64{&counters.LastAccountId, &counters.LastBucketId, &counters.Epoch, &counters.AppliedIndex}
}

// amendAfterOverride precedes entry, the first command of a new recovery epoch.
func (state *State) amendAfterOverride(store kv.Transaction, entry replication.Entry) error {
	view, _ := state.GetView()
	change, err := state.newChange(store, entry)
	if err != nil {
		return err
	}
	state.counters.RecoveryEpoch = entry.RecoveryEpoch
	unusedAliasCount := uint32(record.MaxAlias) - min(state.counters.LastAlias, uint32(record.MaxAlias))
	state.counters.LastAlias += min(DefaultAliasGap, unusedAliasCount/2)
	counterGap := uint64(overrideCounterGap)
	addressVersionGap := uint32(1)
	if entry.FeatureVersion < feature.Version2 {
		counterGap = version1CounterGap
		addressVersionGap = version1AddressVersionGap
	} else {
		change.lockAccess(cmp.Or(state.GetAccessLock(), &securitypb.AccessLock{}))
	}
	for _, counter := range state.listUniqueCounters() {
		*counter += counterGap
	}
	// The start of the incarnation decides, and audits are paused until then.
	change.KeepsChallenges = entry.FeatureVersion >= feature.Version4
	state.recoveryEpoch.Store(entry.RecoveryEpoch)
	if err := change.amendAfterLoss(addressVersionGap); err != nil {
		return err
	}
	return state.advanceEpoch(change, view.Nodes)
}

// GetRecoveryEpoch returns the replication.Entry.RecoveryEpoch of the last applied command.
func (state *State) GetRecoveryEpoch() uint64 { return state.recoveryEpoch.Load() }

// amendAfterLoss freezes the actions that would evaluate nodes by outdated metadata.
func (change *Change) amendAfterLoss(addressVersionGap uint32) error {
	state := change.state
	if err := change.setSettings(NewFreezeOverrides()); err != nil {
		return err
	}
	// Every node changes in the new epoch, so shards and workers replace all their rows.
	for _, node := range state.ListNodes() {
		node = proto.CloneOf(node)
		node.AddressVersion += addressVersionGap
		// The time of the lost entries does not count toward a disqualification.
		node.OfflineSince = int64(change.Time)
		change.putNode(node)
	}
	change.reviseAllConfigurations()
	for _, registered := range state.modules {
		if observer, observes := registered.module.(LossObserver); observes {
			if err := observer.ObserveLoss(change); err != nil {
				return err
			}
		}
	}
	return nil
}
