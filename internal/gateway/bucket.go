package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// clusterBackend implements versitygw's backend.Backend. An operation that it
// does not define is answered with NotImplemented.
type clusterBackend struct {
	backend.BackendUnsupported
	copyCapacity *fairshare.Semaphore
}

func newBackend() *clusterBackend {
	return &clusterBackend{copyCapacity: fairshare.NewSemaphore(copyCapacity)}
}

func (*clusterBackend) String() string { return "Nimbara" }

func (*clusterBackend) ListBuckets(
	ctx context.Context, input s3response.ListBucketsInput,
) (s3response.ListAllMyBucketsResult, error) {
	request := getRequest(ctx)
	result := s3response.ListAllMyBucketsResult{
		Owner:  s3response.CanonicalUser(request.getOwner()),
		Prefix: input.Prefix,
	}
	buckets, err := request.getClient().ListBuckets(request.ctx)
	listed := &result.Buckets.Bucket
	for _, bucket := range buckets {
		if bucket.Name <= input.ContinuationToken || !strings.HasPrefix(bucket.Name, input.Prefix) {
			continue
		}
		if len(*listed) == int(input.MaxBuckets) {
			result.ContinuationToken = (*listed)[len(*listed)-1].Name
			break
		}
		*listed = append(*listed, s3response.ListAllMyBucketsEntry{Name: bucket.Name, CreationDate: bucket.CreatedAt})
	}
	return result, request.convertError(err)
}

func (*clusterBackend) HeadBucket(ctx context.Context, input *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	request := getRequest(ctx)
	_, err := request.getClient().GetBucket(request.ctx, strings.Clone(*input.Bucket))
	return &s3.HeadBucketOutput{}, request.convertError(err)
}

func (*clusterBackend) CreateBucket(ctx context.Context, input *s3.CreateBucketInput, _ []byte) error {
	request := getRequest(ctx)
	var listed []s3response.Tag
	for _, tag := range input.CreateBucketConfiguration.Tags {
		listed = append(listed, s3response.Tag{Key: getValue(tag.Key), Value: getValue(tag.Value)})
	}
	tags, err := convertTags(listed, objectlimit.MaxBucketTagCount, s3err.GetAPIError(s3err.ErrDuplicateTagKey))
	if err != nil {
		return err
	}
	// versitygw derives another default ownership from the ACL "private".
	options := client.BucketOptions{
		Tags: tags, ObjectOwnership: client.ObjectOwnership(request.getHeader("X-Amz-Object-Ownership")),
	}
	if *input.ObjectLockEnabledForBucket {
		options.ObjectLock = &client.ObjectLock{}
	}
	_, err = request.getClient().CreateBucketWithOptions(request.ctx, strings.Clone(*input.Bucket), options)
	return request.convertError(err)
}

func (*clusterBackend) DeleteBucket(ctx context.Context, bucket string) error {
	request := getRequest(ctx)
	return request.convertError(request.getClient().DeleteBucket(request.ctx, strings.Clone(bucket)))
}

// GetBucketAcl precedes every operation on a bucket, for the check of its expected owner.
func (*clusterBackend) GetBucketAcl(ctx context.Context, _ *s3.GetBucketAclInput) ([]byte, error) {
	request := getRequest(ctx)
	if request.getHeader("X-Amz-Expected-Bucket-Owner") == "" {
		return nil, nil // Nothing reads the ACL.
	}
	owner := request.getOwnerID()
	return json.Marshal(auth.ACL{
		Owner: owner,
		Grantees: []auth.Grantee{
			{Permission: auth.PermissionFullControl, Access: owner, Type: types.TypeCanonicalUser},
		},
	})
}

// GetBucketPolicy and GetObjectLockConfiguration serve only versitygw's own checks, and turn them off.
func (*clusterBackend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (*clusterBackend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

// newAbsenceHandler answers the read of a configuration that no bucket can have.
func newAbsenceHandler(absence s3err.ErrorCode) handler {
	return newReadHandler(func(request *request) (any, error) {
		return nil, cmp.Or[error](request.checkBucket(), s3err.GetAPIError(absence))
	})
}
