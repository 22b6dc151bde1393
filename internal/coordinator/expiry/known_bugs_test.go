package expiry

import (
	"cmp"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestSuspensionThatSpansARestorePostponesADateOnce(t *testing.T) {
	const dateDelay, restoreDelay = 5 * day, 20 * day
	rule := newDateRule(dateDelay)
	lifecycle.PostponeDates([]*metadatapb.LifecycleRule{rule}, restoreDelay)
	f := newFixture(t, rule)
	start := replicationtest.StartTime
	f.account.Suspensions = []*controlpb.Suspension{{StartedAt: int64(start.Add(day)), EndedAt: int64(start.Add(day + restoreDelay))}}
	f.AdvanceTime(dateDelay + restoreDelay)
	bug := testcheck.KnownBug{Name: "manual-1", ExpectedError: errors.New("the object outlasts its postponed date")}
	testcheck.ExpectFailure(t, bug, func() error {
		if err := f.readAfterPasses(); !errors.Is(err, objecterror.ErrObjectNotFound) {
			return cmp.Or(err, bug.ExpectedError)
		}
		return nil
	})
	f.AdvanceTime(restoreDelay)
	clear(f.completed) // The next day begins.
	f.requireAfterPasses(objecterror.ErrObjectNotFound)
}
