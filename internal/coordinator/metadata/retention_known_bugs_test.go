package metadata

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestRetentionOutlastsClocksThatStayAhead(t *testing.T) {
	shard := newLockShard(t)
	lock := shard.newRetention(modeCompliance, 30*day)
	shard.wallTime = shard.wallTime.Add(20 * day)
	versionID := shard.putLocked(lock)
	shard.advanceBothClocks(11 * day)
	bug := testcheck.KnownBug{Name: "K9", ExpectedError: errors.New("a retention of 30 days has ended after 11")}
	testcheck.ExpectFailure(t, bug, func() error {
		result := shard.expectMutation(shard.addContext(shard.newVersionDelete("key", versionID)), nil)
		if metadatapb.DeleteOutcome(result.GetOutcomes()[0]) == outcomeDeleted {
			return bug.ExpectedError
		}
		return nil
	})
}

func TestComplianceRetentionHasAMaximumDuration(t *testing.T) {
	shard := newLockShard(t)
	versionID := shard.putLocked(nil)
	bug := testcheck.KnownBug{Name: "K27", ExpectedError: errors.New("a retention of 200 years is accepted")}
	testcheck.ExpectFailure(t, bug, func() error {
		if shard.changeLock(versionID, shard.newRetention(modeCompliance, 200*365*day), false) == nil {
			return bug.ExpectedError
		}
		return nil
	})
}
