package admin

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

// Fleet is the nodes and the settings at one time. Changes are planned against it.
type Fleet struct {
	// Members is in order of joining.
	Members []Member

	view        fleet.View
	regionIDs   map[string]uint32
	controlTime clustertime.Time
	nodes       []*adminpb.NodeStatus
	revision    uint64
	// isUnlisted has the nodes that await reconciliation.
	isUnlisted map[ids.NodeAlias]bool
}

// GetFleet needs only the control group.
func (client *Client) GetFleet(ctx context.Context) (*Fleet, error) {
	response, err := client.fetchNodes(ctx)
	if err != nil {
		return nil, fmt.Errorf("list nodes: %w", err)
	}
	values, err := client.fetchSettings(ctx)
	if err != nil {
		return nil, fmt.Errorf("get settings: %w", err)
	}
	progress, err := callControl(ctx, client, restorepb.NewReconciliationClient,
		restorepb.ReconciliationClient.GetProgress, &restorepb.GetProgressRequest{})
	if err != nil {
		return nil, fmt.Errorf("get the progress of reconciliation: %w", err)
	}
	isUnlisted := map[ids.NodeAlias]bool{}
	for _, alias := range progress.GetUnlistedAliases() {
		isUnlisted[ids.NodeAlias(alias)] = true
	}
	regionIDs := map[string]uint32{}
	for _, region := range response.Regions {
		regionIDs[region.Name] = region.Id
	}
	return &Fleet{
		Members:     convertMembers(response),
		view:        convertView(response, values),
		regionIDs:   regionIDs,
		isUnlisted:  isUnlisted,
		nodes:       response.Nodes,
		revision:    response.GetFleetRevision(),
		controlTime: clustertime.Time(response.ControlTime),
	}, nil
}

func (client *Client) fetchSettings(ctx context.Context) (settings.Values, error) {
	response, err := callControl(ctx, client, adminpb.NewAdminClient, adminpb.AdminClient.GetSettings,
		&adminpb.GetSettingsRequest{})
	if err != nil {
		return settings.Values{}, err
	}
	return settings.Values{}.WithOverrides(response.Overrides)
}

func convertView(response *adminpb.ListNodesResponse, values settings.Values) fleet.View {
	nodes := make([]fleet.Node, len(response.Nodes))
	for index, node := range response.Nodes {
		nodes[index] = node.Record.ToFleetNode()
	}
	return fleet.View{Nodes: new(fleet.Table).WithChanges(1, nodes), Settings: values}
}

// FilterMembers returns those of members that match, in a new slice.
func FilterMembers(members []Member, matches func(Member) bool) []Member {
	var result []Member
	for _, member := range members {
		if matches(member) {
			result = append(result, member)
		}
	}
	return result
}

// listActiveWithout returns the members that have not left permanently and have none of facts.
func listActiveWithout(members []Member, facts fleet.Facts) []Member {
	return FilterMembers(members, func(member Member) bool {
		return !member.Facts.IsFinal() && !member.Facts.HasAny(facts)
	})
}

// listActiveWith returns the members that have not left permanently and have one of facts.
func listActiveWith(members []Member, facts fleet.Facts) []Member {
	return FilterMembers(members, func(member Member) bool {
		return !member.Facts.IsFinal() && member.Facts.HasAny(facts)
	})
}

func listAliases(members []Member) []uint32 {
	aliases := make([]uint32, len(members))
	for index, member := range members {
		aliases[index] = uint32(member.Alias)
	}
	return aliases
}
