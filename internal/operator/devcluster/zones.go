package devcluster

import "fmt"

// ListZone returns the names of the coordinators, workers and gateways in zone.
func (cluster *Cluster) ListZone(zone string) ([]string, error) {
	names, err := cluster.ListNames(func(process Process) bool { return process.Zone != "" && process.Zone == zone })
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("zone %q has no process, expected a name such as zone-0 in a cluster with --zones", zone)
	}
	return names, err
}

// getZone returns the zone of the process with processIndex among those of its role.
func (shape Shape) getZone(processIndex int) string {
	if shape.ZoneCount == 0 {
		return ""
	}
	return fmt.Sprintf("zone-%d", processIndex%shape.ZoneCount)
}
