package lifecycle

import (
	"math"
	"testing"

	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestAgeMustFitTheDocumentsOfS3(t *testing.T) {
	for days, isValid := range map[uint32]bool{math.MaxInt32: true, math.MaxInt32 + 1: false} {
		for _, rule := range []*metadatapb.LifecycleRule{{ExpirationDays: days}, {NoncurrentDays: days}, {AbortUploadDays: days}} {
			rule.Id = "rule"
			if err := ValidateRules([]*metadatapb.LifecycleRule{rule}); (err == nil) != isValid {
				t.Errorf("ValidateRules(%v) returned %v, expected validity %t", rule, err, isValid)
			}
		}
	}
}
