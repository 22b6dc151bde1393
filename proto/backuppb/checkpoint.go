package backuppb

// IsRestorable reports whether x is a restore point or a partial one.
func (x *Checkpoint) IsRestorable() bool {
	return x.GetIsRestorePoint() || len(x.GetLaggingGroups()) > 0
}
