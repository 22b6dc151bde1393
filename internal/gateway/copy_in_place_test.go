package gateway

import (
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
