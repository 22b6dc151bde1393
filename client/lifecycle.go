package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxLifecycleAttempts lets that many concurrent updates succeed, because one of them does in each attempt.
const maxLifecycleAttempts = 64

// Tag is a tag that a lifecycle rule requires.
type Tag struct{ Name, Value string }

// LifecycleRule deletes the versions that meet all of its conditions, unless they are locked. An action
// whose field is zero is absent. An age in days ends at the following midnight in UTC.
type LifecycleRule struct {
	// ID is unique in the bucket. SetLifecycle replaces an empty one.
	ID         string
	IsDisabled bool

	Prefix                        string
	Tags                          []Tag
	SizeGreaterThan, SizeLessThan *int64
	// FilterSyntax has no effect. A gateway records in it how an S3 request has written the conditions.
	FilterSyntax uint32

	// ExpirationDays and ExpirationDate, a midnight in UTC, delete a current version as Delete does. They
	// and RemovesDeleteMarkers exclude each other, and each removes a marker that is its key's only version.
	ExpirationDays       uint32
	ExpirationDate       time.Time
	RemovesDeleteMarkers *bool
	// NoncurrentDays destroys a version that has been noncurrent for that long, unless it is among the
	// KeptNoncurrentCount newest noncurrent versions of its key.
	NoncurrentDays, KeptNoncurrentCount uint32
	// AbortUploadDays counts from the creation of an unfinished multipart upload.
	AbortUploadDays uint32
}

// Expiration names the lifecycle rule that first expires a current version.
type Expiration struct {
	Date   time.Time
	RuleID string
}

// SetLifecycle replaces the lifecycle rules of a bucket. Once it has returned nil, no earlier rule deletes anything.
func (client *Client) SetLifecycle(ctx context.Context, bucket string, rules []LifecycleRule) error {
	change, err := newLifecycleChange(rules)
	if err != nil {
		return wrapError("set lifecycle of", bucket, "", err)
	}
	return client.configureBucket(ctx, "set lifecycle of", bucket, change)
}

// UpdateLifecycle is SetLifecycle for the rules that update derives from the current ones, and undoes no
// concurrent change. After one it calls update again, and finally returns ErrPreconditionFailed. An error of
// update is returned unchanged.
func (client *Client) UpdateLifecycle(ctx context.Context, bucket string,
	update func([]LifecycleRule) ([]LifecycleRule, error),
) error {
	const operation = "update lifecycle of"
	ctx = admission.WithOperation(ctx)
	for attemptCount := 1; ; attemptCount++ {
		info, err := client.sendResolution(ctx, &controlpb.ResolveBucketRequest{Name: bucket, IncludesProperties: true})
		if err != nil {
			return wrapError(operation, bucket, "", err)
		}
		rules, err := update(convertAll(info.GetProperties().GetLifecycle().GetRules(), convertLifecycleRule))
		if err != nil {
			return err
		}
		change, err := newLifecycleChange(rules)
		if err == nil {
			err = validateChange(change)
		}
		if err == nil {
			err = client.commitConfiguration(ctx, info, change)
		}
		if !errors.Is(err, ErrPreconditionFailed) || attemptCount == maxLifecycleAttempts {
			return wrapError(operation, bucket, "", explainUnimplemented(err))
		}
	}
}

func newLifecycleChange(rules []LifecycleRule) (*metadatapb.BucketChange, error) {
	lifecycle := &metadatapb.Lifecycle{}
	for _, rule := range rules {
		message, err := rule.toProto()
		if err != nil {
			return nil, err
		}
		lifecycle.Rules = append(lifecycle.Rules, message)
	}
	return &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Lifecycle{Lifecycle: lifecycle}}, nil
}

func (rule LifecycleRule) toProto() (*metadatapb.LifecycleRule, error) {
	message := &metadatapb.LifecycleRule{
		Id: rule.ID, IsDisabled: rule.IsDisabled, Prefix: rule.Prefix, FilterSyntax: rule.FilterSyntax,
		SizeGreaterThan: rule.SizeGreaterThan, SizeLessThan: rule.SizeLessThan,
		ExpirationDays: rule.ExpirationDays, RemovesDeleteMarkers: rule.RemovesDeleteMarkers,
		NoncurrentDays: rule.NoncurrentDays, KeptNoncurrentCount: rule.KeptNoncurrentCount,
		AbortUploadDays: rule.AbortUploadDays,
	}
	if rule.ID == "" {
		message.Id = rand.Text()
	}
	for _, tag := range rule.Tags {
		message.Tags = append(message.Tags, &metadatapb.Tag{Name: tag.Name, Value: tag.Value})
	}
	if rule.ExpirationDate.IsZero() {
		return message, nil
	}
	message.ExpirationUnixSeconds = rule.ExpirationDate.Unix()
	if message.GetExpirationUnixSeconds() <= 0 {
		return nil, fmt.Errorf("the expiration date is %s, expected one after 1970-01-01: %w",
			rule.ExpirationDate.Format(time.RFC3339), ErrInvalidArgument)
	}
	return message, nil
}

func convertLifecycleRule(message *metadatapb.LifecycleRule) LifecycleRule {
	rule := LifecycleRule{
		ID: message.GetId(), IsDisabled: message.GetIsDisabled(), Prefix: message.GetPrefix(),
		FilterSyntax: message.GetFilterSyntax(), SizeGreaterThan: message.SizeGreaterThan, SizeLessThan: message.SizeLessThan,
		ExpirationDays: message.GetExpirationDays(), RemovesDeleteMarkers: message.RemovesDeleteMarkers,
		NoncurrentDays: message.GetNoncurrentDays(), KeptNoncurrentCount: message.GetKeptNoncurrentCount(),
		AbortUploadDays: message.GetAbortUploadDays(),
	}
	for _, tag := range message.GetTags() {
		rule.Tags = append(rule.Tags, Tag{Name: tag.GetName(), Value: tag.GetValue()})
	}
	if message.GetExpirationUnixSeconds() != 0 {
		rule.ExpirationDate = time.Unix(message.GetExpirationUnixSeconds(), 0).UTC()
	}
	return rule
}

func convertExpiration(message *metadatapb.Expiration) Expiration {
	if message == nil {
		return Expiration{}
	}
	return Expiration{Date: time.Unix(message.GetUnixSeconds(), 0).UTC(), RuleID: message.GetRuleId()}
}
