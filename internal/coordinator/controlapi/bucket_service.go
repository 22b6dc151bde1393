package controlapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/writeorder"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const maxSettleWait = time.Second

// bucketChangeLimit bounds the control log entries that one account causes.
var bucketChangeLimit = rateLimit{perSecond: 50, burst: control.MaxBucketsPerAccount}

type bucketService struct {
	controlpb.UnimplementedBucketsServer
	*Server
	changeRates keyedLimiter[uint64]
	sequencer   writeorder.Sequencer
}

// withOrderCheck keeps a change of the bucket with name from following a later one.
func (service *bucketService) withOrderCheck(ctx context.Context, name, requestID string, applyDeadline int64) context.Context {
	return service.sequencer.WithOrderCheck(ctx, service.replica.group, writeorder.Write{
		ID: requestID, Deadline: clustertime.Time(applyDeadline),
		Resources: []writeorder.Resource{writeorder.HashResource(name)},
	})
}

// authenticateAtLeader returns the caller once the state is linearizable.
func (server *Server) authenticateAtLeader(ctx context.Context) (Identity, error) {
	if err := server.replica.readAtLeader(ctx); err != nil {
		return Identity{}, err
	}
	return server.authorizer.Authenticate(ctx)
}

func (service *bucketService) admitChange(identity Identity) error {
	if err := service.CheckFleetLease(); err != nil {
		return err
	}
	if !service.changeRates.takeToken(identity.Account.Id, bucketChangeLimit) {
		return fmt.Errorf("an account may create, configure or delete %v buckets a second: %w",
			bucketChangeLimit.perSecond, controlerror.ErrRateLimited)
	}
	return nil
}

func (service *bucketService) newBucketInfo(bucket *controlpb.Bucket) *controlpb.BucketInfo {
	createdAt := service.replica.state.ToWallTime(bucket.CreatedAt)
	return &controlpb.BucketInfo{
		Id: bucket.Id, Name: bucket.Name, CreatedAt: createdAt,
		Versioning: bucket.ReportedVersioning, ObjectLock: bucket.ReportedObjectLock,
		IsObjectLockPending: bucket.PendingLockRevision != 0,
	}
}

func (service *bucketService) BeginBucketCreation(ctx context.Context, _ *controlpb.BeginBucketCreationRequest,
) (*controlpb.BeginBucketCreationResponse, error) {
	if _, err := service.authenticateAtLeader(ctx); err != nil {
		return nil, err
	}
	deadline := service.sequencer.IssueDeadline(service.replica.group.GetTime())
	return &controlpb.BeginBucketCreationResponse{
		ApplyDeadline: int64(deadline), FeatureVersion: service.replica.group.GetFeatureVersion(),
	}, nil
}

func (service *bucketService) CreateBucket(
	ctx context.Context, request *controlpb.CreateBucketRequest,
) (*controlpb.BucketInfo, error) {
	identity, err := service.authenticateAtLeader(ctx)
	if err != nil {
		return nil, err
	}
	requestID, err := scopeRequestID(identity.Account.Id, request.RequestId)
	err = cmp.Or(
		err,
		service.validateCreatedName(request.Name),
		identity.checkAccess(request.Name, AccessWrite),
		service.checkCreationPermission(identity, request.Name),
		service.admitChange(identity),
	)
	if err != nil {
		return nil, err
	}
	if err := service.prepareChanges(identity, nil, request.Changes...); err != nil {
		return nil, err
	}
	creation := &controlpb.CreateBucket{
		AccountId: identity.Account.Id, Name: request.Name, ApplyDeadline: request.ApplyDeadline, Changes: request.Changes,
	}
	id, err := control.ProposeCore(
		service.withOrderCheck(ctx, request.Name, requestID, request.ApplyDeadline),
		service.replica.group,
		&controlpb.Command{RequestId: requestID, Operation: &controlpb.Command_CreateBucket{
			CreateBucket: creation,
		}},
	)
	if err != nil {
		return nil, err
	}
	LogCustomerChange(ctx, service.config.Logger, identity, "CreateBucket", nil, "bucket", request.Name)
	if err := service.publisher.publishConfiguration(ctx, ids.BucketID(id)); err != nil {
		return nil, err
	}
	// The record is absent if the bucket was deleted before this retry.
	created := cmp.Or(service.replica.state.GetBucket(ids.BucketID(id)), &controlpb.Bucket{Id: id, Name: request.Name})
	return service.newBucketInfo(created), nil
}

// checkCreationPermission tells a key that may not create buckets that one of its account exists, as
// rclone requires before each upload.
func (service *bucketService) checkCreationPermission(identity Identity, name string) error {
	denial := identity.CheckPermission(controlpb.Permission_PERMISSION_CONFIGURE)
	if denial != nil && service.replica.state.FindBucket(name).GetAccountId() == identity.Account.Id {
		return fmt.Errorf("create bucket %q: %w", name, controlerror.ErrBucketAlreadyOwned)
	}
	return denial
}

// admitConfiguration precedes a change or the deletion of bucket.
func (service *bucketService) admitConfiguration(identity Identity, bucket *controlpb.Bucket) error {
	err := cmp.Or(
		identity.checkBucket(bucket, AccessWrite), identity.CheckPermission(controlpb.Permission_PERMISSION_CONFIGURE),
	)
	if err != nil {
		return err
	}
	return service.admitChange(identity)
}

// validateCreatedName accepts the name of any existing bucket, so that its creation reports
// that it exists. rclone requires that before each upload.
func (service *bucketService) validateCreatedName(name string) error {
	if service.replica.state.FindBucket(name) != nil {
		return nil
	}
	return control.ValidateNewBucketName(name)
}

func (service *bucketService) ListBuckets(
	ctx context.Context, _ *controlpb.ListBucketsRequest,
) (*controlpb.ListBucketsResponse, error) {
	identity, err := service.authenticateAtLeader(ctx)
	if err != nil {
		return nil, err
	}
	response := &controlpb.ListBucketsResponse{}
	for _, bucket := range service.replica.state.ListBuckets(ids.AccountID(identity.Account.Id)) {
		if identity.checkBucket(bucket, AccessDescription) == nil {
			response.Buckets = append(response.Buckets, service.newBucketInfo(bucket))
		}
	}
	slices.SortFunc(response.Buckets, func(left, right *controlpb.BucketInfo) int {
		return cmp.Compare(left.Name, right.Name)
	})
	return response, nil
}

func (service *bucketService) ResolveBucket(
	ctx context.Context, request *controlpb.ResolveBucketRequest,
) (*controlpb.BucketInfo, error) {
	identity, err := service.authenticateAtLeader(ctx)
	if err != nil {
		return nil, err
	}
	bucket := service.findSettledBucket(ctx, request.Name)
	if bucket == nil {
		return nil, fmt.Errorf("bucket %.80q: %w", request.Name, controlerror.ErrBucketNotFound)
	}
	if err := identity.checkBucket(bucket, AccessDescription); err != nil {
		return nil, err
	}
	info := service.newBucketInfo(bucket)
	if request.IncludesProperties {
		info.Properties = bucket.Properties
		if service.replica.group.GetFeatureVersion() >= feature.Version5 {
			info.ConfigurationRevision = new(bucket.GetConfiguration().GetRevision())
		}
	}
	return info, nil
}

// findSettledBucket waits up to maxSettleWait for a deletion in progress to end, so that
// a client that met a seal resolves the name once instead of polling.
func (service *bucketService) findSettledBucket(ctx context.Context, name string) *controlpb.Bucket {
	ctx, cancel := context.WithTimeout(ctx, maxSettleWait)
	defer cancel()
	state := service.replica.state
	for {
		index := state.GetAppliedIndex()
		bucket := state.FindBucket(name)
		if bucket.GetPhase() == controlpb.BucketPhase_BUCKET_PHASE_ACTIVE || state.WaitForIndex(ctx, index+1) != nil {
			return bucket
		}
	}
}

func (service *bucketService) DeleteBucket(
	ctx context.Context, request *controlpb.DeleteBucketRequest,
) (*controlpb.DeleteBucketResponse, error) {
	identity, err := service.authenticateAtLeader(ctx)
	if err != nil {
		return nil, err
	}
	id := ids.BucketID(request.BucketId)
	if bucket := service.replica.state.GetBucket(id); bucket != nil {
		if err = service.admitConfiguration(identity, bucket); err == nil {
			orderedContext := service.withOrderCheck(ctx, bucket.Name, fmt.Sprint("deletion of ", id), request.ApplyDeadline)
			err = service.deleter.deleteBucket(ctx, orderedContext, id, request.ApplyDeadline)
			LogCustomerChange(ctx, service.config.Logger, identity, "DeleteBucket", err, "bucket", bucket.Name)
		}
	}
	return &controlpb.DeleteBucketResponse{}, err
}

func (service *bucketService) ConfigureBucket(
	ctx context.Context, request *controlpb.ConfigureBucketRequest,
) (*controlpb.ConfigureBucketResponse, error) {
	identity, err := service.authenticateAtLeader(ctx)
	if err != nil {
		return nil, err
	}
	id := ids.BucketID(request.BucketId)
	bucket := service.replica.state.GetBucket(id)
	if bucket == nil {
		return nil, fmt.Errorf("bucket ID %d: %w", id, controlerror.ErrBucketNotFound)
	}
	requestID, err := scopeRequestID(identity.Account.Id, request.RequestId)
	if err := cmp.Or(err, service.admitConfiguration(identity, bucket)); err != nil {
		return nil, err
	}
	if err := service.prepareChanges(identity, bucket, request.Change); err != nil {
		return nil, err
	}
	// A retention cannot be undone, so a request that an outage is known to fail starts no default.
	hasDefault := request.Change.GetObjectLock().GetDefaultMode() != metadatapb.RetentionMode_RETENTION_MODE_NONE
	if hasDefault && service.replica.state.GetRequestResult(requestID) == nil {
		if err := service.publisher.probeShards(ctx, bucket); err != nil {
			return nil, err
		}
	}
	orderedContext := service.withOrderCheck(ctx, bucket.Name, requestID, request.ApplyDeadline)
	_, err = control.ProposeCore(orderedContext, service.replica.group, &controlpb.Command{
		RequestId: requestID,
		Operation: &controlpb.Command_ConfigureBucket{ConfigureBucket: &controlpb.ConfigureBucket{
			BucketId: request.BucketId, Change: request.Change, ApplyDeadline: request.ApplyDeadline,
			ExpectedRevision: request.ExpectedRevision,
		}},
	})
	LogCustomerChange(ctx, service.config.Logger, identity, "ConfigureBucket", err,
		"bucket", bucket.Name, "change", listChangedFields(request.Change))
	if err != nil {
		return nil, err
	}
	return &controlpb.ConfigureBucketResponse{}, service.publisher.publishConfiguration(ctx, id)
}
