package clustersetup

// SetZones sets the zones of the founding coordinators. zones is keyed by name, and has all of Members or none.
func (authority *Authority) SetZones(zones map[string]string) error {
	authority.zones = zones
	return authority.GetBootstrapConfig().CheckZones()
}
