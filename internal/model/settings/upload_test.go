package settings

import (
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
)

func TestCommitTimeoutIsBoundedExceptInReleasedLogs(t *testing.T) {
	for _, test := range []struct {
		text           string
		featureVersion uint32
		isValid        bool
	}{{"15m", feature.Version4, true}, {"16m", feature.Version4, false}, {"1d", feature.Version3, true}} {
		err := CheckOverrides(map[string]string{UploadCommitTimeout.name: test.text}, test.featureVersion)
		if (err == nil) != test.isValid {
			t.Errorf("CheckOverrides returned %v for %+v", err, test)
		}
	}
}
