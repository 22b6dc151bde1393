package replication

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// checkZoneNames checks the values of zones, which is keyed by member name. An empty value means no zone.
func checkZoneNames(zones map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(zones)) {
		if zone := zones[name]; zone != "" && !memberNamePattern.MatchString(zone) {
			return fmt.Errorf("zone %q of coordinator %q does not match %s", zone, name, memberNamePattern)
		}
	}
	return nil
}

// listFounders returns a membership without assignments.
func (config BootstrapConfig) listFounders() *pb.Membership {
	founders := &pb.Membership{ReplicaCount: uint32(config.ReplicaCount)}
	for _, member := range config.Members {
		founder := &pb.Member{Name: member.Name, Address: member.Address, Zone: config.Zones[member.Name]}
		founders.Members = append(founders.Members, founder)
	}
	return founders
}

// CheckZones returns an error unless Zones has a valid zone for exactly the Members, or for none.
func (config BootstrapConfig) CheckZones() error {
	founders := config.listFounders()
	return cmp.Or(
		checkZoneNames(config.Zones), consensus.SetZones(config.Zones)(founders), consensus.CheckZonesComplete(founders),
	)
}

// SurvivesZoneLoss reports whether each group of the new cluster has a minority of its voters in every zone.
func (config BootstrapConfig) SurvivesZoneLoss() bool {
	return consensus.SurvivesZoneLoss(config.listFounders())
}
