package objectapi

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	permissionRead           = controlpb.Permission_PERMISSION_READ
	permissionWrite          = controlpb.Permission_PERMISSION_WRITE
	permissionDelete         = controlpb.Permission_PERMISSION_DELETE
	permissionDeleteVersions = controlpb.Permission_PERMISSION_DELETE_VERSIONS
	permissionBypass         = controlpb.Permission_PERMISSION_BYPASS_GOVERNANCE
	permissionConfigure      = controlpb.Permission_PERMISSION_CONFIGURE
)

// restrictMutation limits a customer's mutation to the scope of its access key, or denies it. What depends on the
// shard's state is left to apply, in fields that a shard below feature version 4 refuses.
func restrictMutation(identity controlapi.Identity, mutation *shardpb.Mutation, featureVersion uint32) error {
	if deletion := mutation.GetDeleteObjects(); deletion != nil {
		return restrictDeletion(identity, deletion)
	}
	if err := identity.CheckKey(mutation.GetKey()); err != nil {
		return err
	}
	if featureVersion >= feature.Version5 && (mutation.GetUpdateObject() != nil || mutation.GetLockObject() != nil) {
		mutation.HidesObject = !identity.Key.HasPermission(permissionRead)
	}
	if command := mutation.GetLockObject(); command != nil {
		return restrictLockChange(identity, command)
	}
	mutation.ForbidsDestruction = !identity.Key.HasPermission(permissionDelete)
	return identity.CheckPermission(permissionWrite)
}

// restrictDeletion returns an error only if every target is denied.
func restrictDeletion(identity controlapi.Identity, deletion *shardpb.DeleteObjects) error {
	var lastDenial error
	allowedCount := 0
	for _, target := range deletion.GetTargets() {
		permission := permissionDelete
		if target.GetVersionId() != "" {
			permission = permissionDeleteVersions
		}
		lastDenial = cmp.Or(identity.CheckKey(target.GetKey()), identity.CheckPermission(permission))
		target.IsDenied = lastDenial != nil
		target.BypassesGovernance = target.GetBypassesGovernance() && identity.Key.HasPermission(permissionBypass)
		if lastDenial == nil {
			allowedCount++
		}
	}
	if allowedCount == 0 {
		return lastDenial
	}
	return nil
}

// restrictLockChange lets a key that writes add protection. A release of a legal hold needs another permission than
// the deletion that the hold prevents.
func restrictLockChange(identity controlapi.Identity, command *shardpb.LockObject) error {
	command.BypassesGovernance = command.GetBypassesGovernance() && identity.Key.HasPermission(permissionBypass)
	lock := command.GetLock()
	if lock.GetLegalHold() == metadatapb.LegalHold_LEGAL_HOLD_OFF {
		if err := identity.CheckPermission(permissionConfigure); err != nil || lock.GetRetention() == nil {
			return err
		}
	}
	return identity.CheckPermission(permissionWrite)
}

// checkSegmentAccess keeps an access key with a prefix from reading other objects by their segment IDs.
func checkSegmentAccess(identity controlapi.Identity, request *metadatapb.GetSegmentRequest, segmentKey []byte) error {
	if identity.Key.GetPrefix() == "" {
		return nil
	}
	if digest := sha256.Sum256(segmentKey); !bytes.Equal(digest[:], request.GetSegmentKeyDigest()) {
		return fmt.Errorf("segment_key_digest is not that of the segment: %w", rpcerror.ErrPermissionDenied)
	}
	return nil
}
