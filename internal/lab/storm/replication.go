package storm

import (
	"context"

	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// replicationSample summarizes the statuses of the coordinators that answered. Its maps are keyed by group ID.
type replicationSample struct {
	terms             map[int]uint64
	activeVoterCounts map[int]int
	replicaCount      int
	// demotedNames has the coordinators that are unfit to lead, or recently were.
	demotedNames []string
}

func fetchReplicationSample(
	ctx context.Context, coordinators *router.Router, members []router.Coordinator,
) replicationSample {
	// A coordinator that does not answer counts as no active voter.
	statuses, _ := admin.FetchCoordinatorStatuses(ctx, coordinators, members)
	return newReplicationSample(statuses)
}

func newReplicationSample(statuses []*replicationpb.ReplicationStatus) replicationSample {
	sample := replicationSample{terms: map[int]uint64{}, activeVoterCounts: map[int]int{}}
	for _, status := range statuses {
		sample.replicaCount = max(sample.replicaCount, int(status.GetMembership().GetReplicaCount()))
		for groupID, group := range status.Groups {
			sample.terms[groupID] = max(sample.terms[groupID], group.Term)
			if group.IsActiveVoter {
				sample.activeVoterCounts[groupID]++
			}
		}
		if fitness.IsDemoted(status.Fitness) {
			sample.demotedNames = append(sample.demotedNames, status.Name)
		}
	}
	return sample
}

// retainTerms keeps the terms from decreasing when fewer coordinators have answered than for earlier.
func (sample replicationSample) retainTerms(earlier replicationSample) {
	for groupID, term := range earlier.terms {
		sample.terms[groupID] = max(sample.terms[groupID], term)
	}
}

func (sample replicationSample) countNewTerms(earlier replicationSample) (termCount int) {
	for groupID, term := range earlier.terms {
		termCount += int(sample.terms[groupID] - term)
	}
	return termCount
}

// countGroupsBelow returns how many of groupCount groups have fewer than voterCount active voters.
func (sample replicationSample) countGroupsBelow(voterCount, groupCount int) (belowCount int) {
	for groupID := range groupCount {
		if sample.activeVoterCounts[groupID] < max(voterCount, 1) {
			belowCount++
		}
	}
	return belowCount
}
