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
	// fleetSizeBits is the precision of the announced counts relative to the size, because every node syncs a file for each new value.
	fleetSizeBits = 6
)

// announcedFleet has nodepb.HeartbeatResponse.FleetSize and FleetChangeCount.
type announcedFleet struct{ size, changeCount uint32 }

// trackFleetSize keeps the counts off the path of a heartbeat.
func (server *Server) trackFleetSize(ctx context.Context) {
	poll.RunNowAndAtEachTick(ctx, fleetSizeInterval, func() {
		view, _ := server.replica.state.GetView()
		size := uint32(fleet.NewLeaseFleet(view.Nodes).NodeCount)
		droppedBits := uint32(1)<<max(bits.Len32(size)-fleetSizeBits, 0) - 1
		// The first nodes of a cluster also save a count.
		changeCount := uint32(max(server.replica.state.CountFleetChanges(view.Nodes), fleet.UnknownChangeCount+1))
		server.announcedFleet.Store(&announcedFleet{size: size &^ droppedBits, changeCount: (changeCount + droppedBits) &^ droppedBits})
	})
}

// getAnnouncedFleet returns the zero value to announce nothing. A count proves to a later unlock that no coordinator
// of this history can run a release before feature.Version5, which changes the fleet of its lease without a quorum.
func (server *Server) getAnnouncedFleet() announcedFleet {
	announced := server.announcedFleet.Load()
	if announced == nil || server.replica.state.GetAccessLock() != nil || server.replica.group.GetFeatureVersion() < feature.Version4 {
		return announcedFleet{}
	}
	if server.replica.group.GetFeatureVersion() < feature.Version5 {
		return announcedFleet{size: announced.size}
	}
	return *announced
}
