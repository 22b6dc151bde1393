package controlpb

import (
	"slices"
	"strings"
)

// AllPermissions lists the permissions in their order.
var AllPermissions = []Permission{
	Permission_PERMISSION_READ, Permission_PERMISSION_LIST, Permission_PERMISSION_WRITE, Permission_PERMISSION_DELETE,
	Permission_PERMISSION_DELETE_VERSIONS, Permission_PERMISSION_BYPASS_GOVERNANCE, Permission_PERMISSION_CONFIGURE,
	Permission_PERMISSION_MANAGE_KEYS, Permission_PERMISSION_USAGE,
}

// defaultObjectPermissions never grows, so that no existing key gains a new permission.
var defaultObjectPermissions = []Permission{
	Permission_PERMISSION_READ, Permission_PERMISSION_LIST, Permission_PERMISSION_WRITE, Permission_PERMISSION_DELETE,
	Permission_PERMISSION_DELETE_VERSIONS,
}

// GetName returns the name that users see, such as "delete-versions".
func (permission Permission) GetName() string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(permission.String(), "PERMISSION_")), "_", "-")
}

// HasPermission applies the defaults of CreateKey.permissions.
func (key *AccessKey) HasPermission(permission Permission) bool {
	switch {
	case len(key.GetPermissions()) > 0:
		return slices.Contains(key.GetPermissions(), permission)
	case key.GetReadOnly():
		return permission == Permission_PERMISSION_READ || permission == Permission_PERMISSION_LIST
	case permission == Permission_PERMISSION_CONFIGURE:
		return key.GetPrefix() == ""
	default:
		return slices.Contains(defaultObjectPermissions, permission)
	}
}

// ListPermissions returns the elements of AllPermissions that key has.
func (key *AccessKey) ListPermissions() []Permission {
	return slices.DeleteFunc(slices.Clone(AllPermissions), func(permission Permission) bool {
		return !key.HasPermission(permission)
	})
}
