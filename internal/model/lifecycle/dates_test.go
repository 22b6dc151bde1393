package lifecycle

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestRepeatedDateDoesNotBecomeEarlier(t *testing.T) {
	previousRules := []*metadatapb.LifecycleRule{{ExpirationUnixSeconds: 1000, ExpirationControlSeconds: 990}}
	rules := []*metadatapb.LifecycleRule{{ExpirationUnixSeconds: 2000}, {ExpirationUnixSeconds: 1000}}
	SetControlDates(rules, previousRules, 100*time.Second)
	for index, expected := range []int64{1900, 990} {
		if actual := rules[index].GetExpirationControlSeconds(); actual != expected {
			t.Errorf("rule %d has the control time %d, expected %d", index, actual, expected)
		}
	}
}
