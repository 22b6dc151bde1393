package coordinator

import (
	"log/slog"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/securitypb"
)

func TestCoordinatorThatDeletedItsReplicaKeepsItsGenerationAndRevocations(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	state := control.NewState()
	revocation := &securitypb.Revocation{Role: string(pki.RoleCoordinator), Name: "stolen"}
	_, err := control.Propose(t.Context(), replicationtest.NewGroup(ids.ControlGroup, state), control.TagSecurity,
		&securitypb.Command{Operation: &securitypb.Command_RevokeCertificate{RevokeCertificate: revocation}})
	testcheck.RequireNoError(t, err)
	file := loadCredentialFile(directory, logger)
	file.saveCredentials(state)
	emptyState := control.NewState()
	file.saveCredentials(emptyState)

	// The bundle has been renewed, and its generation is not active yet.
	policy := certificatePolicy{State: emptyState, authorities: pki.Authorities{nil, nil}, file: loadCredentialFile(directory, logger)}
	if err := policy.checkWhileEmpty(peerauth.Peer{Role: pki.RoleCoordinator, Name: "b"}); err != nil || policy.GetRequiredGeneration() != 0 {
		t.Errorf("a peer of the active generation got %v, and generation %d is required, expected nil and 0", err, policy.GetRequiredGeneration())
	}
	if !policy.IsRevoked(pki.RoleCoordinator, "stolen") || policy.IsRevoked(pki.RoleCoordinator, "b") {
		t.Error(`IsRevoked is wrong, expected it to hold only for "stolen"`)
	}
}
