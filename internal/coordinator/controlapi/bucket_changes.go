package controlapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/lifecycle"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// maxChangeCount is the number of parts of a metadatapb.BucketChange.
	maxChangeCount = 8
	// These two are S3's limits.
	maxCORSRuleCount = 100
	maxCORSSize      = 64 << 10
)

var corsMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), rpcerror.ErrInvalidArgument)
}

// prepareChanges validates changes, and completes their lifecycle rules. bucket is nil for a new one.
func (service *bucketService) prepareChanges(
	identity Identity, bucket *controlpb.Bucket, changes ...*metadatapb.BucketChange,
) error {
	if len(changes) > maxChangeCount {
		return newArgumentError("request has %d changes, expected at most %d", len(changes), maxChangeCount)
	}
	now := service.replica.group.GetTime()
	clockOffset := service.replica.state.GetTrustedClockOffset(now)
	var writtenAt clustertime.Time
	if service.replica.group.GetFeatureVersion() >= feature.Version5 {
		writtenAt = now
	}
	for _, change := range changes {
		if err := validateBucketChange(change); err != nil {
			return err
		}
		// A suspension of versioning lets each write and each deletion destroy its key's null version.
		if change.GetVersioning() == metadatapb.Versioning_VERSIONING_SUSPENDED {
			if err := identity.CheckPermission(controlpb.Permission_PERMISSION_DELETE_VERSIONS); err != nil {
				return err
			}
		}
		for _, rule := range change.GetLifecycle().GetRules() {
			if err := checkRulePermissions(identity, rule); err != nil {
				return err
			}
		}
		previousRules := bucket.GetProperties().GetLifecycle().GetRules()
		lifecycle.SetControlDates(change.GetLifecycle().GetRules(), previousRules, clockOffset, writtenAt)
	}
	return nil
}

// checkRulePermissions keeps a key from deleting through rule what it may not delete itself.
func checkRulePermissions(identity Identity, rule *metadatapb.LifecycleRule) error {
	for _, action := range []struct {
		isPresent  bool
		permission controlpb.Permission
	}{
		{rule.GetExpirationDays() != 0 || rule.GetExpirationUnixSeconds() != 0, controlpb.Permission_PERMISSION_DELETE},
		{rule.GetNoncurrentDays() != 0 || rule.GetRemovesDeleteMarkers(), controlpb.Permission_PERMISSION_DELETE_VERSIONS},
		{rule.GetAbortUploadDays() != 0, controlpb.Permission_PERMISSION_WRITE},
	} {
		if err := identity.CheckPermission(action.permission); err != nil && action.isPresent {
			return err
		}
	}
	return nil
}

func validateBucketChange(change *metadatapb.BucketChange) error {
	if size := proto.Size(change); size > objectlimit.MaxBucketChangeSize {
		return newArgumentError("the configuration has %d bytes, expected at most %d", size, objectlimit.MaxBucketChangeSize)
	}
	switch part := change.GetPart().(type) {
	case nil:
		return newArgumentError("the change has no part that this coordinator knows")
	case *metadatapb.BucketChange_Versioning:
		if part.Versioning == metadatapb.Versioning_VERSIONING_UNVERSIONED {
			return newArgumentError("versioning is %s, expected enabled or suspended", part.Versioning)
		}
	case *metadatapb.BucketChange_ObjectLock:
		return validateObjectLock(part.ObjectLock)
	case *metadatapb.BucketChange_Lifecycle:
		return lifecycle.ValidateRules(part.Lifecycle.GetRules())
	case *metadatapb.BucketChange_Tags:
		return validateBucketTags(part.Tags.GetTags())
	case *metadatapb.BucketChange_Cors:
		return validateCORS(part.Cors)
	}
	return nil
}

func validateObjectLock(lock *metadatapb.ObjectLock) error {
	days := lock.GetDefaultDays()
	years := lock.GetDefaultYears()
	hasMode := lock.GetDefaultMode() != metadatapb.RetentionMode_RETENTION_MODE_NONE
	if hasMode != (days > 0 || years > 0) || days > 0 && years > 0 ||
		days > objectlimit.MaxRetentionDays || years > objectlimit.MaxRetentionYears {
		return newArgumentError("the default retention has %d days and %d years, expected with a mode either 1 to %d days "+
			"or 1 to %d years", days, years, objectlimit.MaxRetentionDays, objectlimit.MaxRetentionYears)
	}
	return nil
}

func validateBucketTags(tags map[string]string) error {
	if len(tags) > objectlimit.MaxBucketTagCount {
		return fmt.Errorf("the bucket has %d tags, expected at most %d: %w",
			len(tags), objectlimit.MaxBucketTagCount, objecterror.ErrInvalidTags)
	}
	for name, value := range tags {
		if !objectlimit.IsTagSizeValid(name, value) {
			return fmt.Errorf("tag %.64q is empty or too long: %w", name, objecterror.ErrInvalidTags)
		}
	}
	return nil
}

func validateCORS(cors *metadatapb.Cors) error {
	if len(cors.GetRules()) > maxCORSRuleCount || proto.Size(cors) > maxCORSSize {
		return newArgumentError("the CORS configuration has %d rules and %d bytes, expected at most %d and %d",
			len(cors.GetRules()), proto.Size(cors), maxCORSRuleCount, maxCORSSize)
	}
	isOrigin := func(pattern string) bool { return pattern != "" && strings.Count(pattern, "*") <= 1 }
	isHeader := func(pattern string) bool { return isOrigin(pattern) && httpguts.ValidHeaderFieldName(pattern) }
	isMethod := func(method string) bool { return slices.Contains(corsMethods, method) }
	for _, rule := range cors.GetRules() {
		if len(rule.GetAllowedOrigins()) == 0 || len(rule.GetAllowedMethods()) == 0 {
			return newArgumentError("a CORS rule lacks an origin or a method")
		}
		err := cmp.Or(
			validateCORSValues("origin", rule.GetAllowedOrigins(), isOrigin),
			validateCORSValues("method", rule.GetAllowedMethods(), isMethod),
			validateCORSValues("allowed header", rule.GetAllowedHeaders(), isHeader),
			validateCORSValues("exposed header", rule.GetExposedHeaders(), isHeader),
		)
		if err != nil {
			return err
		}
	}
	return nil
}

func validateCORSValues(description string, values []string, isValid func(string) bool) error {
	for _, value := range values {
		if !isValid(value) {
			return newArgumentError("%.64q is not a valid %s of a CORS rule", value, description)
		}
	}
	return nil
}

func (service credentialService) GetCors(ctx context.Context, request *controlpb.GetCorsRequest,
) (*metadatapb.Cors, error) {
	if err := service.replica.synchronize(ctx); err != nil {
		return nil, err
	}
	if err := service.authorizer.checkReadLease(); err != nil {
		return nil, err
	}
	bucket := service.replica.state.FindBucket(request.BucketName)
	return cmp.Or(bucket.GetProperties().GetCors(), &metadatapb.Cors{}), nil
}
