package replication

// FlushState flushes the state of host, as flushInterval does.
func FlushState(host *Host) error { return host.flushState() }
