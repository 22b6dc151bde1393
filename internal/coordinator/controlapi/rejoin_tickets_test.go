package controlapi

import (
	"bytes"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestRejoinTicketIsBoundToItsNodeAndCluster(t *testing.T) {
	key := rejoinTicketKey{1}
	id := ids.NodeID{1}
	ticket := key.issueTicket(&controlpb.NodeRecord{Id: id[:], Owner: "first"})
	if owner := key.verifyTicket(id, ticket).GetOwner(); owner != "first" {
		t.Errorf("the ticket has owner %q, expected %q", owner, "first")
	}
	for name, admission := range map[string]*controlpb.NodeAdmission{
		"another node":     key.verifyTicket(ids.NodeID{2}, ticket),
		"another cluster":  rejoinTicketKey{2}.verifyTicket(id, ticket),
		"another owner":    key.verifyTicket(id, bytes.Replace(ticket, []byte("first"), []byte("other"), 1)),
		"truncated ticket": key.verifyTicket(id, ticket[:8]),
	} {
		if admission != nil {
			t.Errorf("%s: the admission is %v, expected nil", name, admission)
		}
	}
}
