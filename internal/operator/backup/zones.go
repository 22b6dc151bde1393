package backup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// restoreZones gives each member of authority its zone in options, or else that in the backup's membership.
// Only a trial may lose the backup's zones.
func restoreZones(authority *clustersetup.Authority, membership *replicationpb.Membership, options RestoreOptions) error {
	if options.IsTrial && len(options.Zones) == 0 {
		return nil
	}
	zones := map[string]string{}
	hadZones := false
	for _, member := range membership.GetMembers() {
		if member.Zone == "" {
			continue
		}
		hadZones = true
		if _, isRestored := authority.Members[member.Name]; isRestored {
			zones[member.Name] = member.Zone
		}
	}
	maps.Copy(zones, options.Zones)
	for _, name := range slices.Sorted(maps.Keys(authority.Members)) {
		if _, hasZone := zones[name]; hadZones && !hasZone {
			return fmt.Errorf("the backup has zones, but none for coordinator %s: add --zone %s=ZONE", name, name)
		}
	}
	return authority.SetZones(zones)
}
