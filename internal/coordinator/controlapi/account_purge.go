package controlapi

import (
	"context"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// purgeDueAccounts runs on the control leader. Each proposal is conditional on the end of the
// account's grace period when it is applied, so a concurrent undelete is safe.
func (server *Server) purgeDueAccounts(ctx context.Context) {
	replica := server.replica
	poll.RunAtEachTick(ctx, resumeInterval, func() {
		for _, account := range replica.state.ListAccountsDueForPurge(replica.group.GetTime()) {
			purge := &controlpb.Command_PurgeAccount{PurgeAccount: &controlpb.PurgeAccount{AccountId: account.Id}}
			if _, err := control.ProposeCore(ctx, replica.group, &controlpb.Command{Operation: purge}); err != nil {
				return // The next tick or the next leader repeats the proposal.
			}
		}
	})
}
