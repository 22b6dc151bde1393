package controlapi

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// The scope of a key never changes, so these checks need no current control state.

// GetAccountID returns 0 for the zero Identity.
func (identity Identity) GetAccountID() ids.AccountID { return ids.AccountID(identity.Account.GetId()) }

// CheckPermission returns rpcerror.ErrPermissionDenied unless the access key has permission.
func (identity Identity) CheckPermission(permission controlpb.Permission) error {
	if !identity.Key.HasPermission(permission) {
		return fmt.Errorf("access key %s lacks the permission %s: %w",
			identity.Key.GetId(), permission.GetName(), rpcerror.ErrPermissionDenied)
	}
	return nil
}

// CheckKey returns rpcerror.ErrPermissionDenied unless the access key covers name, which is an object key or the
// prefix of a listing.
func (identity Identity) CheckKey(name string) error {
	if !strings.HasPrefix(name, identity.Key.GetPrefix()) {
		return fmt.Errorf("access key %s covers only the prefix %q: %w",
			identity.Key.GetId(), identity.Key.GetPrefix(), rpcerror.ErrPermissionDenied)
	}
	return nil
}

// changingPermissions each permit some write.
var changingPermissions = []controlpb.Permission{
	controlpb.Permission_PERMISSION_WRITE, controlpb.Permission_PERMISSION_DELETE,
	controlpb.Permission_PERMISSION_DELETE_VERSIONS, controlpb.Permission_PERMISSION_CONFIGURE,
}

// checkAccessPermission applies the permission that every request with access needs.
func (identity Identity) checkAccessPermission(access Access) error {
	switch access {
	case AccessDescription:
		return nil
	case AccessRead:
		return identity.CheckPermission(controlpb.Permission_PERMISSION_READ)
	case AccessList, AccessScopedList:
		return identity.CheckPermission(controlpb.Permission_PERMISSION_LIST)
	case AccessUploadParts:
		if identity.Key.HasPermission(controlpb.Permission_PERMISSION_WRITE) {
			return nil
		}
		return identity.CheckPermission(controlpb.Permission_PERMISSION_LIST)
	case AccessWrite, AccessDeleteMarker:
		if slices.ContainsFunc(changingPermissions, identity.Key.HasPermission) {
			return nil
		}
		return fmt.Errorf("access key %s is read-only: %w", identity.Key.GetId(), rpcerror.ErrPermissionDenied)
	default:
		return identity.CheckPermission(controlpb.Permission_PERMISSION_WRITE)
	}
}
