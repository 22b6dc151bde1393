package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// The keys of an account form a forest by AccessKey.parent_id. Invariants:
//   - A parent covers the scope of each child, and expires no earlier.
//   - The revocation of a key includes its descendants.
// Hence a request is authorized by its own key alone.

// isScopeWithin reports whether outer permits every request that inner permits.
func isScopeWithin(inner, outer *controlpb.AccessKey) bool {
	for _, permission := range controlpb.AllPermissions {
		if inner.HasPermission(permission) && !outer.HasPermission(permission) {
			return false
		}
	}
	isOtherBucket := func(name string) bool { return !slices.Contains(outer.BucketNames, name) }
	if len(outer.BucketNames) > 0 && (len(inner.BucketNames) == 0 || slices.ContainsFunc(inner.BucketNames, isOtherBucket)) {
		return false
	}
	return strings.HasPrefix(inner.Prefix, outer.Prefix)
}

// findDescendants returns the IDs of root and of the keys below it.
func (state *State) findDescendants(root *controlpb.AccessKey) map[string]bool {
	childIDs := map[string][]string{}
	for _, key := range state.ListKeys(ids.AccountID(root.AccountId)) {
		childIDs[key.ParentId] = append(childIDs[key.ParentId], key.Id)
	}
	return findReachableIDs(childIDs, root.Id)
}

// findReachableIDs returns startIDs and the IDs to which linkedIDs leads from them. An empty ID is no link.
func findReachableIDs(linkedIDs map[string][]string, startIDs ...string) map[string]bool {
	reachedIDs := map[string]bool{}
	for pendingIDs := startIDs; len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		if id := pendingIDs[0]; id != "" && !reachedIDs[id] {
			reachedIDs[id] = true
			pendingIDs = append(pendingIDs, linkedIDs[id]...)
		}
	}
	return reachedIDs
}

// newManagementCheck returns a function that reports whether manager may list, rotate and revoke a key of its account:
// itself, a descendant, its predecessor or, if the operator issued it, any key within its scope and its lifetime.
func (state *State) newManagementCheck(manager *controlpb.AccessKey, featureVersion uint32) func(*controlpb.AccessKey) bool {
	descendants := state.findDescendants(manager)
	return func(key *controlpb.AccessKey) bool {
		outlivesManager := featureVersion >= feature.Version5 && state.outlivesKey(key, manager)
		return descendants[key.Id] || key.SuccessorId == manager.Id ||
			manager.ParentId == "" && isScopeWithin(key, manager) && !outlivesManager
	}
}

// findManagedKey does not reveal whether any other key exists.
func (state *State) findManagedKey(caller *controlpb.AccessKey, id string, featureVersion uint32) (*controlpb.AccessKey, error) {
	key := state.GetKey(id)
	if key.GetAccountId() == caller.AccountId && state.newManagementCheck(caller, featureVersion)(key) {
		return key, nil
	}
	return nil, fmt.Errorf("access key %s manages no key with that ID: %w", caller.Id, controlerror.ErrKeyNotFound)
}

// ListManagedKeys returns the keys that manager may list, rotate and revoke.
func (state *State) ListManagedKeys(manager *controlpb.AccessKey, featureVersion uint32) []*controlpb.AccessKey {
	isManaged := state.newManagementCheck(manager, featureVersion)
	return slices.DeleteFunc(state.ListKeys(ids.AccountID(manager.AccountId)), func(key *controlpb.AccessKey) bool {
		return !isManaged(key)
	})
}

// updateKey stores a copy of key after update has changed it.
func (change *Change) updateKey(key *controlpb.AccessKey, update func(*controlpb.AccessKey)) {
	key = proto.CloneOf(key)
	update(key)
	change.state.keys.put(change.Store, key)
}

// replaceKey completes a rotation by the operator or by another key. oldKey expires after grace, but no later than
// before. Its children move to newKey, which expires no earlier than they do, and keep their issuers.
func (change *Change) replaceKey(oldKey, newKey *controlpb.AccessKey, grace int64) {
	storesIssuers := change.FeatureVersion >= feature.Version5
	change.updateKey(oldKey, func(key *controlpb.AccessKey) {
		change.limitLifetime(key, grace)
		key.IsReplaced = storesIssuers
	})
	for _, key := range change.state.ListKeys(ids.AccountID(oldKey.AccountId)) {
		if key.ParentId != oldKey.Id {
			continue
		}
		change.updateKey(key, func(child *controlpb.AccessKey) {
			child.ParentId = newKey.Id
			if storesIssuers {
				child.IssuerId = cmp.Or(child.IssuerId, oldKey.Id)
			}
		})
	}
}

// succeedKey completes the rotation of oldKey by itself. Every link to oldKey moves to newKey, so the only link
// of a predecessor is that to the latest successor.
func (change *Change) succeedKey(oldKey, newKey *controlpb.AccessKey, grace int64) {
	change.updateKey(oldKey, func(key *controlpb.AccessKey) {
		change.limitLifetime(key, grace)
		key.SuccessorId = newKey.Id
	})
	moveLink := func(id string) string {
		if id == oldKey.Id {
			return newKey.Id
		}
		return id
	}
	for _, key := range change.state.ListKeys(ids.AccountID(oldKey.AccountId)) {
		if key.ParentId != oldKey.Id && key.IssuerId != oldKey.Id && key.SuccessorId != oldKey.Id {
			continue
		}
		change.updateKey(key, func(key *controlpb.AccessKey) {
			key.ParentId = moveLink(key.ParentId)
			key.IssuerId = moveLink(key.IssuerId)
			key.SuccessorId = moveLink(key.SuccessorId)
		})
	}
}
