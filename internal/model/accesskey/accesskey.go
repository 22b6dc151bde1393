// Package accesskey describes access keys as operators and customers see them.
package accesskey

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// Scope restricts a key. The zero value allows everything in the account but bypass-governance, manage-keys and usage.
type Scope struct {
	ReadOnly bool     `json:"read_only"`
	Buckets  []string `json:"buckets,omitempty"`
	// Permissions has names such as "delete-versions". In a Key, it includes the defaults.
	Permissions []string `json:"permissions"`
	Prefix      string   `json:"prefix,omitempty"`
	// Lifetime is unlimited if it is 0.
	Lifetime time.Duration `json:"-"`
}

// State says whether a key authenticates requests.
type State string

// The key states.
const (
	Active  State = "active"
	Expired State = "expired"
	Revoked State = "revoked"
)

// Key is an access key.
type Key struct {
	AccessKey string `json:"access_key"`
	// SecretKey is set only by a creation or a rotation.
	SecretKey string `json:"secret_key,omitempty"`
	State     State  `json:"state"`
	Scope
	CreatedAt time.Time `json:"created_at"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Parent is the key whose revocation also revokes this one, or empty.
	Parent string `json:"parent,omitempty"`
	// Successor is set once the key has rotated itself.
	Successor string `json:"successor,omitempty"`
}

// ConvertRecord takes a record whose times are those of the wall clock, as unixNanos is.
func ConvertRecord(record *controlpb.AccessKey, unixNanos int64) Key {
	key := Key{
		AccessKey: record.GetId(),
		State:     Active,
		Scope: Scope{
			ReadOnly: record.GetReadOnly(), Buckets: record.GetBucketNames(), Prefix: record.GetPrefix(),
			Permissions: listNames(record.ListPermissions()), Lifetime: time.Duration(record.GetLifetime()),
		},
		CreatedAt: time.Unix(0, record.GetCreatedAt()).UTC(),
		Parent:    record.GetParentId(),
		Successor: record.GetSuccessorId(),
	}
	if record.GetExpiresAt() != 0 {
		key.ExpiresAt = time.Unix(0, record.GetExpiresAt()).UTC()
	}
	if record.GetRevoked() {
		key.State = Revoked
	} else if record.GetExpiresAt() != 0 && unixNanos >= record.GetExpiresAt() {
		key.State = Expired
	}
	return key
}

// ConvertNewRecord is ConvertRecord for the result of a creation or a rotation.
func ConvertNewRecord(record *controlpb.AccessKey, secretKey string) Key {
	key := ConvertRecord(record, record.GetCreatedAt())
	key.SecretKey = secretKey
	return key
}

const (
	// idLength is that of an AWS key ID.
	idLength = 20
	// lineageLength characters start the IDs of a key and of its successors. They have 50 random bits, and the others 40.
	lineageLength = 12
)

// GenerateID returns an ID with 90 random bits.
func GenerateID() string { return ("NB" + rand.Text())[:idLength] }

// GenerateSuccessorID returns the ID for the rotation of the key id by itself.
func GenerateSuccessorID(id string) string {
	if len(id) != idLength {
		return GenerateID()
	}
	return (id[:lineageLength] + rand.Text())[:idLength]
}

// IsSameLineage reports whether calls of GenerateSuccessorID can lead from one of the IDs to the other.
func IsSameLineage(left, right string) bool {
	return len(left) == idLength && len(right) == idLength && left[:lineageLength] == right[:lineageLength]
}

// ListPermissionNames returns the valid elements of Scope.Permissions.
func ListPermissionNames() []string { return listNames(controlpb.AllPermissions) }

func listNames(permissions []controlpb.Permission) (names []string) {
	for _, permission := range permissions {
		names = append(names, permission.GetName())
	}
	return names
}

// NewCommand returns the command that creates a key with scope, without its ID and account.
func NewCommand(scope Scope) (*controlpb.CreateKey, error) {
	command := &controlpb.CreateKey{
		ReadOnly: scope.ReadOnly, BucketNames: scope.Buckets, Prefix: scope.Prefix, Lifetime: int64(scope.Lifetime),
	}
	validNames := ListPermissionNames()
	for _, name := range scope.Permissions {
		index := slices.Index(validNames, name)
		if index < 0 {
			return nil, fmt.Errorf("permission is %.64q, expected one of %s: %w",
				name, strings.Join(validNames, ", "), rpcerror.ErrInvalidArgument)
		}
		command.Permissions = append(command.Permissions, controlpb.AllPermissions[index])
	}
	return command, nil
}
