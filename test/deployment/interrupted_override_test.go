package deployment

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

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
	bundle, err := config.LoadClientFile(filepath.Join(cluster.directory, "cluster/admin/nimbara.toml"))
	testcheck.RequireNoError(t, err)
	coordinators, err := bundle.NewRouter()
	testcheck.RequireNoError(t, err)
	defer coordinators.Close()
	connection, err := coordinators.GetConnection(t.Context(), "a")
	testcheck.RequireNoError(t, err)

	// The interrupted command has sent only this request.
	request := &replicationpb.OverrideRecoveryRequest{
		ExcludedMembers: []string{"b", "c"}, Epoch: uint64(ids.Incarnation(0).GetNext(time.Now())), IsControlOnly: true,
	}
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, overrideError := replicationpb.NewCoordinatorAdminClient(connection).OverrideRecovery(ctx, request)
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if lock, err := admin.New(coordinators).FetchAccessLock(ctx); lock == nil {
			return errors.Join(errors.New("the override has not locked access"), overrideError, err)
		}
		return nil
	})
	devtest.WaitUntil(t, func(context.Context) error {
		return cluster.newCommand("nimbara admin coordinator override-recovery b c --accept-data-loss").Run()
	})
	requireRefusal(t, cluster.newCommandAs("revoked", "nimbara admin settings"), "access is locked")
	cluster.runCommand("nimbara admin settings")
}
