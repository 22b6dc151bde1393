package coordinator

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// The test covers the authorization of the call. The handler of OverrideRecovery does not check its caller.
func TestRevokedAdminCannotOverrideAPartitionedCoordinator(t *testing.T) {
	const adminName = "stolen"
	// authorizeOverride returns the decision of a coordinator that has state and no control leader.
	authorizeOverride := func(state *control.State) error {
		access := accessControl{state: state, checkFresh: func() error { return rpcerror.ErrUnavailable }}
		admin := peerauth.Peer{Role: pki.RoleAdmin, Name: adminName}
		admin.IsRevoked = state.IsRevoked(admin.Role, admin.Name)
		return access.checkCertificate(admin, replicationpb.CoordinatorAdmin_OverrideRecovery_FullMethodName)
	}
	cluster := controltest.NewCluster(t, controltest.Options{})
	cluster.SetFollowerPaused(true)
	revocation := &securitypb.Revocation{Role: string(pki.RoleAdmin), Name: adminName}
	_, err := control.Propose(t.Context(), cluster.Group, control.TagSecurity,
		&securitypb.Command{Operation: &securitypb.Command_RevokeCertificate{RevokeCertificate: revocation}})
	testcheck.RequireNoError(t, err)

	errOverrideAuthorized := errors.New("the follower authorizes an override by an admin whose revocation is committed")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "known-12", Symptom: errOverrideAuthorized}, func() error {
		if authorizeOverride(cluster.Follower.State) == nil {
			return errOverrideAuthorized
		}
		return nil
	})

	cluster.SetFollowerPaused(false)
	if authorizeOverride(cluster.Follower.State) == nil {
		t.Error("the follower authorizes the override after it has applied the revocation, expected a refusal")
	}
}
