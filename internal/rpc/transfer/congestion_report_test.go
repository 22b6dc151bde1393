package transfer_test

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

func TestOnlyAFullDownlinkIsReportedAsCongestion(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*testFleet)
		expected    bool
	}{
		"full downlink": {func(cluster *testFleet) {
			cluster.network.clientDownlink.bytesPerSecond.Store(6 * megabit)
		}, true},
		"slow nodes":    {func(*testFleet) {}, false},
		"stalled nodes": {func(cluster *testFleet) { cluster.setBehavior(0, 45, piecetest.Frozen) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, 80, []nodeProfile{slowProfile}, func(t *testing.T, cluster *testFleet) {
				reads := cluster.storeSegment(4<<20).newReads(cluster.holders, ids.RequiredPieces)
				recorder := new(servicereport.Recorder)
				recorder.SetReadDeadline(
					servicereport.ReadDeadline{ResponseTimeout: 5 * time.Second, MinimumBytesPerSecond: 64_000})
				test.injectFault(cluster)
				timeReads(t, cluster.newScheduler(recorder), foreground, reads...)
				recorder.TakeSums()
				if actual := recorder.TakeCongestion(); actual != test.expected {
					t.Errorf("TakeCongestion returned %t, expected %t", actual, test.expected)
				}
			})
		})
	}
}
