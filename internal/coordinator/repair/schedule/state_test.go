package schedule

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/bandwidth"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const ordinaryLimit = 1000

// restartableScheduler keeps only the store of the control group across a restart.
type restartableScheduler struct {
	*Service
	t      *testing.T
	groups *replicationtest.Groups
	view   fleet.View
	stop   context.CancelFunc
}

func startScheduler(t *testing.T) *restartableScheduler {
	values, err := settings.Values{}.WithOverrides(map[string]string{
		"repair.bandwidth_limit": "1000", "repair.emergency_bandwidth_limit": "9000",
	})
	testcheck.RequireNoError(t, err)
	scheduler := &restartableScheduler{
		t: t, view: fleet.View{Nodes: &fleet.Table{}, Settings: values}, stop: func() {},
		groups: replicationtest.NewGroups(1, func(ids.GroupID) replication.StateMachine { return control.NewState() }),
	}
	scheduler.restartService()
	return scheduler
}

func (scheduler *restartableScheduler) GetView() (fleet.View, <-chan struct{}) {
	return scheduler.view, nil
}

func (scheduler *restartableScheduler) restartService() {
	scheduler.stop()
	synctest.Wait()
	core := control.NewState()
	scheduler.Service = NewService(scheduler.groups, Register(core), scheduler, func() bool { return false })
	scheduler.groups.GetTestGroup(ids.ControlGroup).Reload(core)
	var ctx context.Context
	ctx, scheduler.stop = context.WithCancel(scheduler.t.Context())
	go scheduler.Run(ctx)
	synctest.Wait()
}

func (scheduler *restartableScheduler) leaseByte(extension time.Duration) *repairpb.LeaseBytesResponse {
	request := &repairpb.LeaseBytesRequest{ByteCount: 1, ExtensionUs: uint64(extension.Microseconds())}
	response, err := scheduler.LeaseBytes(scheduler.t.Context(), request)
	testcheck.RequireNoError(scheduler.t, err)
	return response
}

func TestLargeBacklogOutlastsARestartOfAllCoordinatorsButNotItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := startScheduler(t)
		const bytesPerDay = 24 * 3600 * ordinaryLimit
		for index, step := range []struct {
			// The shard reports injuredBytes after each restart, and then remainingBytes.
			injuredBytes, remainingBytes uint64
			expectsEmergency             bool
		}{{2 * bytesPerDay, 1, true}, {1, 1, true}, {1, 0, false}, {1, 1, false}} {
			time.Sleep(2 * time.Minute) // The first scan.
			for _, injuredBytes := range []uint64{step.injuredBytes, step.remainingBytes} {
				_, err := scheduler.ReportQueue(t.Context(), &repairpb.ReportQueueRequest{
					SegmentCounts: make([]uint64, ranking.RankCount), ByteCounts: make([]uint64, ranking.RankCount), InjuredBytes: injuredBytes,
				})
				testcheck.RequireNoError(t, err)
				time.Sleep(time.Second)
			}
			if isEmergency := scheduler.leaseByte(0).IsEmergency; isEmergency != step.expectsEmergency {
				t.Errorf("step %d: isEmergency is %t, expected %t", index, isEmergency, step.expectsEmergency)
			}
			scheduler.restartService()
		}
	})
}

func TestNewLeaderLeasesNoBytesWhileAnExtendedLeaseIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := startScheduler(t)
		for _, extension := range []time.Duration{90 * time.Millisecond, 700 * time.Millisecond, bandwidth.MaxExtension, 0} {
			time.Sleep(time.Minute)
			scheduler.leaseByte(extension)
			leasedAt := time.Now()
			scheduler.restartService()
			scheduler.leaseByte(0)
			minDelay := bandwidth.LeasePeriod + extension
			if delay := time.Since(leasedAt); delay < minDelay || delay > 2*minDelay {
				t.Errorf("after an extension of %s the next leader waited %s, expected %s to twice that", extension, delay, minDelay)
			}
		}
	})
}
