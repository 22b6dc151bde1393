package coordinatorbench

import (
	"context"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// WaitForReplicas returns once every coordinator has recovered, and every group has a
// leader and exactly its intended replicas.
func (session *Session) WaitForReplicas(ctx context.Context) error {
	return poll.WaitUntil(ctx, pollInterval, func() error {
		for index := range session.Addresses {
			if err := session.checkReplicas(ctx, getCoordinatorName(index)); err != nil {
				return fmt.Errorf("%s: %w", getCoordinatorName(index), err)
			}
		}
		return nil
	})
}

func (session *Session) checkReplicas(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	connection, err := session.router.GetConnection(ctx, name)
	if err != nil {
		return err
	}
	status, err := replicationpb.NewCoordinatorAdminClient(connection).GetReplicationStatus(
		ctx, &replicationpb.GetReplicationStatusRequest{},
	)
	if err != nil {
		return err
	}
	for id, group := range status.Groups {
		isCurrent := group.IsActiveVoter ||
			slices.Contains(group.Learners, name) && group.State == replicationpb.ReplicaState_REPLICA_STATE_LEARNER
		hasReplica := slices.Contains(group.Voters, name) || slices.Contains(group.Learners, name)
		if !group.IsSettled || hasReplica && !isCurrent {
			return fmt.Errorf("its replica of group %s is in state %s, and the voters are %q",
				ids.GroupID(id), group.State, group.Voters)
		}
	}
	return nil
}

// findLeader returns the index of the coordinator that leads group.
func (session *Session) findLeader(ctx context.Context, group ids.GroupID) (int, error) {
	topology, err := session.router.GetTopology(ctx)
	if err != nil {
		return 0, err
	}
	for _, coordinator := range topology.Coordinators {
		if coordinator.Name == topology.Leaders[group] {
			return slices.Index(session.Addresses, coordinator.Address), nil
		}
	}
	return 0, fmt.Errorf("group %s has no leader", group)
}
