package control

import (
	"maps"
	"slices"

	"fmt"

	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// A revocation follows three links: from a key to its children, to the keys that it has issued, and to its successor.
// Invariant: while a key is valid, every ID from which these links lead to it can be revoked.

// findRevocationRoot returns the record of id, or nil. For a key whose record was deleted after it rotated itself,
// it returns a record that has only the link to its successor. listKeys returns the keys that may be that successor.
func (state *State) findRevocationRoot(
	id string, featureVersion uint32, listKeys func() []*controlpb.AccessKey,
) *controlpb.AccessKey {
	if key := state.GetKey(id); key != nil || featureVersion < feature.Version5 {
		return key
	}
	for _, key := range listKeys() {
		if key.SuccessorId == "" && key.IsCustomerIssued && accesskey.IsSameLineage(id, key.Id) {
			return &controlpb.AccessKey{Id: id, AccountId: key.AccountId, SuccessorId: key.Id}
		}
	}
	return nil
}

// listRevokedKeys returns the keys that a revocation of root changes: root and those to which its secret has given
// access. Two revocations only end the grace of a rotation: that by root's successor, and that of a replaced key.
func (state *State) listRevokedKeys(root *controlpb.AccessKey, revokerID string) []*controlpb.AccessKey {
	keys := state.ListKeys(ids.AccountID(root.AccountId))
	linkedIDs := map[string][]string{}
	for _, key := range keys {
		linkedIDs[key.ParentId] = append(linkedIDs[key.ParentId], key.Id)
		if key.IssuerId != root.Id || !root.IsReplaced {
			linkedIDs[key.IssuerId] = append(linkedIDs[key.IssuerId], key.Id)
		}
	}
	if root.SuccessorId != "" && root.SuccessorId != revokerID {
		linkedIDs[root.Id] = append(linkedIDs[root.Id], root.SuccessorId)
	}
	revokedIDs := findReachableIDs(linkedIDs, root.Id)
	return slices.DeleteFunc(keys, func(key *controlpb.AccessKey) bool {
		return key.Revoked || !revokedIDs[key.Id] && !revokedIDs[key.SuccessorId]
	})
}

// ListKeysRevokedBy returns the keys that change if caller revokes id at now, or the cause of the refusal.
func (state *State) ListKeysRevokedBy(
	caller *controlpb.AccessKey, id string, now clustertime.Time, featureVersion uint32,
) ([]*controlpb.AccessKey, error) {
	root := state.findRevocationRoot(id, featureVersion, func() []*controlpb.AccessKey {
		// For its successor, a deleted key is unknown, so that a mistyped ID is reported.
		return slices.DeleteFunc(state.ListKeys(ids.AccountID(caller.AccountId)),
			func(key *controlpb.AccessKey) bool { return key.Id == caller.Id })
	})
	managedID := id
	if root != nil && state.GetKey(id) == nil {
		managedID = root.SuccessorId
	}
	if _, err := state.findManagedKey(caller, managedID, featureVersion); err != nil {
		return nil, err
	}
	keys := state.listRevokedKeys(root, caller.Id)
	for _, key := range keys {
		if featureVersion >= feature.Version5 && IsKeyValid(key, now) && state.outlivesKey(key, caller) {
			return nil, newDenial("the revocation includes a key that expires after the calling key %s", caller.Id)
		}
	}
	return keys, nil
}

func (change *Change) revokeKey(command *controlpb.RevokeKey) (uint64, error) {
	state := change.state
	root := state.findRevocationRoot(command.Id, change.FeatureVersion, func() []*controlpb.AccessKey {
		return state.keys.listMatching(func(key *controlpb.AccessKey) bool {
			return accesskey.IsSameLineage(command.Id, key.Id)
		})
	})
	if root == nil {
		return 0, fmt.Errorf("access key %q: %w", command.Id, controlerror.ErrNotFound)
	}
	change.markRevoked(state.listRevokedKeys(root, ""))
	return root.AccountId, nil
}

func (change *Change) markRevoked(keys []*controlpb.AccessKey) {
	for _, key := range keys {
		change.updateKey(key, func(key *controlpb.AccessKey) { key.Revoked = true })
	}
}

// isVersion4Predecessor reports whether only the record of key links it to its successor. From feature version 5,
// no further key becomes one, so the limits that an account had at that upgrade bound their number.
func isVersion4Predecessor(key *controlpb.AccessKey) bool {
	return key.SuccessorId != "" && !accesskey.IsSameLineage(key.Id, key.SuccessorId)
}

// findRequiredIDs returns the IDs of the keys that are valid at now, and of the records that a revocation needs to
// reach them. A predecessor needs no record if its ID has the lineage of its successor.
func findRequiredIDs(keys []*controlpb.AccessKey, now clustertime.Time, featureVersion uint32) map[string]bool {
	validIDs := map[string]bool{}
	linkingIDs := map[string][]string{}
	for _, key := range keys {
		if IsKeyValid(key, now) {
			validIDs[key.Id] = true
		}
		linkingIDs[key.Id] = append(linkingIDs[key.Id], key.ParentId, key.IssuerId, key.SuccessorId)
		if isVersion4Predecessor(key) {
			linkingIDs[key.SuccessorId] = append(linkingIDs[key.SuccessorId], key.Id)
		}
	}
	if featureVersion < feature.Version5 {
		return validIDs
	}
	return findReachableIDs(linkingIDs, slices.Collect(maps.Keys(validIDs))...)
}
