package controlapi

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestStoppedNodeIsNoHeartbeatSender(t *testing.T) {
	const running, stopped, neverStarted = 1, 2, 3
	term := &livenessTerm{startedAt: time.Now().Add(-time.Minute)}
	term.tracker.RecordHeartbeat(liveness.Heartbeat{Alias: stopped}, settings.Values{}, 50*time.Second)
	term.tracker.RecordHeartbeat(liveness.Heartbeat{Alias: running}, settings.Values{}, time.Minute)
	senders := term.keepHeartbeatSenders([]uint32{running, stopped, neverStarted}, settings.Values{})
	if !slices.Equal(senders, []uint32{running}) {
		t.Errorf("the senders are %v, expected only %d", senders, running)
	}
}
