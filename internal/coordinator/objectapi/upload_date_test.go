package objectapi

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestUploadDateFollowsTheCreationOfItsBucket(t *testing.T) {
	f := newFixture(t, 140)
	now := f.groups.GetGroup(ids.ShardID(0).Group()).GetWallTime()
	createdAt := now.Add(-time.Minute)
	f.config.Catalog = ownerCatalog{createdAt: createdAt}
	commit := newCommit(f.storePieces(f.beginSegment(), 0, ids.TotalPieces))
	commit.StartedUnixNanos = createdAt.Add(-time.Minute).UnixNano()
	date := time.Unix(0, f.commitObject(commit).GetObject().GetUploadDateUnixNanos())
	if date.Unix() <= createdAt.Unix() || !date.Before(now) {
		t.Errorf("the date is %s, expected one between the creation at %s and the commit", date, createdAt)
	}
}
