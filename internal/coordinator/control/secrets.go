package control

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

var activeSecretsKey = []byte{byte(TagSecurity), 'g'}

// IsActiveSecretsKey reports whether the store keeps the active generation under key.
func IsActiveSecretsKey(key []byte) bool { return bytes.Equal(key, activeSecretsKey) }

func (module *securityModule) loadActiveSecrets(store kv.Reader) error {
	secrets := &securitypb.ActiveSecrets{}
	encoded, _, err := store.Get(activeSecretsKey)
	if err == nil {
		err = proto.Unmarshal(encoded, secrets)
	}
	if err != nil {
		return fmt.Errorf("load the active secrets: %w", err)
	}
	module.activeSecrets.Store(secrets)
	return nil
}

func getGeneration(secrets *securitypb.ActiveSecrets) ids.SecretsGeneration {
	return ids.SecretsGeneration(max(len(secrets.GetKeyFingerprints()), 1) - 1)
}

// GetSecretsGeneration returns the active generation. WatchRevocations reports its changes.
func (state *State) GetSecretsGeneration() ids.SecretsGeneration {
	return getGeneration(state.security.activeSecrets.Load())
}

// GetSecretsGeneration returns the active generation as of this entry.
func (change *Change) GetSecretsGeneration() ids.SecretsGeneration {
	return change.state.GetSecretsGeneration()
}

// CheckGeneration refuses a certificate with name whose generation is below the active one.
func (state *State) CheckGeneration(name string, generation ids.SecretsGeneration) error {
	if active := state.GetSecretsGeneration(); generation < active {
		return fmt.Errorf(`%q has generation %d, expected %d: %w ("nimbara cluster renew" issues a new one): %w`,
			name, generation, active, pki.ErrOutdated, rpcerror.ErrPermissionDenied)
	}
	return nil
}

// countMatchingKeys returns the number of leading fingerprints that equal those of secrets.
func countMatchingKeys(secrets *securitypb.ActiveSecrets, fingerprints [][]byte) int {
	for generation, expected := range secrets.GetKeyFingerprints() {
		if generation == len(fingerprints) || !bytes.Equal(fingerprints[generation], expected) {
			return generation
		}
	}
	return len(secrets.GetKeyFingerprints())
}

// CheckMasterKeys returns masterkey.ErrWrongKey unless keys starts with all keys that have been activated.
func (state *State) CheckMasterKeys(keys masterkey.Keys) error {
	secrets := state.security.activeSecrets.Load()
	if count := countMatchingKeys(secrets, keys.ListFingerprints()); count < len(secrets.GetKeyFingerprints()) {
		return fmt.Errorf("%w: the key of generation %d is missing or differs, and generation %d is active",
			masterkey.ErrWrongKey, count, getGeneration(secrets))
	}
	return nil
}

// NewMasterKeys returns a ring that follows state. While CheckMasterKeys fails, the last matching key is
// active, so that no segment key is wrapped under one that the other coordinators lack.
func (state *State) NewMasterKeys(keys masterkey.Keys) *masterkey.Ring {
	type derivation struct {
		secrets   *securitypb.ActiveSecrets
		orderKeys *securitypb.OrderKeys
		usage     masterkey.Usage
	}
	var cache atomic.Pointer[derivation]
	fingerprints := keys.ListFingerprints()
	return masterkey.NewRing(keys, func() masterkey.Usage {
		secrets := state.security.activeSecrets.Load()
		orderKeys := state.GetOrderKeys()
		cached := cache.Load()
		if cached == nil || cached.secrets != secrets || cached.orderKeys != orderKeys {
			active := ids.SecretsGeneration(max(countMatchingKeys(secrets, fingerprints), 1) - 1)
			// A ticket is accepted for as long as the orders that were issued with it.
			usage := masterkey.Usage{Active: active, Oldest: min(active, getOldestGeneration(orderKeys))}
			cached = &derivation{secrets, orderKeys, usage}
			cache.Store(cached)
		}
		return cached.usage
	})
}

func getOldestGeneration(keys *securitypb.OrderKeys) ids.SecretsGeneration {
	oldest := ids.MaxSecretsGeneration
	for _, key := range listAcceptedKeys(keys) {
		oldest = min(oldest, ids.SecretsGeneration(key.SecretsGeneration))
	}
	return oldest
}

// activateSecrets also starts a rotation of the order key, which replaces one that is still being distributed.
func (change *Change) activateSecrets(command *securitypb.Activation) error {
	if err := validateRotationGrace(command.Grace); err != nil {
		return err
	}
	generation := getGeneration(command.Secrets)
	if generation <= change.GetSecretsGeneration() {
		return nil
	}
	// Certificates are refused before any key of the new generation is visible.
	change.putActiveSecrets(command.Secrets)
	keys := proto.CloneOf(change.state.GetOrderKeys())
	keys.Next = nil
	requestID := fmt.Sprintf("secrets generation %d", generation)
	change.distributeOrderKey(keys, &securitypb.StartRotation{RequestId: requestID, Grace: command.Grace})
	return nil
}

// restoreSecrets activates the newest of keys, because the backup may precede the theft of the others.
func (change *Change) restoreSecrets(keys masterkey.Keys) error {
	if err := change.state.CheckMasterKeys(keys); err != nil {
		return err
	}
	if len(keys) > 1 {
		change.putActiveSecrets(&securitypb.ActiveSecrets{KeyFingerprints: keys.ListFingerprints()})
	}
	return nil
}

func (change *Change) putActiveSecrets(secrets *securitypb.ActiveSecrets) {
	change.Store.Set(activeSecretsKey, encodeRecord(secrets))
	change.state.security.activeSecrets.Store(secrets)
	change.state.security.revocationChanges.publish(struct{}{})
}

// ListOutdatedKeys returns, in order, the access keys that are valid at now and have the secret of an earlier generation.
func (state *State) ListOutdatedKeys(now clustertime.Time) []*controlpb.AccessKey {
	active := uint32(state.GetSecretsGeneration())
	return state.keys.listMatching(func(key *controlpb.AccessKey) bool {
		return key.SecretsGeneration < active && IsKeyValid(key, now)
	})
}

func (change *Change) revokeOutdatedKeys() {
	for _, key := range change.state.ListOutdatedKeys(change.Time) {
		key = proto.CloneOf(key)
		key.Revoked = true
		change.state.keys.put(change.Store, key)
	}
}
