package control

import "testing"

// A disk image or a backup can be from just after the first join, and a fleet without nodes always has the lease.
func TestFirstNodeCountsTowardTheLeaseFromItsJoin(t *testing.T) {
	control := newFixture(t, 1)
	control.reloadState()
	view, _ := control.state.GetView()
	leaseFleet, isRecorded := control.state.GetLeaseFleet(view.Nodes)
	if !isRecorded || leaseFleet.NodeCount != 1 || !leaseFleet.HasNode(view.Nodes.GetNode(1)) {
		t.Errorf("the lease needs %+v with isRecorded = %t, expected a record of node 1", leaseFleet, isRecorded)
	}
}
