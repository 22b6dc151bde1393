package replication

// FlushState flushes the state of host, as flushInterval does.
func FlushState(host *Host) error { return host.flushState() }

// HasMeasuredSchedulingDelay reports whether a probe of host has ended.
func HasMeasuredSchedulingDelay(host *Host) bool { return host.schedulingDelay.Load() > 0 }
