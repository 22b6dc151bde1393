package faults

import (
	"context"
	"strings"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/faults/schedule"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

// cycleMembership does not wait for the removal, so the addition may cancel one in progress.
func (r *run) cycleMembership(ctx context.Context, fault schedule.Fault) error {
	name := fault.Targets[0]
	removal := &replicationpb.ChangeMembershipRequest_Remove{Name: name, AllowFewerReplicas: true}
	err := r.changeMembership(ctx, &replicationpb.ChangeMembershipRequest{
		Change: &replicationpb.ChangeMembershipRequest_Remove_{Remove: removal},
	})
	// After a lost reply, the retry may find the removal complete.
	if err != nil && !strings.Contains(err.Error(), "is not a member") {
		return err
	}
	if err := poll.SleepFor(ctx, fault.Duration); err != nil {
		return err
	}
	addition := &replicationpb.ChangeMembershipRequest_Add{Name: name, Address: r.environment.processes[name].Address}
	return r.changeMembership(ctx, &replicationpb.ChangeMembershipRequest{
		Change: &replicationpb.ChangeMembershipRequest_Add_{Add: addition},
	})
}

func (r *run) changeMembership(ctx context.Context, request *replicationpb.ChangeMembershipRequest) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.HealTimeout)
	defer cancel()
	_, err := router.CallMethod(ctx, r.Router, ids.ControlGroup,
		replicationpb.NewCoordinatorAdminClient, replicationpb.CoordinatorAdminClient.ChangeMembership, request)
	return err
}
