package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// putUntilRefused calls put until it returns expected, at most maxCount times.
func putUntilRefused(t *testing.T, expected error, maxCount int, put func() error) {
	t.Helper()
	var err error
	for range maxCount {
		if err = put(); errors.Is(err, expected) {
			return
		}
	}
	t.Fatalf("upload %d returned %v, expected %v", maxCount, err, expected)
}

func TestRepairHasRoomAfterARegionOfANearlyFullFleetIsLost(t *testing.T) {
	t.Parallel()
	const nodeCount, allocation, objectSize, meanHealth = 84, 16 << 20, 232 << 10, 56
	cluster := devtest.Start(t, devtest.NewShape(nodeCount), map[string]string{
		"repair.background_threshold": "0", "node.minimum_free_space": "256KiB", "repair.paused": "true",
	})
	setAllocations(t, cluster, 0, fmt.Sprint(allocation))
	var capacity int64
	devtest.WaitUntil(t, func(ctx context.Context) error {
		members, err := cluster.Admin.ListMembers(ctx)
		capacity = 0
		for _, member := range members {
			if member.Heartbeat == nil || member.Heartbeat.FreeBytes > allocation {
				return fmt.Errorf("node %d has not reported its new allocation", member.Alias)
			}
			capacity += member.Heartbeat.FreeBytes
		}
		return err
	})
	objectCount := int(capacity * 80 / 100 / (objectSize * meanHealth / ids.RequiredPieces))
	bucket := newAgedBucket(t, cluster, objectSize, objectCount, workload.HealthRange{Min: 52, Max: 60})
	waitForNamedAlert(t, cluster, "repair_space_low")

	waitForOfflineCount(t, cluster, killRegions(t, cluster, "region-0"))
	// Uploads take all the space that they can get before repair starts.
	content := make([]byte, objectSize)
	uploadCount := 0
	putUntilRefused(t, client.ErrTooFewNodes, objectCount, func() error {
		uploadCount++
		key := fmt.Sprint("late-", uploadCount)
		_, err := cluster.Client.Put(
			t.Context(), "aged", key, bytes.NewReader(content), objectSize, client.PutOptions{},
		)
		return err
	})
	applyAssignments(t, cluster, "repair.paused=false")
	status := waitForScannedStatus(t, cluster, "no injured segment", func(status admin.Status) bool {
		return status.Segments.BelowThreshold == 0
	})
	t.Logf("%d uploads preceded the refusal; repair is %+v", uploadCount, status.Repair)
	bucket.requireAllReadable(t)
}

func TestOverwrittenDataCountsAgainstTheQuotaUntilItIsPurged(t *testing.T) {
	t.Parallel()
	const objectSize = 100_000
	cluster := devtest.Start(t, devtest.NewShape(40), map[string]string{
		"accounting.interval": "1s", "gc.interval": "4s", "gc.trash_retention": "4s",
	})
	newCheckedBucket(t, cluster, "overwritten", objectSize, 0)
	cluster.Run(t, "nimbara", "admin", "account", "limit", devcluster.AccountName, "--quota", "500KB")
	content := make([]byte, objectSize)
	overwrite := func(ctx context.Context) error {
		_, err := cluster.Client.Put(
			ctx, "overwritten", "key", bytes.NewReader(content), objectSize, client.PutOptions{},
		)
		return err
	}
	for range 9 {
		testcheck.RequireNoError(t, overwrite(t.Context()))
	}
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if err := overwrite(ctx); !errors.Is(err, client.ErrQuotaExceeded) {
			return errors.Join(err, errors.New("the overwrite was not refused for the quota"))
		}
		return nil
	})
	devtest.WaitUntil(t, overwrite)
}
