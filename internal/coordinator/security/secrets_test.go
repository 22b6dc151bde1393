package security

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

func (fixture rotationFixture) activateSecrets(keys masterkey.Keys) {
	activation := &pb.Activation{Secrets: &pb.ActiveSecrets{KeyFingerprints: keys.ListFingerprints()}, Grace: int64(time.Hour)}
	command := &pb.Command{Operation: &pb.Command_ActivateSecrets{ActivateSecrets: activation}}
	testcheck.RequireNoError(fixture.t, fixture.service.proposeCommand(fixture.t.Context(), command))
}

func TestActivationReplacesEveryOrderKeyOfTheEarlierMasterKey(t *testing.T) {
	fixture := newRotationFixture(t)
	state := fixture.service.State
	keys := masterkey.Keys{{0}, {1}}
	ring := state.NewMasterKeys(keys)
	expectUsage := func(expected masterkey.Usage) {
		t.Helper()
		if actual := ring.GetUsage(); actual != expected {
			t.Fatalf("the usage is %+v, expected %+v", actual, expected)
		}
	}
	fixture.rotateKey(time.Hour) // It is still being distributed.
	expectUsage(masterkey.Usage{})
	fixture.activateSecrets(keys)
	fixture.expectKeysAfter(time.Minute, 1, 0, 1)
	fixture.activateSecrets(keys) // A repetition changes nothing.
	expectUsage(masterkey.Usage{Active: 1})
	fixture.expectKeysAfter(time.Hour, 1, 1)
	expectUsage(masterkey.Usage{Active: 1, Oldest: 1})

	actual := state.NewKeyring(ring).GetRootKeys()[1]
	if state.NewKeyring(masterkey.NewFixedRing(keys[0], keys[0])).GetRootKeys()[1] == actual {
		t.Error("the earlier master key yields the new order key")
	}
}

func TestMissingOrWrongMasterKeyIsNeverActive(t *testing.T) {
	fixture := newRotationFixture(t)
	fixture.activateSecrets(masterkey.Keys{{0}, {1}})
	for _, keys := range []masterkey.Keys{{{0}}, {{0}, {9}}} {
		err := fixture.service.State.CheckMasterKeys(keys)
		usage := fixture.service.State.NewMasterKeys(keys).GetUsage()
		if !errors.Is(err, masterkey.ErrWrongKey) || usage.Active != 0 {
			t.Errorf("%d keys give %v and %+v, expected %v and generation 0", len(keys), err, usage, masterkey.ErrWrongKey)
		}
	}
}
