package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// Exclusion tells a node's owner why uploads give it no pieces, or only a part of a node's share.
type Exclusion struct {
	fleet.Notice
	// Reason has the values behind the notice, or is empty.
	Reason string
}

// factNotices has the facts that make a node unselectable and that fleet.Facts.ListNotices omits, because they cause no
// event.
var factNotices = []fleet.Notice{
	{
		Fact: fleet.Exiting, Name: "exiting",
		Meaning: "The node is leaving the network, so it gets no new pieces.",
		Action:  "Keep the node running until its exit is complete.",
	},
	{
		Fact: fleet.Contained, Name: "audit_pending",
		Meaning: "The node has an unanswered audit, so it gets no new pieces.",
		Action:  "Keep the node running. The state ends once it answers the audit.",
	},
	{
		Fact: fleet.Full, Name: "full",
		Meaning: "The node reports less free space than the network requires, so it gets no new pieces.",
		Action:  `Free its disk, or raise the allocation with "nimbara-node configure --allocation" and restart the node.`,
	},
}

var (
	reserveNotice = fleet.Notice{
		Name:    "repair_reserve",
		Meaning: "The node's remaining space is reserved for repair, so it gets no uploads.",
		Action:  `Nothing, or raise the allocation with "nimbara-node configure --allocation" and restart the node.`,
	}
	unvettedNotice = fleet.Notice{
		Name:    "no_unvetted_share",
		Meaning: "The network gives unvetted nodes only the pieces for which vetted nodes have no room.",
		Action:  "Ask the network's operator to raise placement.unvetted_share.",
	}
	subnetNotice = fleet.Notice{
		Name:    "shared_subnet",
		Meaning: "The nodes of one subnet divide the share of one node.",
		Action:  "Nothing, or connect and serve from another IPv4 /24 or IPv6 /64, without a shared relay or VPN exit.",
	}
	refusalNotice = fleet.Notice{
		Name:    "uploads_refused",
		Meaning: "The network has too few suitable nodes for an upload, so no node gets one.",
		Action:  "Nothing. The network's operator has an alert.",
	}
)

// ListExclusions evaluates the conditions of SelectForUpload for one node of the whole fleet. With
// fleet.Facts.ListNotices, it names each that the node fails.
func (selector *Selector) ListExclusions(alias ids.NodeAlias, random *rand.Rand) (exclusions []Exclusion) {
	node := selector.view.Nodes.GetNode(alias)
	if node == nil || node.Facts.IsFinal() {
		return nil
	}
	for _, notice := range factNotices {
		if node.Facts.HasAny(notice.Fact) {
			exclusions = append(exclusions, Exclusion{Notice: notice})
		}
	}
	if !node.Facts.IsSelectable() {
		return exclusions
	}
	switch nodeTier := getTier(node, selector.reserve); {
	case !slices.Contains(purposeTiers[ForUpload], nodeTier):
		reason := fmt.Sprintf("%s are free for pieces, and the reserve is %s",
			humanize.Bytes(uint64(selector.reserve.GetRepairBytes(node.Space))),
			humanize.Bytes(uint64(selector.reserve.GetReservedBytes(node.Space))))
		exclusions = append(exclusions, Exclusion{reserveNotice, reason})
	case nodeTier == tierUnvetted && selector.unvettedShare == 0:
		exclusions = append(exclusions, Exclusion{Notice: unvettedNotice})
	}
	if size := selector.subnetPositions[alias].size; size > 1 {
		exclusions = append(exclusions, Exclusion{subnetNotice, fmt.Sprintf("%d nodes with free space are in its subnet", size)})
	}
	if _, err := selector.SelectForUpload(random); err != nil {
		exclusions = append(exclusions, Exclusion{refusalNotice, err.Error()})
	}
	return exclusions
}
