package replication

// GetClusterID returns the ID under which the members replicate with each other. A restore
// changes it. It is 0 until the host has a replica.
func (h *Host) GetClusterID() uint64 { return h.clusterID.Load() }
