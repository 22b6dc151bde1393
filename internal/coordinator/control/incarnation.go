package control

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/restorepb"
)

var incarnationKey = []byte{byte(TagIncarnation), '#'}

// incarnationModule holds the cluster incarnation and the progress of its reconciliation.
type incarnationModule struct {
	// record is nil in incarnation 0.
	record atomic.Pointer[restorepb.Incarnation]
	growth atomic.Pointer[restorepb.Growth]
	// leaseFleet is nil without nodes, and below feature.Version5.
	leaseFleet atomic.Pointer[restorepb.LeaseFleet]
	// reinstatementCount has the reinstatements of disqualified nodes since feature.Version5.
	reinstatementCount atomic.Pointer[wrapperspb.UInt32Value]
	// reinstatedNodes has those since the leader could have begun the successor of leaseFleet.
	reinstatedNodes atomic.Pointer[restorepb.ReinstatedNodes]
	// fleetBaseline exists from the first command under the access lock until the unlock.
	fleetBaseline atomic.Pointer[restorepb.FleetBaseline]

	lastFullBackup, lastRestorePoint backupTime
	// unlistedNodes has the alias of each node that may hold pieces which only the lost
	// entries listed. It is stored among the core tables.
	unlistedNodes recordTable[uint32, *wrapperspb.UInt32Value]
}

func (module *incarnationModule) Load(store kv.Reader) error {
	encoded, found, err := store.Get(incarnationKey)
	if err != nil {
		return err
	}
	var record *restorepb.Incarnation
	if found {
		record = &restorepb.Incarnation{}
		if err := proto.Unmarshal(encoded, record); err != nil {
			return fmt.Errorf("decode the cluster incarnation: %w", err)
		}
	}
	module.record.Store(record)
	return errors.Join(
		module.loadGrowth(store), module.loadLeaseFleet(store), module.loadBackupTimes(store), module.unlistedNodes.load(store),
	)
}

func (module *incarnationModule) Apply(change *Change, command *restorepb.Command) (any, error) {
	currentNumber := module.record.Load().GetNumber()
	switch operation := command.Operation.(type) {
	case *restorepb.Command_StartIncarnation:
		switch number := operation.StartIncarnation.GetNumber(); {
		case number == currentNumber:
			return nil, nil
		case number < currentNumber || number > uint64(MaxIncarnation):
			return newInvalidArgument("incarnation is %d, expected %d to %d",
				number, currentNumber, MaxIncarnation), nil
		}
		record := proto.CloneOf(operation.StartIncarnation)
		if previous := module.record.Load(); previous != nil && change.FeatureVersion >= feature.Version3 {
			// An override does not change the relation to the cluster from before the last restore.
			record.IsTrial = previous.IsTrial
			record.AwaitsJoinToken = previous.AwaitsJoinToken
			record.PreviousAddresses = previous.PreviousAddresses
			record.BackupGeneration = previous.BackupGeneration
			record.OutdatedTicketLimit = previous.OutdatedTicketLimit
			record.UnconfirmedAddresses = previous.UnconfirmedAddresses
		}
		if record.IsUnconfirmed && change.FeatureVersion >= feature.Version5 {
			record.LastConfirmedNumber = new(uint64(change.state.GetAnnouncedIncarnation()))
			if previous := module.record.Load(); previous != nil && previous.LastConfirmedNumber != nil {
				record.LastConfirmedNumber = previous.LastConfirmedNumber
			}
		}
		record.HadRecentBackup = change.hasRecentBackup(change.FeatureVersion)
		// A control group that has lost entries has already skipped aliases.
		return nil, change.startIncarnation(record)
	case *restorepb.Command_RecordListedNodes:
		if number := operation.RecordListedNodes.GetIncarnation(); number != currentNumber {
			return fmt.Errorf("the nodes were listed in incarnation %d, expected %d: %w",
				number, currentNumber, controlerror.ErrConflict), nil
		}
		for _, alias := range operation.RecordListedNodes.GetAliases() {
			if row := module.unlistedNodes.get(alias); row != nil {
				module.unlistedNodes.remove(change.Store, row)
			}
		}
		module.updateUnreadNodes(change, nil)
		if record := module.record.Load(); record != nil && operation.RecordListedNodes.GetHasMarkedAbsentPieces() {
			record = proto.CloneOf(record)
			record.AllowsAudits = true
			module.storeRecord(change, record)
		}
		return nil, nil
	case *restorepb.Command_RecordUnreadNodes:
		aliases := operation.RecordUnreadNodes.GetAliases()
		isUnknown := func(alias uint32) bool { return change.state.GetNode(ids.NodeAlias(alias)) == nil }
		if currentNumber == 0 || slices.ContainsFunc(aliases, isUnknown) {
			return newInvalidArgument("aliases are %v in incarnation %d, expected known nodes and an incarnation above 0",
				aliases, currentNumber), nil
		}
		for _, alias := range aliases {
			module.requireListing(change, ids.NodeAlias(alias))
		}
		module.updateUnreadNodes(change, aliases)
		return nil, nil
	case *restorepb.Command_RecordOneCoordinator:
		module.recordOneCoordinator(change, operation.RecordOneCoordinator)
		return nil, nil
	case *restorepb.Command_SetLeaseFleet:
		return module.setLeaseFleet(change, operation.SetLeaseFleet), nil
	case *restorepb.Command_VoidChallenges:
		return module.voidChallenges(change, operation.VoidChallenges)
	case *restorepb.Command_ConfirmIncarnation:
		return module.confirmIncarnation(change, operation.ConfirmIncarnation), nil
	case *restorepb.Command_RecordBackup:
		module.lastFullBackup.record(change, fullBackupKey, clustertime.Time(operation.RecordBackup))
		return nil, nil
	case *restorepb.Command_RecordRestorePoint:
		module.lastRestorePoint.record(change, restorePointKey, clustertime.Time(operation.RecordRestorePoint))
		return nil, nil
	default:
		return newInvalidArgument("incarnation command has no operation"), nil
	}
}

func (module *incarnationModule) confirmIncarnation(change *Change, number uint64) error {
	record := proto.CloneOf(module.record.Load())
	if record == nil || number != record.Number {
		return fmt.Errorf("the confirmed incarnation is %d, expected %d: %w",
			number, record.GetNumber(), controlerror.ErrConflict)
	}
	record.IsUnconfirmed = false
	record.LastConfirmedNumber = nil
	module.storeRecord(change, record)
	return nil
}

// observeUnlock makes an override as binding as a confirmed one, because it now accepts writes.
func (module *incarnationModule) observeUnlock(change *Change) {
	module.deleteFleetBaseline(change)
	if record := module.record.Load(); record != nil && record.LastConfirmedNumber != nil {
		record = proto.CloneOf(record)
		record.LastConfirmedNumber = nil
		module.storeRecord(change, record)
	}
}

// voidChallenges has an effect at most once in each incarnation.
func (module *incarnationModule) voidChallenges(change *Change, number uint64) (any, error) {
	record := proto.CloneOf(module.record.Load())
	if record == nil || number != record.Number || !settings.AuditPaused.Get(change.settings) {
		return newInvalidArgument("challenges can be voided only after a restore or an override, while %s is true",
			settings.AuditPaused.GetName()), nil
	}
	if !record.KeepsChallenges {
		return nil, nil
	}
	record.KeepsChallenges = false
	module.storeRecord(change, record)
	for _, registered := range change.state.modules {
		if observer, observes := registered.module.(LossObserver); observes && registered.tag == TagAudit {
			return nil, observer.ObserveLoss(change)
		}
	}
	return nil, nil
}

func (module *incarnationModule) requireListing(change *Change, alias ids.NodeAlias) {
	module.unlistedNodes.put(change.Store, wrapperspb.UInt32(uint32(alias)))
}

// updateUnreadNodes adds addedAliases to the record's UnreadAliases, and removes the listed nodes.
// It writes nothing below feature.Version3, where both lists are empty.
func (module *incarnationModule) updateUnreadNodes(change *Change, addedAliases []uint32) {
	aliases := slices.Concat(module.record.Load().GetUnreadAliases(), addedAliases)
	if len(aliases) == 0 {
		return
	}
	aliases = slices.DeleteFunc(aliases, func(alias uint32) bool { return module.unlistedNodes.get(alias) == nil })
	slices.Sort(aliases)
	record := proto.CloneOf(module.record.Load())
	record.UnreadAliases = slices.Compact(aliases)
	module.storeRecord(change, record)
}

// replaceRecord stores record and requires a new listing from every node.
func (module *incarnationModule) replaceRecord(change *Change, record *restorepb.Incarnation) {
	record = proto.CloneOf(record)
	record.StartedAt = int64(change.Time)
	keepsEarlierLoss := len(change.state.ListUnlistedNodes()) > 0
	if change.FeatureVersion >= feature.Version3 {
		record.TokenCheckTime = int64(change.state.GetTokenCheckTime(clustertime.Time(record.LostSince), true))
		record.UnreadAliases = module.record.Load().GetUnreadAliases()
		// A node that this state lacks or has disqualified may still return with the pieces of an earlier loss.
		keepsEarlierLoss = module.record.Load() != nil
	}
	if keepsEarlierLoss {
		record.LostSince = min(record.LostSince, module.record.Load().GetLostSince())
	}
	for _, node := range change.state.ListNodes() {
		module.requireListing(change, ids.NodeAlias(node.Alias))
	}
	module.storeRecord(change, record)
}

// observeNewToken clears the fields that only a restore at feature.Version3 sets, as the replay of its log requires.
func (module *incarnationModule) observeNewToken(change *Change) {
	if record := module.record.Load(); record.GetAwaitsJoinToken() || len(record.GetUnconfirmedAddresses()) > 0 {
		record = proto.CloneOf(record)
		record.AwaitsJoinToken = false
		record.UnconfirmedAddresses = nil
		module.storeRecord(change, record)
	}
}

func (module *incarnationModule) storeRecord(change *Change, record *restorepb.Incarnation) {
	change.Store.Set(incarnationKey, encodeRecord(record))
	module.record.Store(record)
}

// ValidateSettings implements SettingsValidator. Nodes have rightly deleted pieces that only
// outdated metadata lists, and audits would disqualify them for that.
func (module *incarnationModule) ValidateSettings(values settings.Values) error {
	if record := module.record.Load(); record != nil && !record.AllowsAudits && !settings.AuditPaused.Get(values) {
		return newInvalidArgument(`%s must stay true until "nimbara admin reconcile" has succeeded, `+
			"or honest nodes would fail audits of deleted pieces", settings.AuditPaused.GetName())
	}
	return nil
}

// GetIncarnation returns the cluster incarnation of the last restore or override, or 0.
func (state *State) GetIncarnation() ids.Incarnation {
	return ids.Incarnation(state.GetIncarnationRecord().GetNumber())
}

// GetIncarnationRecord returns nil in incarnation 0.
func (state *State) GetIncarnationRecord() *restorepb.Incarnation {
	return state.incarnation.record.Load()
}

// MayHoldUnlistedPieces reports whether reconciliation has yet to list the pieces of alias. Such a node must
// get no filter, even if it is disqualified: its pieces are adopted once it is reinstated.
func (state *State) MayHoldUnlistedPieces(alias ids.NodeAlias) bool {
	hasExited := fleet.Facts(state.GetNode(alias).GetFacts()).HasAny(fleet.Exited)
	return !hasExited && state.incarnation.unlistedNodes.get(uint32(alias)) != nil
}

// ListHoldersOfUnlistedPieces returns the aliases for which MayHoldUnlistedPieces holds.
func (state *State) ListHoldersOfUnlistedPieces() (aliases []ids.NodeAlias) {
	for _, row := range state.incarnation.unlistedNodes.listAll() {
		if alias := ids.NodeAlias(row.Value); state.MayHoldUnlistedPieces(alias) {
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// IsUnlisted is MayHoldUnlistedPieces for the nodes that reconciliation can list now, which have no final fact.
func (state *State) IsUnlisted(alias ids.NodeAlias) bool {
	return !fleet.Facts(state.GetNode(alias).GetFacts()).IsFinal() && state.MayHoldUnlistedPieces(alias)
}

// ListUnlistedNodes returns the aliases for which IsUnlisted holds.
func (state *State) ListUnlistedNodes() []ids.NodeAlias {
	return slices.DeleteFunc(state.ListHoldersOfUnlistedPieces(), func(alias ids.NodeAlias) bool {
		return !state.IsUnlisted(alias)
	})
}
