package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/overrideauth"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/proto/replicationpb"
)

func reissueAdminCertificate(t *testing.T, cluster *devtest.Cluster, issuedAt time.Time) {
	authority, err := clustersetup.LoadAuthority(cluster.Directory)
	testcheck.RequireNoError(t, err)
	issuer := pki.KeyPair{CertificatePEM: []byte(authority.CertificatePEM), KeyPEM: []byte(authority.KeyPEM)}
	pair, err := pki.IssueCertificate(issuer, pki.RoleAdmin, "admin", issuedAt)
	testcheck.RequireNoError(t, err)
	path := filepath.Join(filepath.Dir(cluster.GetClientConfigPath()), clustersetup.CertificateFileName)
	testcheck.RequireNoError(t, atomicfile.Write(path, slices.Concat(pair.CertificatePEM, pair.KeyPEM)))
}

// overrideControlGroup executes only the first step of "override-recovery".
func overrideControlGroup(t *testing.T, cluster *devtest.Cluster, survivor string, excludedNames []string) {
	authority, err := clustersetup.LoadAuthority(cluster.Directory)
	testcheck.RequireNoError(t, err)
	devtest.WaitUntil(t, func(ctx context.Context) error {
		connection, err := cluster.Router.GetConnection(ctx, survivor)
		if err != nil {
			return err
		}
		request := &replicationpb.OverrideRecoveryRequest{ExcludedMembers: excludedNames, IsControlOnly: true}
		ctx, err = overrideauth.SignRequest(ctx, authority.GetKeyPair(), survivor, request)
		testcheck.RequireNoError(t, err)
		if _, err := replicationpb.NewCoordinatorAdminClient(connection).OverrideRecovery(ctx, request); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := cluster.Client.ListBuckets(ctx); !errors.Is(err, controlerror.ErrAccessLocked) {
			return fmt.Errorf("ListBuckets returned %w, expected the access lock", err)
		}
		return nil
	})
}

func TestInterruptedOverrideIsRepeatedWithAnOldAdminBundle(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.NewShape(ids.MinimumCommitPieces), nil)
	reissueAdminCertificate(t, cluster, time.Now().AddDate(0, -1, 0))
	testcheck.RequireNoError(t, cluster.Kill("coordinator-2"))
	// With two members, the survivor has every acknowledged entry.
	bucket := newCheckedBucket(t, cluster, "interrupted", 1000, 5)
	// The restart ends all of the survivor's leaderships.
	testcheck.RequireNoError(t, cluster.Kill("coordinator-0", "coordinator-1"))
	testcheck.RequireNoError(t, cluster.Start("coordinator-0"))
	excludedNames := []string{"coordinator-1", "coordinator-2"}
	overrideControlGroup(t, cluster, "coordinator-0", excludedNames)

	// The first run overrides the shards, and the second finds a leader in every group.
	for runIndex := range 2 {
		arguments := append([]string{"override-recovery", "--accept-data-loss"}, excludedNames...)
		if output := runCoordinatorAdmin(t, cluster, arguments...); !strings.Contains(string(output), "access unlock") {
			t.Errorf("run %d printed %q, expected the instruction to unlock access", runIndex, output)
		}
	}
	cluster.Run(t, "nimbara", "admin", "access", "unlock", "--yes")
	waitForOfflineCount(t, cluster, 0)
	bucket.requireAllReadable(t)
}
