package lifecycle

import (
	"time"

	"github.com/nimbara/nimbara/proto/metadatapb"
)

// SetControlDates converts the dates of rules to control time, which the true time leads by clockOffset. A date
// that previousRules have too does not become earlier, so a wrong clock cannot advance it through an unrelated change.
func SetControlDates(rules, previousRules []*metadatapb.LifecycleRule, clockOffset time.Duration) {
	previousByDate := map[int64]int64{}
	for _, rule := range previousRules {
		previousByDate[rule.GetExpirationUnixSeconds()] = rule.GetExpirationControlSeconds()
	}
	for _, rule := range rules {
		date := rule.GetExpirationUnixSeconds()
		rule.ExpirationControlSeconds = max(date-int64(clockOffset/time.Second), previousByDate[date])
	}
}
