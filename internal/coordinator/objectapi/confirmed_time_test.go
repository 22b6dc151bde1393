package objectapi

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type unconfirmedGroup struct{ replication.Group }

func (unconfirmedGroup) GetConfirmedWallTime() time.Time { return time.Unix(0, 0) }

func TestMutationStatesAnUnconfirmedWallTime(t *testing.T) {
	f := newFixture(t, 0)
	target, err := f.authorizeKeys(t.Context(), 1, []string{"key"}, controlapi.AccessWrite)
	f.expectError(err, nil)
	for group, isConfirmed := range map[replication.Group]bool{target.group: true, unconfirmedGroup{target.group}: false} {
		target.group = group
		issued, _ := f.newTicket(mutationTicket, 0, target)
		mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: &shardpb.DeleteObjects{}}}
		_, err := proposeMutation(t.Context(), target, issued, mutation)
		if err != nil || (mutation.ConfirmedUnixNanos == nil) != isConfirmed {
			t.Errorf("the mutation is %v with error %v, expected a confirmed time only if it differs", mutation, err)
		}
	}
}
