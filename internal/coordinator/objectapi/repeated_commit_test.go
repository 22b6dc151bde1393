package objectapi

import (
	"context"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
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
}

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
) (ids.AccountID, error) {
	return 0, authorizer.denial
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

// unsealingCatalog ends an attempt to delete its bucket at its third call.
type unsealingCatalog struct {
	Catalog
	callCount int
	unseal    func()
}

func (catalog *unsealingCatalog) GetBucket(ids.BucketID) *controlpb.Bucket {
	catalog.callCount++
	if catalog.callCount < 3 {
		return &controlpb.Bucket{Phase: controlpb.BucketPhase_BUCKET_PHASE_UNSEALING}
	}
	catalog.unseal()
	return &controlpb.Bucket{}
}

func (f *fixture) setSeal(action shardpb.SetSeal_Action) {
	_, err := (&shardService{server: f.Server}).SetBucketSeal(f.t.Context(),
		&shardpb.SetBucketSealRequest{Seal: &shardpb.SetSeal{BucketId: 1, Attempt: 1, Action: action}})
	f.expectError(err, nil)
}

func TestCommitWaitsForARefusedBucketDeletion(t *testing.T) {
	f := newFixture(t, 140)
	commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
	f.setSeal(shardpb.SetSeal_ACTION_SEAL)
	f.config.Catalog = &unsealingCatalog{unseal: func() { f.setSeal(shardpb.SetSeal_ACTION_UNSEAL) }}
	f.commitObject(commit)
}

// The fixture's catalog shows no deletion, like a control replica that is behind the shard.
func TestCommitSurvivesASealThatItsCoordinatorDoesNotExpect(t *testing.T) {
	f := newFixture(t, 140)
	commit := newCommit(f.storePieces(f.beginSegment(), 0, 80))
	f.setSeal(shardpb.SetSeal_ACTION_SEAL)
	bug := testcheck.KnownBug{Name: "requests-4", Symptom: objecterror.ErrBucketSealed}
	testcheck.ExpectFailure(t, bug, func() error {
		_, err := f.CommitObject(t.Context(), commit)
		f.expectError(err, objecterror.ErrBucketSealed)
		f.setSeal(shardpb.SetSeal_ACTION_UNSEAL)
		_, err = f.CommitObject(t.Context(), commit)
		return err
	})
}
