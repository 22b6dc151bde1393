package coordinatoradmin

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// describeNewerBackup returns the start of a sentence, or "" unless a running continuous backup has entries
// that an override would lose.
func (cluster clusterReport) describeNewerBackup() string {
	lostCounts := map[uint32]uint64{}
	for _, report := range cluster.reports {
		for _, archived := range report.ArchivedPositions {
			if lostCount := cluster.countLostEntries(archived); lostCount > 0 {
				lostCounts[archived.Group] = max(lostCounts[archived.Group], lostCount)
			}
		}
	}
	if len(lostCounts) == 0 {
		return ""
	}
	var worstGroup uint32
	for group := range uint32(len(cluster.groups)) {
		if lostCounts[group] > lostCounts[worstGroup] {
			worstGroup = group
		}
	}
	return fmt.Sprintf("the continuous backup has log entries that the remaining replicas of %d groups lack, up to %d in %s "+
		`(an idle group adds one a second), so "nimbara cluster restore --accept-partial-point" would lose less of those groups; `,
		len(lostCounts), lostCounts[worstGroup], ids.GroupID(worstGroup))
}

// countLostEntries returns the distance from the longest remaining log of a group without a leader to archived.
// It is 0 if a replica has a later history.
func (cluster clusterReport) countLostEntries(archived *pb.ViewPosition) uint64 {
	if int(archived.Group) >= len(cluster.groups) || cluster.groups[archived.Group].Leader != "" {
		return 0
	}
	var lastIndex uint64
	for _, report := range cluster.reports {
		switch end := report.Groups[archived.Group].LogEnd; {
		case end.GetIndex() == 0 || end.RecoveryEpoch < archived.RecoveryEpoch:
		case end.ClusterId != archived.ClusterId || end.RecoveryEpoch > archived.RecoveryEpoch:
			return 0
		default:
			lastIndex = max(lastIndex, end.Index)
		}
	}
	return archived.Index - min(lastIndex, archived.Index)
}
