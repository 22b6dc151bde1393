package coordinatormetrics

import (
	"slices"

	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/fitness"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

var (
	shardCount       = describeMetric("nimbara_raft_shards", "Number of metadata shards in the cluster.")
	replicaCount     = describeMetric("nimbara_raft_replicas", "Replicas on this coordinator by state.", "state")
	leaderlessGroups = describeMetric("nimbara_raft_groups_without_leader",
		"Groups for which this coordinator knows no leader.")
	memberReachable = describeMetric("nimbara_raft_member_reachable",
		"1 if this coordinator has recently heard from the member.", "member")
	zoneDependentGroups = describeMetric("nimbara_raft_zone_dependent_groups",
		"Groups that would have no quorum without the zone. Coordinators without a zone count as one.", "zone")

	coordinatorProblem = describeMetric("nimbara_coordinator_problem",
		"1 while this coordinator has the problem.", "cause")
	coordinatorDemoted = describeMetric("nimbara_coordinator_demoted",
		"1 while this coordinator is unfit, or in the hold-down period after that.")
	diskFreeBytes = describeMetric("nimbara_coordinator_disk_free_bytes", "Free space for the data directory.")
)

func collectReplication(output sink, status replication.Status) {
	counts := map[replication.ReplicaState]int{}
	leaderlessCount := 0
	for _, group := range status.Groups {
		counts[group.State]++
		if group.Leader == "" {
			leaderlessCount++
		}
	}
	for _, state := range []replication.ReplicaState{
		replication.ReplicaPassive, replication.ReplicaLearner, replication.ReplicaFollower, replication.ReplicaCandidate, replication.ReplicaLeader,
	} {
		output.addGauge(replicaCount, float64(counts[state]), string(state))
	}
	output.addGauge(shardCount, float64(len(status.Groups)-1))
	output.addGauge(leaderlessGroups, float64(leaderlessCount))
	for _, member := range status.Members {
		output.addFlag(memberReachable, member.IsReachable, member.Name)
	}
	for _, zone := range status.Zones {
		output.addGauge(zoneDependentGroups, float64(zone.DependentGroupCount), zone.Name)
	}
	collectFitness(output, status)
}

func collectFitness(output sink, status replication.Status) {
	for _, cause := range fitness.Causes {
		hasCause := func(problem *replicationpb.Problem) bool { return problem.Cause == string(cause) }
		output.addFlag(coordinatorProblem, slices.ContainsFunc(status.Fitness.Problems, hasCause), string(cause))
	}
	output.addFlag(coordinatorDemoted, fitness.IsDemoted(status.Fitness.State))
	output.addGauge(diskFreeBytes, float64(status.DiskSpace.FreeBytes))
}
