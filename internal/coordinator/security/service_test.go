package security

import (
	"context"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	pb "github.com/nimbara/nimbara/proto/securitypb"
)

func TestOnlyAnAdminsRevocationNeedsEveryCoordinator(t *testing.T) {
	state := control.NewState()
	service := &Service{
		State:                  state,
		Group:                  replicationtest.NewGroup(ids.ControlGroup, state),
		ListConnectedNames:     func(pki.Role) []string { return nil },
		WaitForAllCoordinators: func(context.Context) ([]string, error) { return []string{"partitioned"}, nil },
	}
	expectedErrors := map[pki.Role]error{pki.RoleAdmin: controlerror.ErrRevocationIncomplete, pki.RoleWorker: nil}
	for role, expected := range expectedErrors {
		_, err := service.RevokeCertificate(t.Context(), &pb.Revocation{Role: string(role), Name: "stolen"})
		if !errors.Is(err, expected) {
			t.Errorf("revoking role %s returned %v, expected %v", role, err, expected)
		}
		if !state.IsRevoked(role, "stolen") {
			t.Errorf("role %s is not revoked, expected a committed revocation", role)
		}
	}
}

func TestCoordinatorsRevocationNeedsACurrentMajority(t *testing.T) {
	group := replication.GroupStatus{Voters: []string{"a", "b", "stopped"}, CurrentVoters: []string{"a", "b"}}
	service := &Service{
		State:      control.NewState(),
		ListGroups: func() []replication.GroupStatus { return []replication.GroupStatus{group} },
	}
	for name, isAccepted := range map[string]bool{"a": false, "stopped": true} {
		if err := service.checkRevocation(peerauth.Peer{}, pki.RoleCoordinator, name); (err == nil) != isAccepted {
			t.Errorf("the revocation of %s returned %v, expected acceptance to be %t", name, err, isAccepted)
		}
	}
}
