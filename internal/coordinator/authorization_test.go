package coordinator

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/replicationpb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

func newLockedAccess(t *testing.T, lock *securitypb.AccessLock) accessControl {
	state := control.NewState()
	_, err := control.Propose(t.Context(), replicationtest.NewGroup(ids.ControlGroup, state), control.TagSecurity,
		&securitypb.Command{Operation: &securitypb.Command_LockAccess{LockAccess: lock}})
	testcheck.RequireNoError(t, err)
	return accessControl{
		state:            state,
		certificates:     certificatePolicy{state, pki.Authorities{nil}, &credentialFile{}},
		checkFresh:       func() error { return nil },
		isAdmittedByPeer: func(name string) bool { return name == "admitted" },
	}
}

func TestCertificatesAreRefusedWhileARevocationMayBeMissing(t *testing.T) {
	stale := accessControl{state: control.NewState(), checkFresh: func() error { return rpcerror.ErrUnavailable }}
	stale.certificates = certificatePolicy{stale.state, pki.Authorities{nil}, &credentialFile{}}
	locked := newLockedAccess(t, &securitypb.AccessLock{AdminName: "new", CoordinatorNames: []string{"a"}})
	unavailable := rpcerror.ErrUnavailable
	lockError := controlerror.ErrAccessLocked
	for _, call := range []struct {
		role                    pki.Role
		name, method            string
		staleError, lockedError error
	}{
		{pki.RoleAdmin, "new", replicationpb.CoordinatorAdmin_DumpGroup_FullMethodName, unavailable, nil},
		{pki.RoleAdmin, "a", replicationpb.CoordinatorAdmin_DumpGroup_FullMethodName, unavailable, lockError},
		{pki.RoleAdmin, "old", replicationpb.CoordinatorAdmin_OverrideRecovery_FullMethodName, nil, lockError},
		{pki.RoleViewer, "new", securitypb.Security_GetAccessLock_FullMethodName, unavailable, lockError},
		{pki.RoleWorker, "new", controlpb.Fleet_WatchFleet_FullMethodName, unavailable, lockError},
		{pki.RoleGateway, "a", controlpb.Credentials_GetCredential_FullMethodName, unavailable, lockError},
		{pki.RoleCoordinator, "a", controlpb.ControlPeer_ForwardCommand_FullMethodName, nil, nil},
		{pki.RoleCoordinator, "old", controlpb.ControlPeer_ForwardCommand_FullMethodName, nil, lockError},
		{pki.RoleCoordinator, "old", replicationpb.Replication_Exchange_FullMethodName, nil, lockError},
		{pki.RoleCoordinator, "admitted", replicationpb.Replication_Exchange_FullMethodName, nil, nil},
		{pki.RoleCoordinator, "admitted", controlpb.ControlPeer_ForwardCommand_FullMethodName, nil, lockError},
		{pki.RoleAdmin, "admitted", replicationpb.CoordinatorAdmin_OverrideRecovery_FullMethodName, nil, lockError},
		{pki.RoleCoordinator, "old", clusterpb.Fencing_ExchangeIdentity_FullMethodName, nil, nil},
	} {
		client := peerauth.Peer{Role: call.role, Name: call.name}
		if err := stale.checkCertificate(client, call.method); !errors.Is(err, call.staleError) {
			t.Errorf("a stale coordinator returned %v for %+v, expected staleError", err, call)
		}
		if err := locked.checkCertificate(client, call.method); !errors.Is(err, call.lockedError) {
			t.Errorf("a locked coordinator returned %v for %+v, expected lockedError", err, call)
		}
	}
}

func TestEarlierGenerationIsUnavailableOnlyWhileTheReplicaIsEmpty(t *testing.T) {
	filled := newLockedAccess(t, &securitypb.AccessLock{CoordinatorNames: []string{"a"}})
	empty := filled
	empty.state = control.NewState()
	for _, method := range []string{
		replicationpb.Replication_Exchange_FullMethodName, clusterpb.Fencing_ExchangeIdentity_FullMethodName,
	} {
		for _, test := range []struct {
			access     accessControl
			generation ids.SecretsGeneration
			expected   error
		}{{empty, 0, rpcerror.ErrUnavailable}, {empty, 1, nil}, {filled, 0, nil}} {
			test.access.certificates = certificatePolicy{test.access.state, pki.Authorities{nil, nil}, &credentialFile{}}
			client := peerauth.Peer{Role: pki.RoleCoordinator, Name: "a", Generation: test.generation}
			if err := test.access.checkCertificate(client, method); !errors.Is(err, test.expected) {
				t.Errorf("%s at applied index %d returned %v for generation %d, expected %v",
					method, test.access.state.GetAppliedIndex(), err, test.generation, test.expected)
			}
		}
	}
}
