package storagenode

import (
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// Notice explains a condition of the node to its owner.
type Notice struct {
	Name string `json:"name"`
	// Reason may be empty, or text by the network's operator.
	Reason  string `json:"reason"`
	Meaning string `json:"meaning"`
	Action  string `json:"action"`
}

var payoutAddressNotice = Notice{
	Name:    "no_payout_address",
	Meaning: "The node has unpaid earnings. Only its key, which is in its data directory, can set their payout address.",
	Action:  `Do not delete its data yet. Run "nimbara-node configure --payout-address", and restart the node.`,
}

// lacksPayoutAddress reports whether the owner of a node that is leaving or has left loses earnings by deleting it.
func lacksPayoutAddress(state fleet.State, earnings *nodepb.Earnings) bool {
	isLeaving := state == fleet.StateExiting || state == fleet.StateExited || state == fleet.StateDisqualified
	hasUnpaidEarnings := earnings.GetBalanceMicrounits()+earnings.GetHeldMicrounits()+earnings.GetPeriodMicrounits() > 0
	return isLeaving && hasUnpaidEarnings && earnings.GetPayoutAddress() == ""
}

func listNotices(reply *nodepb.GetStatusResponse, allocationBytes int64) []Notice {
	notices := []Notice{}
	for _, notice := range reply.GetNotices() {
		notices = append(notices, Notice{notice.Name, notice.Reason, notice.Meaning, notice.Action})
	}
	if lacksPayoutAddress(fleet.State(reply.GetState()), reply.GetEarnings()) {
		notices = slices.Insert(notices, 0, payoutAddressNotice)
	}
	if notice := checkAllocation(allocationBytes, reply.GetMinimumFreeBytes()); notice != nil {
		notices = append(notices, *notice)
	}
	return notices
}

// CheckAllocation returns a notice if the allocation of a valid config is too small for a
// network with default settings, and otherwise nil.
func (config Config) CheckAllocation() *Notice {
	allocationBytes, _ := config.parseAllocation()
	return checkAllocation(allocationBytes, settings.NodeMinimumFreeSpace.Get(settings.Values{}))
}

func checkAllocation(allocationBytes, minimumFreeBytes int64) *Notice {
	usableBytes := piecestore.GetUsableBytes(allocationBytes)
	if usableBytes >= minimumFreeBytes {
		return nil
	}
	return &Notice{
		Name: "allocation_too_small",
		Reason: fmt.Sprintf("the allocation leaves %s for pieces, and a node needs %s free",
			formatBytes(usableBytes), formatBytes(minimumFreeBytes)),
		Meaning: "The node never receives a piece.",
		Action:  `Raise the allocation with "nimbara-node configure --allocation", and restart the node.`,
	}
}

func (notice Notice) addRows(rows *statusRows) {
	rows.addRow("Notice", "%s: %s", notice.Name, notice.Meaning)
	if notice.Reason != "" {
		rows.addRow("Reason", "%q", notice.Reason)
	}
	rows.addRow("What to do", "%s", notice.Action)
}
