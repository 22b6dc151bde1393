package admin

import (
	"context"
	"slices"

	"github.com/nimbara/nimbara/internal/model/fleet"
)

// StateUnknown is displayed for a node for which Member.IsUnreported holds. It replaces fleet.StateOnline.
const StateUnknown fleet.State = "unknown"

// DescribeState is fleet.Facts.DescribeState, or shows StateUnknown.
func DescribeState(facts fleet.Facts, isUnreported bool) string {
	switch {
	case !isUnreported:
		return facts.DescribeState()
	case facts.Summarize() == fleet.StateOnline:
		return string(StateUnknown)
	default:
		return facts.DescribeState() + "," + string(StateUnknown)
	}
}

// GetCurrentNodeAudit is GetNodeAudit, and sets Unreported. It lists all nodes.
func (client *Client) GetCurrentNodeAudit(ctx context.Context, idPrefix string) (NodeAudit, error) {
	report, err := client.GetNodeAudit(ctx, idPrefix)
	if err != nil {
		return report, err
	}
	members, err := client.ListMembers(ctx)
	report.Unreported = slices.ContainsFunc(members, func(member Member) bool { return member.NodeID == report.NodeID && member.IsUnreported() })
	return report, err
}
