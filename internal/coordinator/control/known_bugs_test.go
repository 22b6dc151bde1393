package control

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/controlpb"
)

// The record of these clocks equals that of right ones after an outage as long as their error.
func TestClocksThatStayWrongForLongerThanTheirErrorAdvanceNoNewDate(t *testing.T) {
	const clockError = 30 * 24 * time.Hour
	control := newFixture(t, 0)
	now := control.group.GetTime()
	control.expectResult(nil, &pb.RecordWallTime{Since: int64(now), WallUnixNanos: int64(now.Add(clockError))})
	control.group.AdvanceTime(clockError + time.Minute)
	bug := testcheck.KnownBug{Name: "followup-10", ExpectedError: errors.New("the error of the clocks is trusted")}
	testcheck.ExpectFailure(t, bug, func() error {
		if offset := control.state.GetTrustedClockOffset(control.group.GetTime()); offset > 0 {
			return fmt.Errorf("the trusted offset is %s, expected 0: %w", offset, bug.ExpectedError)
		}
		return nil
	})
}
