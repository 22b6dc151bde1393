package deployment

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/router"

	"github.com/nimbara/nimbara/internal/auth/overrideauth"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

func TestRepeatedOverrideLocksOutTheOtherAdmins(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.stopService("b")
	cluster.stopService("c")
	coordinators := cluster.newRouterAs("cluster/admin")
	connection, err := coordinators.GetConnection(t.Context(), "a")
	testcheck.RequireNoError(t, err)

	// The interrupted command has sent only this request.
	request := &replicationpb.OverrideRecoveryRequest{
		ExcludedMembers: []string{"b", "c"}, Epoch: uint64(ids.Incarnation(0).GetNext(time.Now())), IsControlOnly: true,
	}
	authority, err := clustersetup.LoadAuthority(filepath.Join(cluster.directory, "cluster"))
	testcheck.RequireNoError(t, err)
	devtest.WaitUntil(t, func(ctx context.Context) error {
		ctx, err := overrideauth.SignRequest(ctx, authority.GetKeyPair(), "a", request)
		testcheck.RequireNoError(t, err)
		_, overrideError := replicationpb.NewCoordinatorAdminClient(connection).OverrideRecovery(ctx, request)
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if lock, err := admin.New(coordinators).FetchAccessLock(ctx); lock == nil {
			return errors.Join(errors.New("the override has not locked access"), overrideError, err)
		}
		return nil
	})
	requireRefusal(t, cluster.newCommand("nimbara admin access unlock --yes"), "the override was interrupted")
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommand("nimbara admin coordinator override-recovery b c --accept-data-loss").Run()
	})
	requireRefusal(t, cluster.newCommandAs("revoked", "nimbara admin settings"), "access is locked")
	cluster.runCommand("nimbara admin settings")
}

// newRouterAs returns a router with the bundle in bundleDirectory.
func (site *site) newRouterAs(bundleDirectory string) *router.Router {
	bundle, err := config.LoadClientFile(filepath.Join(site.directory, bundleDirectory, "nimbara.toml"))
	testcheck.RequireNoError(site.t, err)
	coordinators, err := bundle.NewRouter()
	testcheck.RequireNoError(site.t, err)
	site.t.Cleanup(func() { _ = coordinators.Close() })
	return coordinators
}

func TestRevokedAdminCannotOverrideACoordinatorThatLacksTheRevocation(t *testing.T) {
	t.Parallel()
	cluster := startRevocationSite(t, "a", "b", "c")
	cluster.stopService("a")
	// The command commits the revocation, and then times out while it waits for a.
	devtest.WaitUntil(t, func(context.Context) error {
		_ = cluster.newCommand("nimbara admin certificate revoke --role admin --name revoked --timeout 2s").Run()
		output, _ := cluster.newCommandAs("revoked", "nimbara admin settings").CombinedOutput()
		if !strings.Contains(string(output), "is revoked") {
			return fmt.Errorf("the revoked admin received %.100q, expected a refusal", output)
		}
		return nil
	})
	cluster.stopService("b")
	cluster.stopService("c")
	cluster.startService("coordinator", "a", cluster.hosts["a"])

	request := &replicationpb.OverrideRecoveryRequest{ExcludedMembers: []string{"b", "c"}}
	connection, err := cluster.newRouterAs("revoked").GetConnection(t.Context(), "a")
	testcheck.RequireNoError(t, err)
	_, err = replicationpb.NewCoordinatorAdminClient(connection).OverrideRecovery(t.Context(), request)
	if err == nil || !strings.Contains(err.Error(), "needs a signature") {
		t.Errorf("OverrideRecovery returned %v, expected a refusal for the missing signature", err)
	}
	override := cluster.newCommandAs("revoked", "nimbara admin coordinator override-recovery b c --accept-data-loss")
	requireRefusal(t, override, "needs the cluster's secrets")
}
