package control

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// joinNode returns the alias of the node. A node that has already joined keeps its
// alias and its facts, and does not use the token again.
func (change *Change) joinNode(command *controlpb.JoinNode) (uint64, error) {
	state := change.state
	id, err := ids.NodeIDFromBytes(command.NodeId)
	if err != nil {
		return 0, newInvalidArgument("join: %v", err)
	}
	if existing := state.FindNode(id); existing != nil {
		return uint64(existing.Alias), nil
	}
	token := state.GetJoinToken(command.TokenDigest)
	tokenError := state.CheckJoinToken(token, command.IsRejoin, change.Time, state.ToWallTime(int64(change.Time)))
	admission := command.Admission
	if tokenError == nil {
		admission = &controlpb.NodeAdmission{TokenDigest: token.Digest, TokenRegion: token.Region, Owner: token.Owner}
	}
	isUnproven := tokenError != nil && command.HasOutdatedTicket
	if admission == nil || isUnproven && state.GetOldestTicketGeneration(change.Time) == state.GetSecretsGeneration() {
		return 0, tokenError
	}
	node := &controlpb.NodeRecord{
		Alias:             state.counters.LastAlias + 1,
		Id:                id[:],
		Address:           command.Address,
		AdvertisedAddress: command.AdvertisedAddress,
		AddressVersion:    1,
		Facts:             uint32(fleet.Unvetted),
		JoinedAt:          int64(change.Time),
		TokenRegion:       admission.TokenRegion,
	}
	generation := order.Generation(state.GetOrderKeys().GetCurrent().GetGeneration())
	node.KeyVersion = uint32(order.WithGeneration(1, generation))
	setOwner(node, admission.Owner)
	if change.FeatureVersion >= feature.Version2 {
		node.TokenDigest = admission.TokenDigest
		node.Profile = command.Profile
	}
	if command.Full {
		node.Facts |= uint32(fleet.Full)
	}
	if err := change.locateNode(node, command.ObservedIp); err != nil {
		return 0, err
	}
	if tokenError == nil {
		token = proto.CloneOf(token)
		token.UseCount++
		state.joinTokens.put(change.Store, token)
	}
	if isUnproven {
		node.Facts |= uint32(fleet.Suspended)
		change.countOutdatedTicket()
	}
	state.incarnation.observeJoin(change)
	state.counters.LastAlias++
	change.putNode(node)
	change.updateProfileFacts(node)
	change.updateSubnets(node)
	if command.NeedsListing {
		state.incarnation.requireListing(change, ids.NodeAlias(node.Alias))
	}
	return uint64(node.Alias), nil
}

func (change *Change) requireNode(alias uint32) (*controlpb.NodeRecord, error) {
	node := change.GetNode(ids.NodeAlias(alias))
	if node == nil {
		return nil, fmt.Errorf("node alias %d: %w", alias, controlerror.ErrNotFound)
	}
	return node, nil
}

func (change *Change) changeNodeAddress(command *controlpb.ChangeNodeAddress) error {
	node, err := change.requireNode(command.Alias)
	if err != nil ||
		(node.Address == command.Address && node.AdvertisedAddress == command.AdvertisedAddress && node.ObservedIp == command.ObservedIp) {
		return err
	}
	if node.AddressVersion != command.ExpectedVersion {
		return fmt.Errorf("change address of node %d: address version is %d, expected %d: %w",
			node.Alias, node.AddressVersion, command.ExpectedVersion, controlerror.ErrConflict)
	}
	previous := node
	node = proto.CloneOf(node)
	node.Address = command.Address
	node.AdvertisedAddress = command.AdvertisedAddress
	node.AddressVersion++
	if err := change.locateNode(node, command.ObservedIp); err != nil {
		return err
	}
	change.putNode(node)
	change.updateSubnets(previous, node)
	return nil
}

func (change *Change) rotateNodeKey(command *controlpb.RotateNodeKey) error {
	node := change.state.nodes.find(string(command.NodeId))
	if node == nil {
		return fmt.Errorf("node %x: %w", command.NodeId, controlerror.ErrNotFound)
	}
	lastVersion := node.KeyVersion + node.PendingKeyCount
	isLastOfGeneration := change.FeatureVersion >= feature.Version2 && uint8(lastVersion) == math.MaxUint8
	if lastVersion == math.MaxUint16 || isLastOfGeneration {
		return fmt.Errorf("node %x is at the last key version, %d: %w",
			node.Id, lastVersion, rpcerror.ErrResourceExhausted)
	}
	node = proto.CloneOf(node)
	if change.FeatureVersion < feature.Version3 {
		node.KeyVersion++
		node.KeyRotatedAt = int64(change.Time)
	} else {
		// The node would refuse orders under a key that it lacks, so activateNodeKeys follows a heartbeat.
		if node.PendingKeyCount == 0 {
			node.NextKeyCreatedAt = int64(change.Time)
		}
		node.PendingKeyCount++
	}
	change.putNode(node)
	return nil
}

func (change *Change) updateLiveness(command *controlpb.UpdateLiveness) {
	updateAll := func(aliases []uint32, add, remove fleet.Facts) {
		for _, alias := range aliases {
			change.UpdateFacts(ids.NodeAlias(alias), add, remove)
		}
	}
	updateAll(command.Online, 0, fleet.OfflineBeyondEveryGrace)
	for _, alias := range command.Online {
		change.setRetired(ids.NodeAlias(alias), false)
	}
	updateAll(command.Offline, fleet.Offline, 0)
	updateAll(command.Full, fleet.Full, 0)
	updateAll(command.NotFull, 0, fleet.Full)
	change.updateSpaces(command.Spaces)

	updateIfOfflineFor := func(aliases []uint32, duration time.Duration, add fleet.Facts) {
		for _, alias := range aliases {
			if HasBeenOfflineFor(change.GetNode(ids.NodeAlias(alias)), duration, change.Time) {
				change.UpdateFacts(ids.NodeAlias(alias), add, 0)
			}
		}
	}
	grace := settings.RepairOfflineGrace.Get(change.settings)
	// With a grace of 0, a node passes it in the epoch in which it goes offline.
	updateIfOfflineFor(command.Offline, grace, fleet.OfflineBeyondGrace)
	updateIfOfflineFor(command.BeyondGrace, grace, fleet.OfflineBeyondGrace)
	backgroundGrace := settings.RepairBackgroundGrace.Get(change.settings)
	updateIfOfflineFor(command.BeyondBackgroundGrace, backgroundGrace, fleet.OfflineBeyondBackgroundGrace)
	slotRetention := settings.RepairSlotRetention.Get(change.settings)
	updateIfOfflineFor(command.BeyondRetention, slotRetention, fleet.OfflineBeyondRetention)
	updateIfOfflineFor(
		command.Disqualified, settings.NodeOfflineDisqualifyAfter.Get(change.settings), fleet.Disqualified,
	)
}

func (change *Change) updateSpaces(spaces []*controlpb.NodeSpace) {
	for _, space := range spaces {
		if node := change.GetNode(ids.NodeAlias(space.Alias)); node != nil {
			node = proto.CloneOf(node)
			node.FreeBytes = space.FreeBytes
			node.UsedBytes = space.UsedBytes
			change.putNode(node)
		}
	}
}

// HasBeenOfflineFor reports whether node, which may be nil, was marked offline at
// least duration before now and still is. It is false during the node's maintenance.
func HasBeenOfflineFor(node *controlpb.NodeRecord, duration time.Duration, now clustertime.Time) bool {
	if now < clustertime.Time(node.GetMaintenanceUntil()) {
		return false
	}
	return fleet.Facts(node.GetFacts()).HasAny(fleet.Offline) &&
		now.Sub(clustertime.Time(node.OfflineSince)) >= duration
}

func (change *Change) requestExit(command *controlpb.RequestExit) error {
	node, err := change.requireNode(command.Alias)
	if err != nil {
		return err
	}
	if fleet.Facts(node.Facts).HasAny(fleet.Disqualified) {
		return fmt.Errorf("node %d is disqualified: %w", node.Alias, controlerror.ErrExitBlocked)
	}
	change.UpdateFacts(ids.NodeAlias(node.Alias), fleet.Exiting, 0)
	return nil
}

func (change *Change) markExited(command *controlpb.MarkExited) error {
	return change.MarkExited(ids.NodeAlias(command.Alias), fleet.Epoch(command.MinScanEpoch))
}

// MarkExited completes the exit of alias, given that no shard has a slot that names
// it in snapshots at minScanEpoch or later. It fails with
// controlerror.ErrExitBlocked if a condition does not hold at this entry.
// While State.getExitDelay is positive, it only records the node's VacatedAt.
func (change *Change) MarkExited(alias ids.NodeAlias, minScanEpoch fleet.Epoch) error {
	node, err := change.requireNode(uint32(alias))
	if err != nil {
		return err
	}
	var reason string
	switch facts := fleet.Facts(node.Facts); {
	case facts.HasAny(fleet.Exited):
		return nil
	case !facts.HasAny(fleet.Exiting):
		reason = "has not requested an exit"
	case facts.HasAny(fleet.Disqualified | fleet.Suspended):
		reason = "is " + string(facts.Summarize())
	case facts.HasAny(fleet.Contained | fleet.ContainmentOverdue):
		reason = "has a pending challenge"
	case change.FeatureVersion >= feature.Version3 && change.state.IsUnlisted(alias) &&
		(change.FeatureVersion < feature.Version5 || !change.state.MayHaveExitedInLostEntries(alias, change.settings, change.Time)):
		reason = "may hold pieces that no slot names"
	case uint64(minScanEpoch) < node.ExitEpoch:
		reason = fmt.Sprintf("was scanned at fleet epoch %d, expected at least %d", minScanEpoch, node.ExitEpoch)
	case change.FeatureVersion >= feature.Version5 && change.state.getExitDelay(alias, change.settings, change.Time) > 0:
		if node.VacatedAt == 0 {
			node = proto.CloneOf(node)
			node.VacatedAt = int64(change.Time)
			change.putNode(node)
		}
		return nil
	default:
		change.UpdateFacts(alias, fleet.Exited, 0)
		return nil
	}
	return fmt.Errorf("node %d %s: %w", alias, reason, controlerror.ErrExitBlocked)
}
