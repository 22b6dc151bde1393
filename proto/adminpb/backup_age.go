package adminpb

import "time"

// GetBackupAge returns the duration of the changes that no backup has. lastBackupTime is a control time. If it is 0,
// the duration starts with the join of the first node, before which no data can be stored.
func (response *ListNodesResponse) GetBackupAge(lastBackupTime int64) time.Duration {
	if lastBackupTime == 0 {
		lastBackupTime = response.ControlTime
		for _, node := range response.Nodes {
			lastBackupTime = min(lastBackupTime, node.Record.GetJoinedAt())
		}
	}
	return time.Duration(max(response.ControlTime-lastBackupTime, 0))
}
