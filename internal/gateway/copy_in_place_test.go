package gateway

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/client"
)

func TestCopyOfTheNullVersionContinuesBehindADeleteMarker(t *testing.T) {
	for versionID, expected := range map[string]bool{client.NullVersionID: true, "": false} {
		if actual := needsNewVersion(copySource{versionID: versionID}, client.ErrObjectNotFound); actual != expected {
			t.Errorf("needsNewVersion is %t for the version ID %q without a current object, expected %t", actual, versionID, expected)
		}
	}
}

func TestConditionalCopyOfTheNullVersionContinuesBehindANewerVersion(t *testing.T) {
	for currentID, expected := range map[string]error{"": nil, client.NullVersionID: nil, "newer": client.ErrVersionImmutable} {
		err := checkCurrentSource(copySource{versionID: client.NullVersionID}, client.Object{VersionID: currentID})
		if !errors.Is(err, expected) {
			t.Errorf("checkCurrentSource returned %v for the current version %q, expected %v", err, currentID, expected)
		}
	}
}
