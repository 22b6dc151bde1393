package restorepb

import "github.com/nimbara/nimbara/internal/model/fleet"

// NewLeaseFleetCommand returns the command that records leaseFleet.
func NewLeaseFleetCommand(leaseFleet fleet.LeaseFleet) *Command {
	record := &LeaseFleet{LastAlias: uint32(leaseFleet.LastAlias), NodeCount: uint32(leaseFleet.NodeCount)}
	return &Command{Operation: &Command_SetLeaseFleet{SetLeaseFleet: record}}
}
