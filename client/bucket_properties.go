package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// BucketProperties is the configuration of a bucket that Bucket lacks.
type BucketProperties struct {
	LifecycleRules []LifecycleRule
	Tags           map[string]string
	CORSRules      []CORSRule
	// The others are stored for S3 tools, and have no effect: every object is private, encrypted and owned by the
	// bucket's account. PublicAccessBlock is nil and ObjectOwnership empty once they have been deleted.
	PublicAccessBlock  *PublicAccessBlock
	ObjectOwnership    ObjectOwnership
	IsBucketKeyEnabled bool
}

// CORSRule lets the pages of other origins send requests to the gateways. An origin or an allowed header
// may contain one "*".
type CORSRule struct {
	ID                             string
	AllowedOrigins, AllowedMethods []string
	AllowedHeaders, ExposedHeaders []string
	MaxAgeSeconds                  *int32
}

// PublicAccessBlock has the fields of S3's configuration. All are true in a new bucket.
type PublicAccessBlock struct {
	BlockPublicACLs, IgnorePublicACLs, BlockPublicPolicy, RestrictPublicBuckets bool
}

// ObjectOwnership is one of S3's values.
type ObjectOwnership string

// A new bucket has BucketOwnerEnforced.
const (
	BucketOwnerEnforced  ObjectOwnership = "BucketOwnerEnforced"
	BucketOwnerPreferred ObjectOwnership = "BucketOwnerPreferred"
	ObjectWriter         ObjectOwnership = "ObjectWriter"
)

var objectOwnerships = enumeration[ObjectOwnership, metadatapb.ObjectOwnership]{
	BucketOwnerEnforced, BucketOwnerPreferred, ObjectWriter, "",
}

// GetBucketProperties needs no permission.
func (client *Client) GetBucketProperties(ctx context.Context, name string) (BucketProperties, error) {
	info, err := client.sendResolution(ctx, &controlpb.ResolveBucketRequest{Name: name, IncludesProperties: true})
	if err != nil {
		return BucketProperties{}, wrapError("get bucket", name, "", err)
	}
	message := info.GetProperties()
	properties := BucketProperties{
		LifecycleRules:     convertAll(message.GetLifecycle().GetRules(), convertLifecycleRule),
		Tags:               message.GetTags().GetTags(),
		CORSRules:          convertAll(message.GetCors().GetRules(), convertCORSRule),
		ObjectOwnership:    objectOwnerships.fromProto(message.GetObjectOwnership()),
		IsBucketKeyEnabled: message.GetIsBucketKeyEnabled(),
	}
	if block := message.GetPublicAccessBlock(); !block.GetIsDeleted() {
		properties.PublicAccessBlock = &PublicAccessBlock{
			BlockPublicACLs: !block.GetAcceptsPublicAcls(), IgnorePublicACLs: !block.GetHonorsPublicAcls(),
			BlockPublicPolicy: !block.GetAcceptsPublicPolicy(), RestrictPublicBuckets: !block.GetHonorsPublicPolicy(),
		}
	}
	return properties, nil
}

func convertCORSRule(message *metadatapb.CorsRule) CORSRule {
	return CORSRule{
		ID: message.GetId(), AllowedOrigins: message.GetAllowedOrigins(), AllowedMethods: message.GetAllowedMethods(),
		AllowedHeaders: message.GetAllowedHeaders(), ExposedHeaders: message.GetExposedHeaders(),
		MaxAgeSeconds: message.MaxAgeSeconds,
	}
}

// SetBucketTags replaces the tags of a bucket.
func (client *Client) SetBucketTags(ctx context.Context, bucket string, tags map[string]string) error {
	return client.configureBucket(ctx, "set tags of", bucket, newTagsChange(tags))
}

func newTagsChange(tags map[string]string) *metadatapb.BucketChange {
	return &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Tags{Tags: &metadatapb.BucketTags{Tags: tags}}}
}

// SetCORS replaces the CORS rules of a bucket. Gateways follow them within a few seconds.
func (client *Client) SetCORS(ctx context.Context, bucket string, rules []CORSRule) error {
	cors := &metadatapb.Cors{Rules: convertAll(rules, func(rule CORSRule) *metadatapb.CorsRule {
		return &metadatapb.CorsRule{
			Id: rule.ID, AllowedOrigins: rule.AllowedOrigins, AllowedMethods: rule.AllowedMethods,
			AllowedHeaders: rule.AllowedHeaders, ExposedHeaders: rule.ExposedHeaders, MaxAgeSeconds: rule.MaxAgeSeconds,
		}
	})}
	change := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Cors{Cors: cors}}
	return client.configureBucket(ctx, "set CORS rules of", bucket, change)
}

// SetPublicAccessBlock replaces BucketProperties.PublicAccessBlock.
func (client *Client) SetPublicAccessBlock(ctx context.Context, bucket string, block *PublicAccessBlock) error {
	message := &metadatapb.PublicAccessBlock{IsDeleted: true}
	if block != nil {
		message = &metadatapb.PublicAccessBlock{
			AcceptsPublicAcls: !block.BlockPublicACLs, HonorsPublicAcls: !block.IgnorePublicACLs,
			AcceptsPublicPolicy: !block.BlockPublicPolicy, HonorsPublicPolicy: !block.RestrictPublicBuckets,
		}
	}
	change := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_PublicAccessBlock{PublicAccessBlock: message}}
	return client.configureBucket(ctx, "set public access block of", bucket, change)
}

// SetObjectOwnership replaces BucketProperties.ObjectOwnership.
func (client *Client) SetObjectOwnership(ctx context.Context, bucket string, ownership ObjectOwnership) error {
	change, err := ownership.toChange()
	if err != nil {
		return wrapError("set object ownership of", bucket, "", err)
	}
	return client.configureBucket(ctx, "set object ownership of", bucket, change)
}

func (ownership ObjectOwnership) toChange() (*metadatapb.BucketChange, error) {
	value, err := objectOwnerships.toProto(ownership)
	return &metadatapb.BucketChange{Part: &metadatapb.BucketChange_ObjectOwnership{ObjectOwnership: value}}, err
}

// SetBucketKeyEnabled replaces BucketProperties.IsBucketKeyEnabled.
func (client *Client) SetBucketKeyEnabled(ctx context.Context, bucket string, isEnabled bool) error {
	change := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_IsBucketKeyEnabled{IsBucketKeyEnabled: isEnabled}}
	return client.configureBucket(ctx, "set encryption of", bucket, change)
}

// configureBucket names operation in its error.
func (client *Client) configureBucket(ctx context.Context, operation, bucket string, change *metadatapb.BucketChange,
) error {
	ctx = admission.WithOperation(ctx)
	if err := validateChange(change); err != nil {
		return wrapError(operation, bucket, "", err)
	}
	info, err := client.fetchBucket(ctx, bucket)
	if err == nil {
		err = client.commitConfiguration(ctx, info, change)
	}
	return wrapError(operation, bucket, "", explainUnimplemented(err))
}

// commitConfiguration returns ErrPreconditionFailed if info has a revision that is no longer the bucket's.
func (client *Client) commitConfiguration(ctx context.Context, info *controlpb.BucketInfo, change *metadatapb.BucketChange,
) error {
	requestID := newIdentifier()
	_, err := commitBucketChange(ctx, client, controlpb.BucketsClient.ConfigureBucket,
		func(applyDeadline int64) *controlpb.ConfigureBucketRequest {
			return &controlpb.ConfigureBucketRequest{
				BucketId: info.GetId(), Change: change, RequestId: requestID, ApplyDeadline: applyDeadline,
				ExpectedRevision: info.ConfigurationRevision,
			}
		})
	return err
}

// validateChange refuses text that is not UTF-8, and a size that no coordinator receives.
func validateChange(change *metadatapb.BucketChange) error {
	encoded, err := proto.Marshal(change)
	if err == nil && len(encoded) > objectlimit.MaxBucketChangeSize {
		err = fmt.Errorf("the configuration has %d bytes, expected at most %d", len(encoded), objectlimit.MaxBucketChangeSize)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", err, ErrInvalidArgument)
	}
	return nil
}

// BucketOptions configures CreateBucketWithOptions.
type BucketOptions struct {
	// ObjectLock, if set, enables versioning and object lock.
	ObjectLock *ObjectLock
	Tags       map[string]string
	// ObjectOwnership defaults to BucketOwnerEnforced.
	ObjectOwnership ObjectOwnership
}

// listCreationChanges fails if a coordinator could ignore options.
func (client *Client) listCreationChanges(ctx context.Context, options BucketOptions,
) (changes []*metadatapb.BucketChange, err error) {
	if options.ObjectLock != nil {
		change, lockError := options.ObjectLock.toChange()
		changes = append(changes, newVersioningChange(metadatapb.Versioning_VERSIONING_ENABLED), change)
		err = lockError
	}
	if len(options.Tags) > 0 {
		change := newTagsChange(options.Tags)
		changes = append(changes, change)
		err = errors.Join(err, validateChange(change))
	}
	if options.ObjectOwnership != "" && options.ObjectOwnership != BucketOwnerEnforced {
		change, ownershipError := options.ObjectOwnership.toChange()
		changes = append(changes, change)
		err = errors.Join(err, ownershipError)
	}
	if err != nil || len(changes) == 0 {
		return nil, err
	}
	response, err := callControl(ctx, client, controlpb.BucketsClient.BeginBucketCreation,
		&controlpb.BeginBucketCreationRequest{})
	if err != nil {
		return nil, err
	}
	return changes, feature.Require("a bucket's configuration", feature.Version4, max(response.GetFeatureVersion(), feature.Minimum))
}
