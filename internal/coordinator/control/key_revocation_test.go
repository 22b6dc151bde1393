package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

const testGrace = int64(time.Hour)

// evictInvalidKeys has "root" create and revoke keys that together exceed maxCustomerKeysSize.
func evictInvalidKeys(control *fixture) {
	creation := &pb.CreateKey{ReadOnly: true, Prefix: strings.Repeat("p", 1024)}
	for index := range MaxBucketsPerKey {
		creation.BucketNames = append(creation.BucketNames, fmt.Sprintf("%063d", index))
	}
	control.group.AdvanceTime(time.Second)
	for range maxCustomerKeysSize/proto.Size(creation) + 1 {
		creation.Id = accesskey.GenerateID()
		control.expectResult(nil, newKeyChange("root", creation))
		control.expectResult(nil, newKeyChange("root", &pb.RevokeKey{Id: creation.Id}))
	}
}

func TestRevocationReachesTheSuccessorAfterAnEviction(t *testing.T) {
	stolenID := accesskey.GenerateID()
	for name, successorID := range map[string]string{
		"same lineage": accesskey.GenerateSuccessorID(stolenID), "ID of feature version 4": accesskey.GenerateID(),
	} {
		for _, revocation := range []proto.Message{&pb.RevokeKey{Id: stolenID}, newKeyChange("root", &pb.RevokeKey{Id: stolenID})} {
			t.Run(fmt.Sprintf("%s, %T", name, revocation), func(t *testing.T) {
				control := newKeyFixture(t)
				control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: stolenID, Permissions: managerPermissions}))
				control.expectResult(nil, newKeyChange(stolenID, &pb.RotateKey{OldId: stolenID, NewId: successorID, Grace: testGrace}))
				control.expectResult(nil, newKeyChange(successorID, &pb.RevokeKey{Id: stolenID}))
				evictInvalidKeys(control)
				control.expectResult(nil, revocation)
				requireValidKeys(control, "restic", "root")
			})
		}
	}
}

func TestSelfRotationsNeverReachTheKeyLimit(t *testing.T) {
	control := newKeyFixture(t)
	firstID := accesskey.GenerateID()
	control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: firstID, Permissions: managerPermissions, Prefix: strings.Repeat("p", 1024)}))
	id := firstID
	for range maxCustomerKeysSize / 1024 {
		newID := accesskey.GenerateSuccessorID(id)
		control.expectResult(nil, newKeyChange(id, &pb.RotateKey{OldId: id, NewId: newID, Grace: testGrace}))
		control.group.AdvanceTime(2 * time.Hour)
		id = newID
	}
	control.expectResult(controlerror.ErrKeyNotFound, newKeyChange(id, &pb.RevokeKey{Id: firstID}))
	control.expectResult(nil, &pb.RevokeKey{Id: firstID})
	requireValidKeys(control, "restic", "root")
}

// The IDs of feature version 4 share no lineage, so these records cannot be evicted.
func TestPredecessorsOfVersion4DoNotFillTheKeyLimit(t *testing.T) {
	control := newKeyFixture(t)
	firstID := accesskey.GenerateID()
	control.expectResult(nil, newKeyChange("root", &pb.CreateKey{Id: firstID, Permissions: managerPermissions, Prefix: strings.Repeat("p", 1024)}))
	id := firstID
	for range maxCustomerKeysSize / 1024 {
		newID := accesskey.GenerateID()
		control.expectResult(nil, newKeyChange(id, &pb.RotateKey{OldId: id, NewId: newID, Grace: testGrace}))
		control.group.AdvanceTime(2 * time.Hour)
		id = newID
	}
	evictInvalidKeys(control)
	control.expectResult(nil, &pb.RevokeKey{Id: firstID})
	requireValidKeys(control, "restic", "root")
}

func TestRevocationReachesTheKeysThatARotationHasMoved(t *testing.T) {
	control := newKeyFixture(t)
	control.expectResult(nil, &pb.CreateKey{Id: "leaked", AccountName: "acme", Permissions: managerPermissions})
	control.expectResult(nil, newKeyChange("leaked", &pb.CreateKey{Id: "team", Permissions: managerPermissions}))
	control.expectResult(nil, newKeyChange("team", &pb.CreateKey{Id: "hidden"}))
	control.expectResult(nil, newKeyChange("root", &pb.RotateKey{OldId: "team", NewId: "rotated", Grace: testGrace}))
	control.expectResult(nil, newKeyChange("root", &pb.RevokeKey{Id: "team"})) // This only ends the grace.
	evictInvalidKeys(control)
	requireValidKeys(control, "hidden", "leaked", "restic", "root", "rotated")
	control.expectResult(nil, newKeyChange("root", &pb.RevokeKey{Id: "leaked"}))
	requireValidKeys(control, "restic", "root", "rotated")
}

func TestExpiringKeyRevokesNoKeyThatOutlivesIt(t *testing.T) {
	control := newKeyFixture(t)
	control.expectResult(nil, &pb.CreateKey{Id: "temporary", AccountName: "acme", Permissions: pb.AllPermissions, Lifetime: 2 * testGrace})
	control.expectResult(controlerror.ErrKeyNotFound, newKeyChange("temporary", &pb.RevokeKey{Id: "root"}))

	// The predecessor expires sooner than "temporary", but its revocation includes the successor.
	control.expectResult(nil, newKeyChange("root", &pb.RotateKey{OldId: "root", NewId: "second", Grace: testGrace}))
	control.expectResult(rpcerror.ErrPermissionDenied, newKeyChange("temporary", &pb.RevokeKey{Id: "root"}))

	control.expectResult(nil, &pb.RotateKey{OldId: "second", NewId: "third", Grace: testGrace})
	control.expectResult(controlerror.ErrKeyNotFound, newKeyChange("second", &pb.RevokeKey{Id: "third"}))
	requireValidKeys(control, "restic", "root", "second", "temporary", "third")
}

// keyModel records how each secret was obtained. It uses none of the stored links.
type keyModel struct {
	*fixture
	ids []string
	// obtainedIDs has the keys whose secrets the requests of a key have returned.
	obtainedIDs  map[string][]string
	successorIDs map[string]string
	// keptCounts has, for a key that another has rotated, the number of its obtainedIDs at that time.
	// Those keys outlast its own revocation.
	keptCounts  map[string]int
	statedDates map[string]int64
}

func (model *keyModel) isValid(id string) bool {
	key := model.state.GetKey(id)
	return IsKeyValid(key, model.group.GetTime()) && !HasPassedExpiryDate(key, model.getWallTime())
}

func (model *keyModel) getWallTime() int64 {
	return model.state.ToWallTime(int64(model.group.GetTime()))
}

// checkExpiries verifies that no key is accepted after the earliest date that it has ever been given.
func (model *keyModel) checkExpiries(random *rapid.T) {
	for _, id := range model.ids {
		date := selectEarlierExpiry(model.statedDates[id], model.state.GetExpiryDate(model.state.GetKey(id)))
		model.statedDates[id] = date
		if date != 0 && date <= model.getWallTime() && model.isValid(id) {
			random.Fatalf("key %v is valid after its stated date %d", model.state.GetKey(id), date)
		}
	}
}

// propose sends operation as callerID, or as the operator if that is empty.
func (model *keyModel) propose(callerID string, operation proto.Message) error {
	if callerID != "" {
		operation = newKeyChange(callerID, operation)
	}
	_, err := ProposeCore(model.t.Context(), model.group, wrapOperation(operation))
	return err
}

func (model *keyModel) addKey(callerID, id string) {
	model.ids = append(model.ids, id)
	model.obtainedIDs[callerID] = append(model.obtainedIDs[callerID], id)
}

func (model *keyModel) rotateKey(callerID, id string) {
	newID := accesskey.GenerateID()
	if callerID == id {
		newID = accesskey.GenerateSuccessorID(id)
	}
	if model.propose(callerID, &pb.RotateKey{OldId: id, NewId: newID, Grace: testGrace}) != nil {
		return
	}
	model.addKey(callerID, newID)
	if callerID == id {
		model.successorIDs[id] = newID
	} else if model.successorIDs[id] == "" {
		model.keptCounts[id] = len(model.obtainedIDs[id])
	}
}

// listDerivedIDs returns id and the keys that the manual includes in its revocation by callerID.
func (model *keyModel) listDerivedIDs(callerID, id string) []string {
	latestID := id
	for model.successorIDs[latestID] != "" {
		latestID = model.successorIDs[latestID]
	}
	if latestID != id && latestID == callerID {
		return []string{id}
	}
	derivedIDs := append([]string{id}, model.obtainedIDs[id][model.keptCounts[id]:]...)
	for index := 1; index < len(derivedIDs); index++ {
		derivedIDs = append(derivedIDs, model.obtainedIDs[derivedIDs[index]]...)
	}
	return derivedIDs
}

func (model *keyModel) revokeKey(random *rapid.T, callerID, id string) {
	validKeys := map[string]*pb.AccessKey{}
	for _, knownID := range model.ids {
		if model.isValid(knownID) {
			validKeys[knownID] = model.state.GetKey(knownID)
		}
	}
	if model.propose(callerID, &pb.RevokeKey{Id: id}) != nil && callerID != "" {
		return // The caller does not manage id. The operator's revocation must always work.
	}
	for _, derivedID := range model.listDerivedIDs(callerID, id) {
		if model.isValid(derivedID) {
			random.Fatalf("key %v has survived the revocation of %s by %q", model.state.GetKey(derivedID), id, callerID)
		}
	}
	caller := validKeys[callerID]
	for _, key := range validKeys {
		if caller != nil && !model.isValid(key.Id) && (model.state.outlivesKey(key, caller) || !isScopeWithin(key, caller)) {
			random.Fatalf("key %v has revoked %v, which has more rights", caller, key)
		}
	}
}

func TestRevocationsMatchTheModel(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		model := &keyModel{
			fixture: newKeyFixture(t), obtainedIDs: map[string][]string{}, successorIDs: map[string]string{}, keptCounts: map[string]int{},
			statedDates: map[string]int64{},
		}
		for range 40 {
			callerIDs := []string{"", "root"}
			for _, id := range model.ids {
				if model.isValid(id) {
					callerIDs = append(callerIDs, id)
				}
			}
			callerID := callerIDs[len(callerIDs)-1-rapid.IntRange(0, len(callerIDs)-1).Draw(random, "caller")]
			switch action := rapid.Uint64().Draw(random, "action") % 20; {
			case action < 7 || len(model.ids) == 0:
				creation := &pb.CreateKey{
					Id: accesskey.GenerateID(), AccountName: "acme", Permissions: managerPermissions,
					Lifetime: testGrace * rapid.SampledFrom([]int64{0, 0, 0, 5}).Draw(random, "hours"),
				}
				if model.propose(callerID, creation) == nil {
					model.addKey(callerID, creation.Id)
				}
			case action < 10 && callerID != "root":
				model.rotateKey(callerID, callerID)
			case action < 15:
				model.rotateKey(callerID, rapid.SampledFrom(model.ids).Draw(random, "target"))
			case action < 17:
				model.revokeKey(random, callerID, rapid.SampledFrom(model.ids).Draw(random, "target"))
			case action < 19:
				model.group.AdvanceTime(40 * time.Minute)
			default:
				model.recordOutage(40 * time.Minute)
			}
			model.checkExpiries(random)
		}
		evictInvalidKeys(model.fixture)
		model.reloadState()
		for _, id := range rapid.Permutation(model.ids).Draw(random, "order") {
			model.revokeKey(random, "", id)
		}
	})
}
