package controlapi_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestRevocationIsNotAcknowledgedWhileACoordinatorAcceptsTheKey(t *testing.T) {
	for name, revokeAccess := range map[string]func(context.Context, *admin.Client, string) error{
		"revocation": func(ctx context.Context, operator *admin.Client, accessKey string) error {
			return operator.RevokeKey(ctx, accessKey)
		},
		"suspension": func(ctx context.Context, operator *admin.Client, _ string) error {
			_, err := operator.UpdateAccount(ctx, "acme", admin.AccountChanges{Suspended: new(true)})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, controltest.Options{})
			key := f.createCustomer("acme")
			f.SetFollowerPaused(true)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := revokeAccess(ctx, f.operator, key.AccessKey); err == nil {
				t.Fatal("the command succeeded before the follower applied it, expected a timeout")
			}
			f.SetFollowerPaused(false)
			expectError(t, "the repeated command", revokeAccess(t.Context(), f.operator, key.AccessKey), nil)
			if _, err := f.Follower.Server.GetAuthorizer().Authenticate(f.newContext(key)); err == nil {
				t.Error("the follower accepted the key, expected a refusal")
			}
		})
	}
}

func TestWaitForAllCoordinatorsNamesThoseThatLag(t *testing.T) {
	f := newFixture(t, controltest.Options{})
	f.SetFollowerPaused(true)
	_, err := f.operator.CreateAccount(t.Context(), "acme", admin.AccountLimits{})
	expectError(t, "CreateAccount", err, nil)
	var names []string
	testcheck.WaitForSuccess(t, time.Minute, 10*time.Millisecond, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		names, err = f.Leader.Server.WaitForAllCoordinators(ctx)
		if errors.Is(err, rpcerror.ErrUnavailable) {
			return err // On a loaded machine, the timeout can precede the member list.
		}
		return nil
	})
	if !slices.Contains(names, "follower") {
		t.Errorf("the unconfirmed coordinators are %q, expected the follower", names)
	}
	f.SetFollowerPaused(false)
	if names, err := f.Leader.Server.WaitForAllCoordinators(t.Context()); len(names) > 0 || err != nil {
		t.Errorf("WaitForAllCoordinators returned %q and %v, expected neither names nor an error", names, err)
	}
}
