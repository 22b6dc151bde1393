package backuppb

// IsRestorable reports whether x is a restore point or a partial one.
func (x *Checkpoint) IsRestorable() bool {
	return x.GetIsRestorePoint() || len(x.GetLaggingGroups()) > 0
}

// GetOldestWallTime returns the time of the oldest group's state, or 0 if that is unknown.
func (x *Checkpoint) GetOldestWallTime() int64 {
	if x.GetIsRestorePoint() {
		return x.WallTime
	}
	return x.GetCompleteUntil()
}
