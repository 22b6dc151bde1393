package lifecycle

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// SetControlDates converts the dates of rules to control time, which the true time leads by clockOffset. A date that
// previousRules have too does not become earlier, so an unrelated change undoes no postponement of it.
func SetControlDates(rules, previousRules []*metadatapb.LifecycleRule, clockOffset time.Duration, writtenAt clustertime.Time) {
	previousByDate := map[int64]*metadatapb.LifecycleRule{}
	for _, rule := range previousRules {
		previousByDate[rule.GetExpirationUnixSeconds()] = rule
	}
	for _, rule := range rules {
		date := rule.GetExpirationUnixSeconds()
		rule.ExpirationControlSeconds = date - int64(clockOffset/time.Second)
		rule.DateWrittenAt = int64(writtenAt)
		switch previous := previousByDate[date]; {
		case date == 0:
			rule.ExpirationControlSeconds = 0
			rule.DateWrittenAt = 0
		case previous != nil:
			rule.ExpirationControlSeconds = max(rule.ExpirationControlSeconds, previous.GetExpirationControlSeconds())
			rule.DateWrittenAt = previous.GetDateWrittenAt()
		}
	}
}

// PostponeDates keeps a jump of the control time by delay from counting toward the dates of rules.
func PostponeDates(rules []*metadatapb.LifecycleRule, delay time.Duration) {
	for _, rule := range rules {
		if rule.GetExpirationUnixSeconds() != 0 {
			rule.ExpirationControlSeconds += int64(delay / time.Second)
		}
	}
}
