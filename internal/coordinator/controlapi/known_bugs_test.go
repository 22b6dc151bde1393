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
	bug := testcheck.KnownBug{Name: "rotation-6", ExpectedError: errors.New("the key is accepted after its expiry date")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch _, err := f.Leader.Server.GetAuthorizer().Authenticate(f.newContext(oldKey)); {
		case err == nil:
			return bug.ExpectedError
		case errors.Is(err, rpcerror.ErrUnauthenticated):
			return nil
		default:
			return err
		}
	})
}
