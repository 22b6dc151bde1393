package controlapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
)

// shiftedGroup has a wall clock that starts at the group's time, plus offset.
type shiftedGroup struct {
	*replicationtest.Group
	startedAt time.Time
	offset    atomic.Int64
}

func (group *shiftedGroup) GetWallTime() time.Time {
	return time.Unix(0, int64(replicationtest.StartTime)+group.offset.Load()).Add(time.Since(group.startedAt))
}

func TestClocksThatStepDuringAFailoverAreNotTrusted(t *testing.T) {
	const outage = time.Minute
	for step, expectedOffset := range map[time.Duration]time.Duration{0: outage, 30 * 24 * time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			state := control.NewState()
			group := &shiftedGroup{Group: replicationtest.NewGroup(ids.ControlGroup, state), startedAt: time.Now()}
			server := &Server{replica: &replica{state: state, group: group}}
			time.Sleep(outage)
			group.offset.Store(int64(step))
			go server.trackWallClock(t.Context())
			synctest.Wait()
			if offset := state.GetTrustedClockOffset(group.GetTime().Add(outage)); offset != expectedOffset {
				t.Errorf("the trusted offset is %s after a step of %s, expected %s", offset, step, expectedOffset)
			}
		})
	}
}
