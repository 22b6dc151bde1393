package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

const (
	maxRotationGrace = 24 * time.Hour
	// distributionTimeoutCount is the number of offline timeouts between the creation and the
	// first use of a key. Every online node has a heartbeat in one; the other covers a failover.
	distributionTimeoutCount = 2
	// maxDistributionTime suffices for any offline timeout, because the heartbeat interval is bounded.
	maxDistributionTime = time.Minute
)

var orderKeysKey = []byte{byte(TagSecurity), 'k'}

// GetOrderKeys returns the identifiers of the accepted order root keys.
func (state *State) GetOrderKeys() *securitypb.OrderKeys {
	keys, _ := state.security.orderKeys.get()
	return keys
}

// NewKeyring returns a keyring that follows the order keys of state.
func (state *State) NewKeyring(masterKeys *masterkey.Ring) *order.Keyring {
	type derivation struct {
		keys  *securitypb.OrderKeys
		roots order.RootKeys
	}
	var cache atomic.Pointer[derivation]
	return order.NewRotatingKeyring(func() order.RootKeys {
		keys := state.GetOrderKeys()
		cached := cache.Load()
		if cached == nil || cached.keys != keys {
			cached = &derivation{keys, deriveRootKeys(masterKeys, keys)}
			cache.Store(cached)
		}
		return cached.roots
	})
}

func listAcceptedKeys(keys *securitypb.OrderKeys) []*securitypb.OrderKey {
	acceptedKeys := []*securitypb.OrderKey{getCurrentKey(keys), keys.Next, keys.Previous}
	for _, expiring := range keys.Expiring {
		acceptedKeys = append(acceptedKeys, expiring.Key)
	}
	return slices.DeleteFunc(acceptedKeys, func(key *securitypb.OrderKey) bool { return key == nil })
}

func deriveRootKeys(masterKeys *masterkey.Ring, keys *securitypb.OrderKeys) order.RootKeys {
	roots := order.RootKeys{}
	for _, key := range listAcceptedKeys(keys) {
		masterKey := masterKeys.GetKey(ids.SecretsGeneration(key.SecretsGeneration))
		roots[order.Generation(key.Generation)] = order.DeriveRotatedRootKey(masterKey, clustertime.Time(key.CreatedAt))
	}
	return roots
}

func getCurrentKey(keys *securitypb.OrderKeys) *securitypb.OrderKey {
	return cmp.Or(keys.Current, &securitypb.OrderKey{})
}

// newOrderKey cycles through the generations other than 0.
func (change *Change) newOrderKey() *securitypb.OrderKey {
	generation := change.state.GetOrderKeys().GetCurrent().GetGeneration()
	return &securitypb.OrderKey{
		Generation: generation%math.MaxUint8 + 1, CreatedAt: int64(change.Time),
		SecretsGeneration: uint32(change.GetSecretsGeneration()),
	}
}

func validateRotationGrace(nanos int64) error {
	if grace := time.Duration(nanos); grace < 0 || grace > maxRotationGrace {
		return newInvalidArgument("grace is %s, expected 0s to %s", grace, maxRotationGrace)
	}
	return nil
}

func (change *Change) startRotation(command *securitypb.StartRotation) error {
	keys := proto.CloneOf(change.state.GetOrderKeys())
	switch err := validateRotationGrace(command.Grace); {
	case err != nil:
		return err
	case command.RequestId == "":
		return newInvalidArgument("request_id is empty")
	case command.RequestId == keys.GetRotation().GetRequestId():
		return nil
	case keys.Next != nil:
		return fmt.Errorf("order key generation %d is still being distributed: %w",
			keys.Next.Generation, controlerror.ErrConflict)
	}
	change.distributeOrderKey(keys, command)
	return nil
}

// distributeOrderKey stores keys, which has no next key, with a new one.
func (change *Change) distributeOrderKey(keys *securitypb.OrderKeys, command *securitypb.StartRotation) {
	if keys.Previous != nil && change.FeatureVersion >= feature.Version3 {
		expiring := &securitypb.ExpiringOrderKey{Key: keys.Previous, ExpiresAt: keys.Deadline}
		keys.Expiring = append(keys.Expiring, expiring)
		keys.Previous = nil
	}
	keys.Rotation = command
	keys.Next = change.newOrderKey()
	keys.Expiring = slices.DeleteFunc(keys.Expiring, func(expiring *securitypb.ExpiringOrderKey) bool {
		return expiring.Key.Generation == keys.Next.Generation
	})
	distributionTime := distributionTimeoutCount * settings.NodeOfflineTimeout.Get(change.settings)
	if change.FeatureVersion >= feature.Version3 {
		distributionTime = GetKeyDistributionTime(change.settings)
	}
	keys.Deadline = int64(change.Time.Add(distributionTime))
	change.putOrderKeys(keys)
}

// GetKeyDistributionTime returns the least time from the creation of a key to its first use.
func GetKeyDistributionTime(values settings.Values) time.Duration {
	return distributionTimeoutCount *
		min(settings.NodeOfflineTimeout.Get(values), maxDistributionTime/distributionTimeoutCount)
}

// shortenKeyDistribution applies a lower node.offline_timeout to a rotation in progress.
func (change *Change) shortenKeyDistribution() {
	keys := proto.CloneOf(change.state.GetOrderKeys())
	offlineTimeout := min(settings.NodeOfflineTimeout.Get(change.settings), maxDistributionTime)
	deadline := int64(change.Time.Add(distributionTimeoutCount * offlineTimeout))
	if change.FeatureVersion >= feature.Version3 && keys.Next != nil && deadline < keys.Deadline {
		keys.Deadline = deadline
		change.putOrderKeys(keys)
	}
}

func (change *Change) advanceRotation(command *securitypb.AdvanceRotation) {
	keys := proto.CloneOf(change.state.GetOrderKeys())
	if len(keys.Expiring) > 0 {
		keys.Expiring = slices.DeleteFunc(keys.Expiring, func(expiring *securitypb.ExpiringOrderKey) bool {
			return expiring.ExpiresAt <= int64(change.Time)
		})
		change.putOrderKeys(proto.CloneOf(keys))
	}
	switch {
	case keys.Deadline == 0 || int64(change.Time) < keys.Deadline:
	case keys.Next == nil:
		change.putOrderKeys(&securitypb.OrderKeys{Current: keys.Current, Rotation: keys.Rotation})
	case !command.DefersActivation:
		deadline := int64(change.Time) + keys.Rotation.Grace
		// Whoever has the replaced key also has the older ones, so they expire no later.
		for _, expiring := range keys.Expiring {
			expiring.ExpiresAt = min(expiring.ExpiresAt, deadline)
		}
		change.activateOrderKeys(&securitypb.OrderKeys{
			Current:  keys.Next,
			Previous: getCurrentKey(keys),
			Deadline: deadline,
			Rotation: keys.Rotation,
			Expiring: keys.Expiring,
		})
	}
}

// activateOrderKeys stores keys and moves every node to the generation of keys.Current.
func (change *Change) activateOrderKeys(keys *securitypb.OrderKeys) {
	change.putOrderKeys(keys)
	generation := order.Generation(keys.Current.Generation)
	for _, node := range change.state.ListNodes() {
		node = proto.CloneOf(node)
		node.KeyVersion = uint32(order.WithGeneration(uint16(node.KeyVersion), generation))
		change.putNode(node)
	}
}

// HasPendingNodeKeys reports whether the rotation of any node's own key is in progress.
func (state *State) HasPendingNodeKeys() bool {
	return len(state.nodes.listMatching(func(node *controlpb.NodeRecord) bool { return node.PendingKeyCount > 0 })) > 0
}

// activateNodeKeys completes one rotation of each node, so that orders in use remain under an accepted key.
func (change *Change) activateNodeKeys(command *securitypb.ActivateNodeKeys) {
	for _, key := range command.Keys {
		node := change.GetNode(ids.NodeAlias(key.Alias))
		if node.GetPendingKeyCount() == 0 || node.NextKeyCreatedAt != key.CreatedAt {
			continue
		}
		node = proto.CloneOf(node)
		node.KeyVersion++
		node.KeyRotatedAt = int64(change.Time)
		node.PendingKeyCount--
		node.NextKeyCreatedAt = int64(change.Time)
		change.putNode(node)
	}
}

func (change *Change) putOrderKeys(keys *securitypb.OrderKeys) {
	change.Store.Set(orderKeysKey, encodeRecord(keys))
	change.state.security.orderKeys.publish(keys)
}
