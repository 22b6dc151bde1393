package gateway

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// clusterBackend implements versitygw's backend.Backend. An operation that it
// does not define is answered with NotImplemented.
type clusterBackend struct {
	backend.BackendUnsupported
	copySlots *fairshare.Semaphore
}

func newBackend() *clusterBackend {
	return &clusterBackend{copySlots: fairshare.NewSemaphore(maxConcurrentCopies)}
}

func (*clusterBackend) String() string { return "Nimbara" }

func (*clusterBackend) ListBuckets(
	ctx context.Context, input s3response.ListBucketsInput,
) (s3response.ListAllMyBucketsResult, error) {
	request := getRequest(ctx)
	result := s3response.ListAllMyBucketsResult{
		Owner:  s3response.CanonicalUser{ID: request.getOwnerID()},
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
	if len(input.CreateBucketConfiguration.Tags) > 0 {
		return newNotImplementedError("Bucket tagging")
	}
	request := getRequest(ctx)
	_, err := request.getClient().CreateBucket(request.ctx, strings.Clone(*input.Bucket))
	return request.convertError(err)
}

func (*clusterBackend) DeleteBucket(ctx context.Context, bucket string) error {
	request := getRequest(ctx)
	return request.convertError(request.getClient().DeleteBucket(request.ctx, strings.Clone(bucket)))
}

// GetBucketAcl precedes every operation on a bucket. It contacts a coordinator
// only for the configuration reads below, which make no call of their own.
func (cluster *clusterBackend) GetBucketAcl(ctx context.Context, input *s3.GetBucketAclInput) ([]byte, error) {
	request := getRequest(ctx)
	if slices.Contains(bucketConfigurations, request.route.selector) {
		if _, err := cluster.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: input.Bucket}); err != nil {
			return nil, err
		}
	} else if request.getHeader("X-Amz-Expected-Bucket-Owner") == "" {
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

func (*clusterBackend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (*clusterBackend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

func (*clusterBackend) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

func (*clusterBackend) GetBucketWebsite(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchWebsiteConfiguration)
}

func (*clusterBackend) GetBucketTagging(context.Context, string) (map[string]string, error) {
	return nil, s3err.GetAPIError(s3err.ErrBucketTaggingNotFound)
}
