package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

var managerPermissions = []pb.Permission{pb.Permission_PERMISSION_READ, pb.Permission_PERMISSION_MANAGE_KEYS}

func newKeyChange(callerID string, operation proto.Message) *pb.ChangeCustomerKey {
	wrapped := &pb.KeyOperation{}
	switch operation := operation.(type) {
	case *pb.CreateKey:
		wrapped.Operation = &pb.KeyOperation_CreateKey{CreateKey: operation}
	case *pb.RotateKey:
		wrapped.Operation = &pb.KeyOperation_RotateKey{RotateKey: operation}
	case *pb.RevokeKey:
		wrapped.Operation = &pb.KeyOperation_RevokeKey{RevokeKey: operation}
	}
	return &pb.ChangeCustomerKey{CallerId: callerID, Operation: wrapped}
}

// newKeyFixture has the account acme with the keys "root", which has every permission, and "restic".
func newKeyFixture(t testing.TB) *fixture {
	control := newFixture(t, 0)
	control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	control.expectResult(nil, &pb.CreateKey{Id: "root", AccountName: "acme", Permissions: pb.AllPermissions})
	control.expectResult(nil, &pb.CreateKey{Id: "restic", AccountName: "acme"})
	return control
}

func requireValidKeys(control *fixture, expected ...string) {
	control.t.Helper()
	control.reloadState()
	var actual []string
	for _, key := range control.state.ListKeys(1) {
		if IsKeyValid(key, control.group.GetTime()) {
			actual = append(actual, key.Id)
		}
	}
	if !slices.Equal(actual, expected) {
		control.t.Fatalf("the valid keys are %q, expected %q", actual, expected)
	}
}

func TestOnlyAValidManagerChangesKeysOfItsAccount(t *testing.T) {
	control := newKeyFixture(t)
	control.expectResult(nil, &pb.CreateAccount{Name: "other"})
	control.expectResult(nil, &pb.CreateKey{Id: "foreign", AccountName: "other"})
	control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: "team", Permissions: pb.AllPermissions}))
	for _, operation := range []proto.Message{
		&pb.CreateKey{Id: "new", ReadOnly: true}, &pb.RotateKey{OldId: "restic", NewId: "new"}, &pb.RevokeKey{Id: "restic"},
	} {
		control.expectResult(rpcerror.ErrPermissionDenied, newKeyChange("restic", operation))
	}
	control.expectResult(controlerror.ErrKeyNotFound, newKeyChange("root", &pb.RevokeKey{Id: "foreign"}))
	control.expectResult(controlerror.ErrKeyNotFound, newKeyChange("team", &pb.RevokeKey{Id: "root"}))
	control.expectResult(controlerror.ErrKeyNotFound, newKeyChange("team", &pb.RevokeKey{Id: "restic"}))
	control.expectResult(nil, newKeyChange("root", &pb.RevokeKey{Id: "restic"}))
	control.expectResult(nil, &pb.RevokeKey{Id: "root"})
	control.expectResult(rpcerror.ErrUnauthenticated, newKeyChange("team", &pb.CreateKey{Id: "late"}))
	requireValidKeys(control)
}

func TestRotationKeepsTheChildrenAndRevocationReachesTheSuccessor(t *testing.T) {
	const grace = int64(time.Hour)
	control := newKeyFixture(t)
	control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: "backup"}))
	control.expectResult(rpcerror.ErrInvalidArgument, newKeyChange("root", &pb.RotateKey{OldId: "root", NewId: "second"}))
	control.expectResult(nil, newKeyChange("root", &pb.RotateKey{OldId: "root", NewId: "second", Grace: grace}))
	control.expectResult(rpcerror.ErrPermissionDenied, newKeyChange("root", &pb.RevokeKey{Id: "root"}))
	control.expectResult(nil, newKeyChange("second", &pb.RevokeKey{Id: "root"}))
	requireValidKeys(control, "backup", "restic", "second")

	// A thief of "second" rotates it twice.
	control.expectResult(nil, newKeyChange("second", &pb.RotateKey{OldId: "second", NewId: "third", Grace: grace}))
	control.expectResult(nil, newKeyChange("third", &pb.RotateKey{OldId: "third", NewId: "fourth", Grace: grace}))
	control.expectResult(nil, &pb.RevokeKey{Id: "second"})
	requireValidKeys(control, "restic")
}

func TestCustomerKeyHasTheSecretsGenerationOfItsCreator(t *testing.T) {
	control := newKeyFixture(t)
	root := control.state.GetKey("root")
	root.SecretsGeneration = 7 // It differs from the active one.
	control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: "created"}))
	control.expectResult(nil, newKeyChange("root", &pb.RotateKey{OldId: "restic", NewId: "rotated"}))
	for _, id := range []string{"created", "rotated"} {
		if actual := control.state.GetKey(id).SecretsGeneration; actual != 7 {
			t.Errorf("key %q has generation %d, expected 7", id, actual)
		}
	}
}

func TestKeyLimitCountsOnlyValidKeys(t *testing.T) {
	control := newKeyFixture(t)
	for index := range MaxCustomerKeys {
		control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: fmt.Sprint("key", index)}))
	}
	control.expectResult(controlerror.ErrTooManyKeys, newKeyChange("root", &pb.CreateKey{Id: "excess"}))
	control.expectResult(nil, newKeyChange("root", &pb.RevokeKey{Id: "key7"}))
	control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: "replacement"}))
	control.reloadState()
	if count := len(control.state.ListKeys(1)); count != MaxCustomerKeys+2 {
		t.Errorf("the account has %d key records, expected %d", count, MaxCustomerKeys+2)
	}
}

// listRights enumerates what key permits now and later, without isScopeWithin.
func listRights(control *fixture, key *pb.AccessKey) map[string]bool {
	rights := map[string]bool{}
	for _, permission := range pb.AllPermissions {
		for _, bucket := range []string{"one", "two", "three"} {
			for _, object := range []string{"a/b/c", "a/c", "z"} {
				for _, delay := range []time.Duration{0, 90 * time.Minute, 1000 * time.Hour} {
					if key.HasPermission(permission) && strings.HasPrefix(object, key.Prefix) &&
						(len(key.BucketNames) == 0 || slices.Contains(key.BucketNames, bucket)) &&
						IsKeyValid(key, control.group.GetTime().Add(delay)) {
						rights[fmt.Sprint(permission, bucket, object, delay)] = true
					}
				}
			}
		}
	}
	return rights
}

func drawKeyScope(t *rapid.T, id string) *pb.CreateKey {
	return &pb.CreateKey{
		Id: id, AccountName: "acme",
		Permissions: rapid.SampledFrom([][]pb.Permission{
			nil, managerPermissions, managerPermissions, pb.AllPermissions,
			append([]pb.Permission{pb.Permission_PERMISSION_WRITE}, managerPermissions...),
		}).Draw(t, "permissions"),
		BucketNames: rapid.SampledFrom([][]string{nil, nil, {"one"}, {"one", "two"}}).Draw(t, "buckets"),
		Prefix:      rapid.SampledFrom([]string{"", "", "a/", "a/b/"}).Draw(t, "prefix"),
		Lifetime:    int64(time.Hour) * rapid.SampledFrom([]int64{0, 0, 1, 2}).Draw(t, "hours"),
	}
}

func TestStolenKeyGainsNothingAndEndsWithItsRevocation(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		control := newKeyFixture(t)
		propose := func(operation proto.Message) bool {
			_, err := ProposeCore(t.Context(), control.group, wrapOperation(operation))
			return err == nil
		}
		var creation proto.Message = drawKeyScope(random, "stolen")
		if rapid.Bool().Draw(random, "isChild") {
			creation = newKeyChange("root", creation)
		}
		if !propose(creation) {
			random.Skip("the scope is invalid")
		}
		propose(&pb.CreateKey{Id: "narrow", AccountName: "acme", Permissions: managerPermissions, Prefix: "a/b/"})
		stolenRights := listRights(control, control.state.GetKey("stolen"))
		knownIDs := []string{"stolen"}
		for index := range 20 {
			newID := fmt.Sprint("key", index)
			targetID := rapid.SampledFrom(append([]string{"root", "restic", "narrow"}, knownIDs...)).Draw(random, "target")
			operation := rapid.SampledFrom([]proto.Message{
				drawKeyScope(random, newID), &pb.RotateKey{OldId: targetID, NewId: newID, Grace: int64(2000 * time.Hour)},
			}).Draw(random, "operation")
			if !propose(newKeyChange(rapid.SampledFrom(knownIDs).Draw(random, "caller"), operation)) {
				continue
			}
			knownIDs = append(knownIDs, newID)
			for right := range listRights(control, control.state.GetKey(newID)) {
				if !stolenRights[right] {
					random.Fatalf("key %v has the right %s, which the stolen key lacks", control.state.GetKey(newID), right)
				}
			}
		}
		control.expectResult(nil, &pb.RevokeKey{Id: "stolen"})
		for _, id := range knownIDs {
			if key := control.state.GetKey(id); !key.Revoked {
				random.Fatalf("key %v has survived the revocation", key)
			}
		}
	})
}

// fillWithLargeKeys creates keys of the largest size below "team" until that is refused, and then revokes two.
func fillWithLargeKeys(control *fixture) {
	var bucketNames []string
	for index := range MaxBucketsPerKey {
		bucketNames = append(bucketNames, fmt.Sprintf("%063d", index))
	}
	control.expectResult(nil, &pb.CreateKey{
		Id: "manager", AccountName: "acme", Permissions: managerPermissions, BucketNames: bucketNames,
	})
	control.expectResult(nil, newKeyChange("manager", &pb.CreateKey{Id: "team", Permissions: managerPermissions}))
	for index := 0; ; index++ {
		creation := newKeyChange("team", &pb.CreateKey{Id: fmt.Sprint("key", index), Prefix: strings.Repeat("p", 1024)})
		if _, err := ProposeCore(control.t.Context(), control.group, wrapOperation(creation)); err != nil {
			break
		}
	}
	control.expectResult(nil, newKeyChange("team", &pb.RevokeKey{Id: "key0"}))
	control.expectResult(nil, newKeyChange("team", &pb.RevokeKey{Id: "key1"}))
}

func TestLargeKeysReachTheLimitSooner(t *testing.T) {
	control := newKeyFixture(t)
	fillWithLargeKeys(control)
	control.expectResult(nil, newKeyChange("manager", &pb.RotateKey{OldId: "team", NewId: "rotated"}))
	size := 0
	for _, key := range control.state.ListKeys(1) {
		if key.IsCustomerIssued {
			size += proto.Size(key)
		}
	}
	if size > maxCustomerKeysSize*101/100 {
		t.Errorf("the keys have %d bytes, expected about %d", size, maxCustomerKeysSize)
	}
}

// BenchmarkRotateKeyWithChildren is the most expensive entry that a customer can cause.
func BenchmarkRotateKeyWithChildren(b *testing.B) {
	for name, fill := range map[string]func(*fixture){
		"large": fillWithLargeKeys,
		"many": func(control *fixture) {
			control.expectResult(nil, &pb.CreateKey{Id: "manager", AccountName: "acme", Permissions: managerPermissions})
			control.expectResult(nil, newKeyChange("manager", &pb.CreateKey{Id: "team", Permissions: managerPermissions}))
			for index := range MaxCustomerKeys - 2 {
				control.expectResult(nil, newKeyChange("team", &pb.CreateKey{Id: fmt.Sprint("key", index)}))
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			control := newKeyFixture(b)
			fill(control)
			oldID := "team"
			for index := 0; b.Loop(); index++ {
				newID := fmt.Sprint("team", index)
				control.expectResult(nil, newKeyChange("manager", &pb.RotateKey{OldId: oldID, NewId: newID}))
				oldID = newID
			}
		})
	}
}
