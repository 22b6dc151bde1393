package lifecycle

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestRepeatedDateDoesNotBecomeEarlier(t *testing.T) {
	previousRules := []*metadatapb.LifecycleRule{{ExpirationUnixSeconds: 1000, ExpirationControlSeconds: 990, DateWrittenAt: 1}}
	rules := []*metadatapb.LifecycleRule{{ExpirationUnixSeconds: 2000}, {ExpirationUnixSeconds: 1000}}
	SetControlDates(rules, previousRules, 100*time.Second, 2)
	for index, expected := range [][2]int64{{1900, 2}, {990, 1}} {
		if actual := [2]int64{rules[index].ExpirationControlSeconds, rules[index].DateWrittenAt}; actual != expected {
			t.Errorf("rule %d has the control date and the time of writing %d, expected %d", index, actual, expected)
		}
	}
}
