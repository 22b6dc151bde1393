package control

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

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

// expiresLater compares two values of AccessKey.expires_at.
func expiresLater(expiresAt, limit int64) bool {
	return limit != 0 && (expiresAt == 0 || expiresAt > limit)
}

func limitExpiry(key *controlpb.AccessKey, limit int64) {
	if expiresLater(key.ExpiresAt, limit) {
		key.ExpiresAt = limit
	}
}

// findDescendants returns the IDs of root and of the keys below it.
func (state *State) findDescendants(root *controlpb.AccessKey) map[string]bool {
	childIDs := map[string][]string{}
	for _, key := range state.ListKeys(ids.AccountID(root.AccountId)) {
		childIDs[key.ParentId] = append(childIDs[key.ParentId], key.Id)
	}
	descendants := map[string]bool{}
	for pendingIDs := []string{root.Id}; len(pendingIDs) > 0; pendingIDs = pendingIDs[1:] {
		descendants[pendingIDs[0]] = true
		pendingIDs = append(pendingIDs, childIDs[pendingIDs[0]]...)
	}
	return descendants
}

// newManagementCheck returns a function that reports whether manager may list, rotate and revoke a key of its account:
// itself, a descendant, a key that it has replaced or, if the operator issued it, any key within its scope.
func (state *State) newManagementCheck(manager *controlpb.AccessKey) func(*controlpb.AccessKey) bool {
	descendants := state.findDescendants(manager)
	return func(key *controlpb.AccessKey) bool {
		return descendants[key.Id] || key.SuccessorId == manager.Id || manager.ParentId == "" && isScopeWithin(key, manager)
	}
}

// ListManagedKeys returns the keys that manager may list, rotate and revoke.
func (state *State) ListManagedKeys(manager *controlpb.AccessKey) []*controlpb.AccessKey {
	isManaged := state.newManagementCheck(manager)
	return slices.DeleteFunc(state.ListKeys(ids.AccountID(manager.AccountId)), func(key *controlpb.AccessKey) bool {
		return !isManaged(key)
	})
}

// updateKeys applies update to a copy of each key of account that isSelected accepts.
func (change *Change) updateKeys(
	account uint64, isSelected func(*controlpb.AccessKey) bool, update func(*controlpb.AccessKey),
) {
	for _, key := range change.state.ListKeys(ids.AccountID(account)) {
		if isSelected(key) {
			key = proto.CloneOf(key)
			update(key)
			change.state.keys.put(change.Store, key)
		}
	}
}

// revokeSubtree revokes root and the keys that its secret has given access to: its descendants, and its successor
// with the keys below and before that. The successor stays valid if it is the revoker, which then only ends a grace period.
func (change *Change) revokeSubtree(root *controlpb.AccessKey, revokerID string) {
	revokedIDs := change.state.findDescendants(root)
	if root.SuccessorId != "" && root.SuccessorId != revokerID {
		maps.Copy(revokedIDs, change.state.findDescendants(&controlpb.AccessKey{Id: root.SuccessorId, AccountId: root.AccountId}))
	}
	change.updateKeys(root.AccountId,
		func(key *controlpb.AccessKey) bool {
			return !key.Revoked && (revokedIDs[key.Id] || revokedIDs[key.SuccessorId])
		},
		func(key *controlpb.AccessKey) { key.Revoked = true })
}

// retireKey lets oldKey expire after grace, but never extends its life. Its children move to newKey, which
// expires no earlier than they do.
func (change *Change) retireKey(oldKey, newKey *controlpb.AccessKey, grace int64) {
	oldKey = proto.CloneOf(oldKey)
	limitExpiry(oldKey, int64(change.Time)+grace)
	change.state.keys.put(change.Store, oldKey)
	change.updateKeys(oldKey.AccountId,
		func(key *controlpb.AccessKey) bool { return key.ParentId == oldKey.Id },
		func(key *controlpb.AccessKey) { key.ParentId = newKey.Id })
}
