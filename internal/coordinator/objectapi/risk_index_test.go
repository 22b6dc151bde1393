package objectapi

import (
	"fmt"
	"maps"
	"testing"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestAtRiskPagesListEachInjuredObjectOnce(t *testing.T) {
	const threshold = 52
	f := newFixture(t, 140)
	f.config.Catalog = control.NewState()
	expected := map[string]uint32{}
	for index := range maxPageObjects + 100 {
		key, health := fmt.Sprintf("key-%d", index), 45+index%10
		begun, err := f.BeginSegment(t.Context(), &metadatapb.BeginSegmentRequest{BucketId: 1, Key: key, MaxSize: 2000})
		f.expectError(err, nil)
		commit := newCommit(f.storePieces(begun, 0, health))
		commit.Key = key
		if f.commitObject(commit); health < threshold {
			expected[key] = uint32(health)
		}
	}
	// With two services, the second page meets no cached index, as after a failover.
	first, second := &inspectionService{server: f.Server}, &inspectionService{server: f.Server}
	for _, services := range [][]*inspectionService{{first, first}, {first, second}} {
		actual, listedCount := map[string]uint32{}, 0
		var cursor []byte
		for _, service := range services {
			page, err := service.FindAtRiskObjects(
				t.Context(), &shardpb.FindAtRiskObjectsRequest{HealthThreshold: threshold, Cursor: cursor},
			)
			f.expectError(err, nil)
			for _, object := range page.GetObjects() {
				actual[object.GetKey()] = object.GetMinHealth()
				listedCount++
			}
			cursor = page.GetNextCursor()
		}
		if len(cursor) > 0 || listedCount != len(expected) || !maps.Equal(actual, expected) {
			t.Fatalf(
				"two pages listed %d objects and ended at cursor %x, expected the %d injured ones with their health",
				listedCount, cursor, len(expected),
			)
		}
	}
}

type namedAccountCatalog struct{ Catalog }

func (namedAccountCatalog) GetAccount(id ids.AccountID) *controlpb.Account {
	return &controlpb.Account{Name: fmt.Sprint("account-", uint64(id))}
}

func TestAtRiskReportCountsUnfinishedUploads(t *testing.T) {
	f := newFixture(t, 140)
	for index, health := range []int{40, 80} {
		streamID := make([]byte, idSize)
		streamID[0] = byte(index)
		_, err := f.CommitSegment(t.Context(), &metadatapb.CommitSegmentRequest{
			BucketId: 1, Key: "key", StreamId: streamID, Segment: f.storePieces(f.beginSegment(), 0, health),
		})
		f.expectError(err, nil)
	}
	f.config.Catalog = namedAccountCatalog{f.config.Catalog}
	service := &inspectionService{server: f.Server}
	page, err := service.FindAtRiskObjects(t.Context(), &shardpb.FindAtRiskObjectsRequest{HealthThreshold: 52})
	f.expectError(err, nil)
	if page.GetAtRiskUploadCount() != 1 || page.GetLostUploadCount() != 0 {
		t.Errorf("the page is %v, expected 1 upload at risk and none lost", page)
	}
	if accounts := page.GetAccountUploads(); len(accounts) != 1 || accounts[0].Account != "account-1" || accounts[0].AtRiskCount != 1 {
		t.Errorf("the uploads by account are %v, expected 1 of account-1", accounts)
	}
}
