package replication

import "github.com/nimbara/nimbara/internal/model/ids"

// GetRecoveryEpoch returns the Entry.RecoveryEpoch that the local replica of group id has
// reached. Its state machine learns of that value only with the next command.
func (h *Host) GetRecoveryEpoch(id ids.GroupID) uint64 {
	return h.groups[id].appliedState.Load().GetConfiguration().GetEpoch()
}
