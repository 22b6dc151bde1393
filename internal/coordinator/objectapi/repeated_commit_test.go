package objectapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ownerCatalog gives bucket N to account N, unless areBucketsDeleted.
type ownerCatalog struct {
	Catalog
	areBucketsDeleted bool
	createdAt         time.Time
}

func (catalog ownerCatalog) ToWallTime(int64) int64 { return catalog.createdAt.UnixNano() }

func (catalog ownerCatalog) GetBucket(id ids.BucketID) *controlpb.Bucket {
	if catalog.areBucketsDeleted {
		return nil
	}
	return &controlpb.Bucket{AccountId: uint64(id)}
}

// denyingAuthorizer authenticates account 1 and denies every bucket.
type denyingAuthorizer struct{ denial error }

func (denyingAuthorizer) Authenticate(context.Context) (controlapi.Identity, error) {
	return controlapi.Identity{Account: &controlpb.Account{Id: 1}}, nil
}

func (authorizer denyingAuthorizer) AuthorizeBucket(
	context.Context, ids.BucketID, controlapi.Access,
) (controlapi.Identity, error) {
	return controlapi.Identity{}, authorizer.denial
}

func TestDeniedRepetitionGetsTheFirstResult(t *testing.T) {
	for denial, areBucketsDeleted := range map[error]bool{
		controlerror.ErrRateLimited: false, rpcerror.ErrUnauthenticated: false, controlerror.ErrBucketNotFound: true,
	} {
		f := newFixture(t, 140)
		deletion := &pb.DeleteObjectsRequest{
			BucketId: 1, Objects: []*pb.ObjectToDelete{{Key: "key"}}, Ticket: f.beginMutation(),
		}
		applied := newCommit(f.storePieces(f.beginSegment(), 0, 80))
		unapplied := newCommit(f.storePieces(f.beginSegment(), 0, 80))
		expectedETag := f.commitObject(applied).GetObject().GetEtag()
		_, err := f.DeleteObjects(t.Context(), deletion)
		f.expectError(err, nil)

		f.config.Authorizer = denyingAuthorizer{denial}
		f.config.Catalog = ownerCatalog{areBucketsDeleted: areBucketsDeleted}
		if etag := f.commitObject(applied).GetObject().GetEtag(); etag != expectedETag {
			t.Errorf("the repetition returned ETag %q, expected %q", etag, expectedETag)
		}
		response, err := f.DeleteObjects(t.Context(), deletion)
		if err != nil || response.GetOutcomes()[0] != pb.DeleteOutcome_DELETE_OUTCOME_DELETED {
			t.Errorf("the repeated deletion returned %v and %v, expected its first outcome", response, err)
		}
		_, err = f.CommitObject(t.Context(), unapplied)
		f.expectError(err, denial)

		f.config.Authorizer = f
		_, err = f.HeadObject(t.Context(), &pb.HeadObjectRequest{BucketId: 1, Key: "key"})
		f.expectError(err, objecterror.ErrObjectNotFound)
	}
}

func TestRefusalOfACommitStatesItsScope(t *testing.T) {
	deny := func(denial error) func(*fixture) {
		return func(f *fixture) { f.config.Authorizer = denyingAuthorizer{denial} }
	}
	for name, test := range map[string]struct {
		prepare  func(*fixture)
		expected rpcerror.RefusalScope
	}{
		"unavailable":    {deny(rpcerror.ErrUnavailable), rpcerror.AttemptRefused},
		"revoked key":    {deny(rpcerror.ErrUnauthenticated), ""},
		"deleted bucket": {deny(controlerror.ErrBucketNotFound), rpcerror.WriteRefused},
		"deleted bucket and expired result": {func(f *fixture) {
			deny(controlerror.ErrBucketNotFound)(f)
			f.groups.AdvanceTime(24 * time.Hour)
		}, ""},
		"missing permission": {func(f *fixture) {
			f.accessKey = &controlpb.AccessKey{Permissions: []controlpb.Permission{permissionDelete}}
		}, rpcerror.WriteRefused},
		"forbidden overwrite": {func(f *fixture) {
			f.accessKey = &controlpb.AccessKey{Permissions: []controlpb.Permission{permissionWrite}}
		}, rpcerror.WriteRefused},
	} {
		f := newFixture(t, 140)
		f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
		commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
		test.prepare(f)
		_, err := f.CommitObject(t.Context(), commit)
		if actual := rpcerror.GetRefusalScope(rpcerror.ToStatus(err)); err == nil || actual != test.expected {
			t.Errorf("%s: the error %v has the scope %q, expected %q", name, err, actual, test.expected)
		}
	}
}

// decidingAuthorizer decides a bucket's deletion in the second authorization, which follows the first proposal.
type decidingAuthorizer struct {
	Authorizer
	callCount      int
	decideDeletion func() (denial error)
}

func (authorizer *decidingAuthorizer) AuthorizeBucket(
	ctx context.Context, bucket ids.BucketID, access controlapi.Access,
) (controlapi.Identity, error) {
	authorizer.callCount++
	if authorizer.callCount == 2 {
		if denial := authorizer.decideDeletion(); denial != nil {
			return controlapi.Identity{}, denial
		}
	}
	return authorizer.Authorizer.AuthorizeBucket(ctx, bucket, access)
}

func (f *fixture) setSeal(action shardpb.SetSeal_Action) {
	_, err := (&shardService{server: f.Server}).SetBucketSeal(f.t.Context(),
		&shardpb.SetBucketSealRequest{Seal: &shardpb.SetSeal{BucketId: 1, Attempt: 1, Action: action}})
	f.expectError(err, nil)
}

func TestSealedCommitWaitsForTheOutcomeOfTheDeletion(t *testing.T) {
	for denial, expectedError := range map[error]error{
		nil:                            nil,
		controlerror.ErrRateLimited:    nil,
		controlerror.ErrBucketNotFound: controlerror.ErrBucketNotFound,
		rpcerror.ErrUnauthenticated:    rpcerror.ErrUnauthenticated,
	} {
		f := newFixture(t, 140)
		commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
		f.setSeal(shardpb.SetSeal_ACTION_SEAL)
		f.config.Authorizer = &decidingAuthorizer{Authorizer: f, decideDeletion: func() error {
			f.setSeal(shardpb.SetSeal_ACTION_UNSEAL)
			return denial
		}}
		_, err := f.CommitObject(t.Context(), commit)
		f.expectError(err, expectedError)
	}
}

func TestCommitThatWasRefusedAsSealedNeverTakesEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 140)
		commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
		f.setSeal(shardpb.SetSeal_ACTION_SEAL)
		_, err := f.CommitObject(t.Context(), commit)
		f.expectError(err, objecterror.ErrBucketSealed)
		f.setSeal(shardpb.SetSeal_ACTION_UNSEAL)
		_, err = f.CommitObject(t.Context(), commit)
		f.expectError(err, objecterror.ErrBucketSealed)
	})
}

func TestSealedCommitHasTheDateOfItsLastProposal(t *testing.T) {
	f := newFixture(t, 140)
	commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
	f.setSeal(shardpb.SetSeal_ACTION_SEAL)
	var replacedUnixNanos int64
	f.config.Authorizer = &decidingAuthorizer{Authorizer: f, decideDeletion: func() error {
		f.setSeal(shardpb.SetSeal_ACTION_UNSEAL)
		replaced := f.commitObject(newCommit(f.storePieces(f.beginSegment(), 0, 80)))
		replacedUnixNanos = replaced.GetObject().GetModifiedUnixNanos()
		return nil
	}}
	if unixNanos := f.commitObject(commit).GetObject().GetModifiedUnixNanos(); unixNanos < replacedUnixNanos {
		t.Errorf("the date is %d, expected at least that of the replaced version, %d", unixNanos, replacedUnixNanos)
	}
}
