package controlapi

import (
	"context"
	"math/bits"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

const (
	fleetSizeInterval = time.Second
	// fleetSizeBits is the precision of the announced size, because every node syncs a file for each new value.
	fleetSizeBits = 6
)

// trackFleetSize keeps the count off the path of a heartbeat.
func (server *Server) trackFleetSize(ctx context.Context) {
	poll.RunNowAndAtEachTick(ctx, fleetSizeInterval, func() {
		view, _ := server.replica.state.GetView()
		server.fleetSize.Store(uint32(fleet.NewLeaseFleet(view.Nodes).NodeCount))
	})
}

// getAnnouncedFleetSize returns nodepb.HeartbeatResponse.FleetSize. A size proves to a later unlock that no coordinator
// of this history can run the release of feature.Version3, whose fleet lease needs fewer nodes.
func (server *Server) getAnnouncedFleetSize() uint32 {
	if server.replica.state.GetAccessLock() != nil || server.replica.group.GetFeatureVersion() < feature.Version4 {
		return 0
	}
	size := server.fleetSize.Load()
	droppedBitCount := max(bits.Len32(size)-fleetSizeBits, 0)
	return size >> droppedBitCount << droppedBitCount
}
