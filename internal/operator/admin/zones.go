package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// ZoneSummary states whether the coordinators survive the loss of any one zone.
type ZoneSummary struct {
	SurvivesZoneLoss bool `json:"survives_zone_loss"`
	// Zones is empty if no coordinator has a zone.
	Zones []Zone `json:"zones"`
}

// Zone is a set of coordinators that may fail together.
type Zone struct {
	Name         string   `json:"name"`
	Coordinators []string `json:"coordinators"`
	// DependentGroups counts the groups whose active voters in the other zones are no quorum.
	DependentGroups int `json:"dependent_groups"`
}

// summarizeZones uses the answer of the coordinator that reaches the most others. It returns
// nil if none knows the members, or if all run a release without zones.
func summarizeZones(answers []*pb.ReplicationStatus) *ZoneSummary {
	answers = slices.DeleteFunc(slices.Clone(answers), func(answer *pb.ReplicationStatus) bool {
		return len(answer.Zones) == 0
	})
	if len(answers) == 0 {
		return nil
	}
	answer := slices.MinFunc(answers, func(left, right *pb.ReplicationStatus) int {
		return cmp.Or(
			cmp.Compare(right.Membership.GetVersion(), left.Membership.GetVersion()),
			cmp.Compare(len(left.DisconnectedMembers), len(right.DisconnectedMembers)),
		)
	})
	if len(answer.Zones) == 1 && answer.Zones[0].Name == "" {
		return &ZoneSummary{Zones: []Zone{}}
	}
	summary := &ZoneSummary{SurvivesZoneLoss: true}
	for _, zone := range answer.Zones {
		summary.Zones = append(summary.Zones, Zone{zone.Name, zone.Members, int(zone.DependentGroupCount)})
		if zone.DependentGroupCount > 0 {
			summary.SurvivesZoneLoss = false
		}
	}
	return summary
}

// GetZone returns the zone of coordinator, or "-". The receiver may be nil.
func (summary *ZoneSummary) GetZone(coordinator string) string {
	if summary != nil {
		for _, zone := range summary.Zones {
			if zone.Name != "" && slices.Contains(zone.Coordinators, coordinator) {
				return zone.Name
			}
		}
	}
	return "-"
}

// DescribeSurvival returns one line of text. The receiver may be nil.
func (summary *ZoneSummary) DescribeSurvival() string {
	switch {
	case summary == nil:
		return "unknown"
	case len(summary.Zones) == 0:
		return "no coordinator has a zone, so the loss of one data centre can stop the cluster or destroy metadata"
	case summary.SurvivesZoneLoss:
		return fmt.Sprintf("every group keeps a quorum without any one of the %d zones", len(summary.Zones))
	}
	var dependencies []string
	for _, zone := range summary.Zones {
		if zone.DependentGroups > 0 {
			name := cmp.Or(zone.Name, "the coordinators without a zone")
			dependencies = append(dependencies, fmt.Sprintf("%s (%d groups)", name, zone.DependentGroups))
		}
	}
	return "groups would have no quorum after the loss of " + strings.Join(dependencies, " or ")
}

func (status *Status) addZones(summary *ZoneSummary) {
	status.Zones = summary
	switch {
	case summary == nil || summary.SurvivesZoneLoss:
	case len(summary.Zones) == 0:
		status.addAlert("zones_not_set", `%s; run "nimbara admin coordinator set-zones"`, summary.DescribeSurvival())
	default:
		status.addAlert("zone_loss_not_survived", "%s", summary.DescribeSurvival())
	}
}
