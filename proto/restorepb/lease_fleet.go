package restorepb

import (
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// NewLeaseFleet returns the stored form of leaseFleet.
func NewLeaseFleet(leaseFleet fleet.LeaseFleet) *LeaseFleet {
	return &LeaseFleet{
		LastAlias: uint32(leaseFleet.LastAlias), NodeCount: uint32(leaseFleet.NodeCount), DepartedBitmap: []byte(leaseFleet.DepartedBitmap),
	}
}

// ToLeaseFleet is the inverse of NewLeaseFleet.
func (x *LeaseFleet) ToLeaseFleet() fleet.LeaseFleet {
	return fleet.LeaseFleet{
		LastAlias: ids.NodeAlias(x.GetLastAlias()), NodeCount: int(x.GetNodeCount()), DepartedBitmap: string(x.GetDepartedBitmap()),
	}
}

// NewLeaseFleetCommand returns the command that records leaseFleet.
func NewLeaseFleetCommand(leaseFleet fleet.LeaseFleet) *Command {
	return &Command{Operation: &Command_SetLeaseFleet{SetLeaseFleet: NewLeaseFleet(leaseFleet)}}
}

// ListFleets returns x and its RecountedFleets, one for each lost history. x may be nil.
func (x *FleetBaseline) ListFleets() []*FleetBaseline {
	return append([]*FleetBaseline{x}, x.GetRecountedFleets()...)
}
