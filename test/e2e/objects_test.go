package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

const checkedConcurrency = 8

// checkedBucket is a bucket whose reads through S3 are compared with a model.
type checkedBucket struct {
	*workload.Objects
	gateway *s3client.Client
}

// newCheckedBucket creates a bucket and uploads objectCount objects through S3.
func newCheckedBucket(t *testing.T, cluster *devtest.Cluster, name string, objectSize, objectCount int) checkedBucket {
	t.Helper()
	endpoints, err := cluster.ListEndpoints()
	testcheck.RequireNoError(t, err)
	gateway := s3client.New(endpoints[0], cluster.GetCredentials().AccessKey, cluster.GetCredentials().SecretKey)
	t.Cleanup(gateway.Close)
	testcheck.RequireNoError(t, gateway.CreateBucket(t.Context(), name))
	objects, err := workload.NewObjects(name, objectSize)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, workload.ForEachIndex(objectCount, checkedConcurrency, func(int) error {
		return objects.Put(t.Context(), gateway, objects.AddKey())
	}))
	return checkedBucket{objects, gateway}
}

func (bucket checkedBucket) requireAllReadable(t *testing.T) {
	t.Helper()
	if result := bucket.CheckAll(t.Context(), bucket.gateway, checkedConcurrency); result.FirstError != nil {
		t.Fatalf("%d objects are lost and %d wrong, expected none: %v",
			result.LostCount, result.WrongCount, result.FirstError)
	}
}

func formatNodeNames(firstIndex, endIndex int) (names []string) {
	for index := firstIndex; index < endIndex; index++ {
		names = append(names, fmt.Sprintf("node-%d", index))
	}
	return names
}

func killRegions(t *testing.T, cluster *devtest.Cluster, regions ...string) (nodeCount int) {
	t.Helper()
	names, err := cluster.ListNames(func(process devcluster.Process) bool {
		return slices.Contains(regions, process.Region)
	})
	testcheck.RequireNoError(t, errors.Join(err, cluster.Kill(names...)))
	return len(names)
}

func waitForOfflineCount(t *testing.T, cluster *devtest.Cluster, expectedCount int) {
	t.Helper()
	devtest.WaitUntil(t, func(ctx context.Context) error {
		members, err := cluster.Admin.ListMembers(ctx)
		members = slices.DeleteFunc(members, func(member admin.Member) bool {
			return !member.Facts.HasAny(fleet.Offline)
		})
		if err == nil && len(members) != expectedCount {
			err = fmt.Errorf("%d nodes are offline, expected %d", len(members), expectedCount)
		}
		return err
	})
}

// runVerify returns the output of "admin verify", whose exit status also reports damage.
func runVerify(t *testing.T, cluster *devtest.Cluster) (report verify.Report) {
	t.Helper()
	output, runError := cluster.NewCommand(t, "nimbara", "admin", "verify", "--json").Output()
	if err := json.Unmarshal(output, &report); err != nil {
		t.Fatalf("admin verify printed %q and returned %v, expected a report", output, runError)
	}
	return report
}
