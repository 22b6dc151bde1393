package controlapi_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// The replicated clock of the fixture stands still, as it does without a control leader.
func TestKeyExpiresByTheWallClockToo(t *testing.T) {
	const grace = 10 * time.Millisecond
	f := newFixture(t, controltest.Options{})
	oldKey := f.createCustomer("acme")
	controltest.Must(f.operator.RotateKey(t.Context(), oldKey.AccessKey, grace))
	expiresAt := time.Now().Add(grace)
	testcheck.WaitUntil(t, "the grace has ended by the wall clock", func() bool { return time.Now().After(expiresAt) })
	if _, err := f.Leader.Server.GetAuthorizer().Authenticate(f.newContext(oldKey)); !errors.Is(err, rpcerror.ErrUnauthenticated) {
		t.Errorf("Authenticate returned %v after the expiry date, expected %v", err, rpcerror.ErrUnauthenticated)
	}
}
