package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	pb "github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func TestRefusedChangeCreatesNoBucket(t *testing.T) {
	control := newFixture(t, 0)
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	lock := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_ObjectLock{ObjectLock: &metadatapb.ObjectLock{}}}
	control.expectResult(controlerror.ErrInvalidBucketState,
		&pb.CreateBucket{AccountId: accountID, Name: "vault", Changes: []*metadatapb.BucketChange{lock}})
	if bucket := control.state.FindBucket("vault"); bucket != nil {
		t.Errorf("the bucket is %v, expected none", bucket)
	}
}

func TestPropertiesOfOneAccountHaveASizeLimit(t *testing.T) {
	control := newFixture(t, 0)
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	newChange := func(size int) *metadatapb.BucketChange {
		rules := []*metadatapb.LifecycleRule{{Prefix: strings.Repeat("a", size)}}
		return &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Lifecycle{Lifecycle: &metadatapb.Lifecycle{Rules: rules}}}
	}
	largeChange := newChange(objectlimit.MaxBucketChangeSize - 100)
	var bucketID uint64
	for index := range maxPropertiesSize / objectlimit.MaxBucketChangeSize {
		bucketID = control.expectResult(nil, &pb.CreateBucket{AccountId: accountID, Name: fmt.Sprint("bucket-", index)})
		control.expectResult(nil, &pb.ConfigureBucket{BucketId: bucketID, Change: largeChange})
	}
	control.expectResult(nil, &pb.ConfigureBucket{BucketId: bucketID, Change: largeChange})
	otherID := control.expectResult(nil, &pb.CreateBucket{AccountId: accountID, Name: "other"})
	control.expectResult(rpcerror.ErrInvalidArgument, &pb.ConfigureBucket{BucketId: otherID, Change: largeChange})
	control.expectResult(nil, &pb.ConfigureBucket{BucketId: bucketID, Change: newChange(0)})
	control.expectResult(nil, &pb.ConfigureBucket{BucketId: otherID, Change: largeChange})
}

func TestChangeOfABucketMeasuresNoOtherBucket(t *testing.T) {
	control := newFixture(t, 0)
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	tags := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Tags{
		Tags: &metadatapb.BucketTags{Tags: map[string]string{"name": "value"}},
	}}
	var bucketID uint64
	for index := range 100 {
		creation := &pb.CreateBucket{AccountId: accountID, Name: fmt.Sprint("bucket-", index), Changes: []*metadatapb.BucketChange{tags}}
		bucketID = control.expectResult(nil, creation)
	}
	buckets := &control.state.buckets
	change := &Change{state: control.state}
	// The measurement of a map allocates.
	allocationCount := testing.AllocsPerRun(10, func() { _ = change.checkPropertiesSize(buckets.get(bucketID), 0) })
	if allocationCount >= 50 {
		t.Errorf("the check allocates %v times, expected no allocation for each of 100 buckets", allocationCount)
	}
	control.expectResult(nil, &pb.ConfigureBucket{BucketId: bucketID, Change: tags})
	bucketSize := buckets.getSize(buckets.get(bucketID))
	buckets.remove(control.group.CloneStore(), buckets.get(bucketID))
	if size := buckets.getOwnedSize(accountID); size != 99*bucketSize {
		t.Errorf("the account has %d bytes after a removal, expected %d", size, 99*bucketSize)
	}
	control.reloadState()
	if size := control.state.buckets.getOwnedSize(accountID); size != 100*bucketSize {
		t.Errorf("the account has %d bytes after a load, expected %d", size, 100*bucketSize)
	}
}

func TestSearchForPendingWorkVisitsNoSettledBucket(t *testing.T) {
	control := newFixture(t, 0)
	accountID := control.expectResult(nil, &pb.CreateAccount{Name: "acme"})
	enabling := &metadatapb.BucketChange{
		Part: &metadatapb.BucketChange_Versioning{Versioning: metadatapb.Versioning_VERSIONING_ENABLED},
	}
	var bucketID uint64
	for _, name := range []string{"pending", "settled"} {
		bucketID = control.expectResult(nil, &pb.CreateBucket{AccountId: accountID, Name: name})
		control.expectResult(nil, &pb.ConfigureBucket{BucketId: bucketID, Change: enabling})
	}
	revision := control.state.FindBucket("settled").GetConfiguration().GetRevision()
	control.expectResult(nil, &pb.ConfirmBucketConfiguration{BucketId: bucketID, Revision: revision})
	state := control.state
	// A pass over all buckets would fail at this record.
	state.buckets.byKey[bucketID] = nil
	defer func(settled *pb.Bucket) { state.buckets.byKey[bucketID] = settled }(state.FindBucket("settled"))
	found := slices.Concat(state.ListBucketsWithPendingConfiguration(), state.ListBucketsInDeletion(),
		state.ListBucketsWithPendingLock(0), state.ListBucketsWithLifecycle())
	if len(found) != 1 || found[0].GetName() != "pending" {
		t.Errorf("the searches found %v, expected only the pending bucket", found)
	}
}
