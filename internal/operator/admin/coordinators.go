package admin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/router"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// coordinatorTimeout is the time without a response after which a coordinator counts as down.
const coordinatorTimeout = 2 * time.Second

// FetchCoordinatorStatuses returns the answers of those of members that answer, and the errors of the others.
func FetchCoordinatorStatuses(ctx context.Context, coordinators *router.Router, members []router.Coordinator,
) ([]*pb.ReplicationStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	answers := make([]*pb.ReplicationStatus, len(members))
	failures := make([]error, len(members))
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			connection, err := coordinators.GetConnection(ctx, member.Name)
			if err == nil {
				stub := pb.NewCoordinatorAdminClient(connection)
				answers[index], err = stub.GetReplicationStatus(ctx, &pb.GetReplicationStatusRequest{})
			}
			failures[index] = err
		})
	}
	calls.Wait()
	answers = slices.DeleteFunc(answers, func(answer *pb.ReplicationStatus) bool { return answer == nil })
	return answers, errors.Join(failures...)
}

// fetchReachableStatuses omits a coordinator that does not answer, which the alert coordinator_down covers.
func (client *Client) fetchReachableStatuses(ctx context.Context, topology router.Topology) []*pb.ReplicationStatus {
	members := slices.DeleteFunc(slices.Clone(topology.Coordinators), func(member router.Coordinator) bool {
		return member.State == router.StateUnreachable
	})
	answers, _ := FetchCoordinatorStatuses(ctx, client.router, members)
	return answers
}

// addCoordinatorAlerts adds the problems that the coordinators report of themselves.
func (status *Status) addCoordinatorAlerts(answers []*pb.ReplicationStatus) {
	for _, answer := range answers {
		for _, problem := range answer.Problems {
			status.addAlert("coordinator_"+problem.Cause, "coordinator %s: %s", answer.Name, problem.Detail)
		}
	}
}
