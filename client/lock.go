package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// pendingLockRetryDelay is the interval at which GetObjectLock polls a bucket whose object lock is changing.
const pendingLockRetryDelay = 250 * time.Millisecond

// RetentionMode states who may end a retention early.
type RetentionMode string

const (
	// Governance lets an access key with the permission bypass-governance do so, if it asks to.
	Governance RetentionMode = "GOVERNANCE"
	// Compliance lets nobody.
	Compliance RetentionMode = "COMPLIANCE"
)

// Retention keeps a version from being destroyed until a date. The zero value is no retention.
type Retention struct {
	Mode RetentionMode
	// Until is rounded up to a millisecond.
	Until time.Time
}

// LegalHold is empty for a version whose hold was never set.
type LegalHold string

// A legal hold keeps a version from being destroyed for as long as it is on.
const (
	LegalHoldOn  LegalHold = "ON"
	LegalHoldOff LegalHold = "OFF"
)

// Lock protects one version in a bucket with object lock.
type Lock struct {
	Retention Retention
	LegalHold LegalHold
}

// ObjectLock is a bucket's configuration of object lock. Unless DefaultMode is empty, a new version
// without a retention gets one for either DefaultDays or DefaultYears.
type ObjectLock struct {
	DefaultMode               RetentionMode
	DefaultDays, DefaultYears uint32
}

var (
	retentionModes = enumeration[RetentionMode, metadatapb.RetentionMode]{"", Governance, Compliance}
	legalHolds     = enumeration[LegalHold, metadatapb.LegalHold]{"", LegalHoldOff, LegalHoldOn}
)

// SetObjectLock enables object lock in a bucket whose versioning is enabled, or changes its default retention.
// Neither can be turned off afterwards. It takes effect like SetVersioning, and changes no existing version.
func (client *Client) SetObjectLock(ctx context.Context, bucket string, lock ObjectLock) error {
	change, err := lock.toChange()
	if err != nil {
		return wrapError("set object lock of", bucket, "", err)
	}
	return client.configureBucket(ctx, "set object lock of", bucket, change)
}

// GetObjectLock returns the configuration that new versions get, or nil unless object lock is enabled. It waits for the
// end of a change, which takes 40 s if a coordinator is unreachable and a shard has not confirmed the change.
func (client *Client) GetObjectLock(ctx context.Context, bucket string) (*ObjectLock, error) {
	ctx, cancel := context.WithTimeout(admission.WithOperation(ctx), max(revocationDelay, client.shared.options.MetadataTimeout))
	defer cancel()
	info, err := client.fetchBucket(ctx, bucket)
	for err == nil && info.GetIsObjectLockPending() {
		if err := poll.SleepFor(ctx, pendingLockRetryDelay); err != nil {
			return nil, wrapError("get object lock of", bucket, "", fmt.Errorf("%w: a change is in progress: %w", ErrUnavailable, err))
		}
		info, err = client.fetchBucket(ctx, bucket)
	}
	return convertObjectLock(info.GetObjectLock()), wrapError("get object lock of", bucket, "", err)
}

func (lock ObjectLock) toChange() (*metadatapb.BucketChange, error) {
	mode, err := retentionModes.toProto(lock.DefaultMode)
	message := &metadatapb.ObjectLock{DefaultMode: mode, DefaultDays: lock.DefaultDays, DefaultYears: lock.DefaultYears}
	return &metadatapb.BucketChange{Part: &metadatapb.BucketChange_ObjectLock{ObjectLock: message}}, err
}

func convertObjectLock(message *metadatapb.ObjectLock) *ObjectLock {
	if message == nil {
		return nil
	}
	return &ObjectLock{
		DefaultMode: retentionModes.fromProto(message.GetDefaultMode()),
		DefaultDays: message.GetDefaultDays(), DefaultYears: message.GetDefaultYears(),
	}
}

// RetentionOptions configures SetRetention.
type RetentionOptions struct {
	// VersionID, if set, selects that version instead of the current one.
	VersionID string
	// BypassGovernance has no effect unless the access key has that permission.
	BypassGovernance bool
}

// SetRetention replaces the retention of a version, also in an account that is at its quota. Until the present one
// has ended, any change but an extension in the same mode fails with ErrObjectLocked, unless it bypasses Governance.
func (client *Client) SetRetention(
	ctx context.Context, bucket, key string, retention Retention, options RetentionOptions,
) error {
	message, err := retention.toProto()
	if err == nil {
		err = client.lockObject(ctx, bucket, key, &metadatapb.Lock{Retention: message}, options)
	}
	return wrapError("set retention of", bucket, key, err)
}

// SetLegalHold changes the legal hold of the version with versionID, or of the current one if that is empty.
func (client *Client) SetLegalHold(ctx context.Context, bucket, key, versionID string, hold LegalHold) error {
	value, err := legalHolds.toProto(hold)
	if hold == "" {
		err = fmt.Errorf("the legal hold is empty, expected %q or %q: %w", LegalHoldOn, LegalHoldOff, ErrInvalidArgument)
	}
	if err == nil {
		err = client.lockObject(ctx, bucket, key, &metadatapb.Lock{LegalHold: value}, RetentionOptions{VersionID: versionID})
	}
	return wrapError("set legal hold of", bucket, key, err)
}

func (client *Client) lockObject(
	ctx context.Context, bucket, key string, lock *metadatapb.Lock, options RetentionOptions,
) error {
	ctx = admission.WithOperation(ctx)
	if err := versionid.Validate(options.VersionID); err != nil {
		return err
	}
	_, err := withTicket(ctx, client, bucket, key, func(write pendingWrite) (*metadatapb.LockObjectResponse, error) {
		if err := feature.Require("object lock", feature.Version4, max(write.featureVersion, feature.Minimum)); err != nil {
			return nil, err
		}
		return commitWrite(ctx, client, write, metadatapb.MetadataClient.LockObject,
			func(applyDeadline int64) *metadatapb.LockObjectRequest {
				return &metadatapb.LockObjectRequest{
					BucketId: write.bucketID, Key: key, Ticket: write.ticket, ApplyDeadline: applyDeadline,
					VersionId: options.VersionID, Lock: lock, BypassesGovernance: options.BypassGovernance,
				}
			})
	})
	return err
}

func (retention Retention) toProto() (*metadatapb.Retention, error) {
	if retention.Mode == "" && retention.Until.IsZero() {
		return &metadatapb.Retention{}, nil
	}
	if seconds := retention.Until.Unix(); retention.Mode == "" || seconds <= 0 || seconds > objectlimit.MaxDateUnixSeconds {
		return nil, fmt.Errorf("the retention has mode %.32q and date %s, expected a mode and a date before the year 10000: %w",
			retention.Mode, retention.Until.Format(time.RFC3339), ErrInvalidArgument)
	}
	mode, err := retentionModes.toProto(retention.Mode)
	until := retention.Until.Add(time.Millisecond - time.Nanosecond)
	return &metadatapb.Retention{Mode: mode, UntilUnixMillis: until.UnixMilli()}, err
}

// newAttributes returns the attributes of a new version that has lock.
func newAttributes(attributes Attributes, lock Lock) (*metadatapb.Attributes, error) {
	message := attributes.toProto()
	if lock == (Lock{}) {
		return message, attributes.validate()
	}
	retention, retentionError := lock.Retention.toProto()
	hold, holdError := legalHolds.toProto(lock.LegalHold)
	message.Lock = &metadatapb.Lock{Retention: retention, LegalHold: hold}
	return message, errors.Join(attributes.validate(), retentionError, holdError)
}

func convertLock(message *metadatapb.Lock) Lock {
	lock := Lock{LegalHold: legalHolds.fromProto(message.GetLegalHold())}
	if retention := message.GetRetention(); retention.GetMode() != metadatapb.RetentionMode_RETENTION_MODE_NONE {
		lock.Retention.Mode = retentionModes.fromProto(retention.GetMode())
		lock.Retention.Until = time.UnixMilli(retention.GetUntilUnixMillis()).UTC()
	}
	return lock
}
