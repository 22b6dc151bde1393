package servicescore

import (
	"testing"
	"time"
)

func TestLongScoreIntervalDoesNotDelayReports(t *testing.T) {
	policy := &Policy{Interval: 10 * time.Hour}
	if actual := policy.GetReportInterval(); actual != 5*time.Second {
		t.Errorf("the report interval is %s, expected 5s", actual)
	}
}
