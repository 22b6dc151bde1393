package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// BenchmarkVersionsOfOneKey compares the reads of a key with few and with many versions or delete markers.
func BenchmarkVersionsOfOneKey(b *testing.B) {
	shape := devtest.NewShape(42)
	shape.ShardCount = 128
	cluster := devtest.Start(b, shape, nil).Client
	for _, history := range []keyHistory{
		{cluster: cluster, bucket: "1-version", count: 1},
		{cluster: cluster, bucket: "100000-versions", count: 100_000},
		{cluster: cluster, bucket: "100000-markers", count: 100_000, hasMarkers: true},
	} {
		b.Run(history.bucket, func(b *testing.B) {
			oldestID := history.createVersions(b)
			history.measureReads(b, oldestID)
			history.deleteVersions(b)
		})
	}
}

// keyHistory is a bucket whose key "key" has count versions. With hasMarkers, all but the oldest are delete markers.
type keyHistory struct {
	cluster    *client.Client
	bucket     string
	count      int
	hasMarkers bool
}

func (history keyHistory) createVersions(b *testing.B) (oldestID string) {
	ctx, cluster := b.Context(), history.cluster
	_, err := cluster.CreateBucket(ctx, history.bucket)
	testcheck.RequireNoError(b, err)
	startTime := time.Now()
	testcheck.RequireNoError(b, cluster.SetVersioning(ctx, history.bucket, client.VersioningEnabled))
	b.Logf("enabled in %s", time.Since(startTime))
	oldest, err := cluster.Put(ctx, history.bucket, "key", strings.NewReader(""), 0, client.PutOptions{})
	testcheck.RequireNoError(b, err)
	var writes errgroup.Group
	writes.SetLimit(128)
	startTime = time.Now()
	for range history.count - 1 {
		writes.Go(func() error {
			if history.hasMarkers {
				return cluster.Delete(ctx, history.bucket, "key", client.Conditions{})
			}
			_, err := cluster.Put(ctx, history.bucket, "key", strings.NewReader(""), 0, client.PutOptions{})
			return err
		})
	}
	testcheck.RequireNoError(b, writes.Wait())
	b.Logf("written in %s", time.Since(startTime))
	return oldest.VersionID
}

func (history keyHistory) measureReads(b *testing.B, oldestID string) {
	ctx, cluster := b.Context(), history.cluster
	measureRead := func(name string, read func() (isCorrect bool, err error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if isCorrect, err := read(); err != nil || !isCorrect {
					b.Fatalf("the read returned an unexpected result, with error %v", err)
				}
			}
		})
	}
	measureRead("head", func() (bool, error) {
		_, err := cluster.Head(ctx, history.bucket, "key")
		if errors.Is(err, client.ErrObjectNotFound) {
			return history.hasMarkers, nil
		}
		return !history.hasMarkers, err
	})
	measureRead("head_oldest", func() (bool, error) {
		object, _, err := cluster.HeadVersion(ctx, history.bucket, "key", oldestID, 0)
		return object.VersionID == oldestID, err
	})
	measureRead("list", func() (bool, error) {
		page, err := cluster.List(ctx, history.bucket, client.ListOptions{})
		return (len(page.Objects) == 0) == history.hasMarkers, err
	})
	measureRead("list_versions", func() (bool, error) {
		page, err := cluster.ListVersions(ctx, history.bucket, client.ListOptions{}, "")
		return len(page.Versions) == min(history.count, client.MaxListLimit), err
	})
}

func (history keyHistory) deleteVersions(b *testing.B) {
	ctx, cluster := b.Context(), history.cluster
	startTime := time.Now()
	for page, err := range cluster.ListVersionPages(ctx, history.bucket, client.ListOptions{}) {
		testcheck.RequireNoError(b, err)
		var deletions []client.Deletion
		for _, version := range page.Versions {
			deletions = append(deletions, client.Deletion{Key: version.Key, VersionID: version.VersionID})
		}
		results, err := cluster.DeleteMany(ctx, history.bucket, deletions)
		testcheck.RequireNoError(b, errors.Join(append(results, err)...))
	}
	b.Logf("listed and deleted in %s", time.Since(startTime))
	testcheck.RequireNoError(b, cluster.DeleteBucket(ctx, history.bucket))
}
