package gateway

import (
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
)

// nullVersionID is the version ID of every object in an unversioned bucket.
const nullVersionID = "null"

var errNotModified = s3err.GetAPIError(s3err.ErrNotModified)

// objectName owns its strings; those of a request alias buffers that are reused
// while the client still works on late pieces or a response body.
type objectName struct{ bucket, key string }

func newObjectName(bucket, key *string) objectName {
	return objectName{bucket: strings.Clone(*bucket), key: strings.Clone(*key)}
}

func checkVersionID(versionID string) error {
	if versionID != "" && versionID != nullVersionID {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, versionID)
	}
	return nil
}

func quoteETag(etag string) *string  { return new(`"` + etag + `"`) }
func unquoteETag(etag string) string { return strings.Trim(etag, `"`) }

// readConditions are the conditions of a GET, a HEAD or the source of a copy.
type readConditions struct {
	ifMatch, ifNoneMatch               *string
	ifModifiedSince, ifUnmodifiedSince *time.Time
}

// evaluate follows the order of RFC 9110, section 13.2.2.
func (conditions readConditions) evaluate(object client.Object) error {
	modifiedAt := object.ModifiedAt.Truncate(time.Second)
	switch {
	case conditions.ifMatch != nil && !containsETag(*conditions.ifMatch, object.ETag):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case conditions.ifMatch == nil && conditions.ifUnmodifiedSince != nil && modifiedAt.After(*conditions.ifUnmodifiedSince):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfUnmodifiedSince)
	case conditions.ifNoneMatch != nil && containsETag(strings.ReplaceAll(*conditions.ifNoneMatch, "W/", ""), object.ETag):
		return errNotModified
	case conditions.ifNoneMatch == nil && conditions.ifModifiedSince != nil && !modifiedAt.After(*conditions.ifModifiedSince):
		return errNotModified
	}
	return nil
}

func containsETag(list, etag string) bool {
	for element := range strings.SplitSeq(list, ",") {
		element = unquoteETag(strings.TrimSpace(element))
		if element == "*" || element == etag {
			return true
		}
	}
	return false
}

// getWriteConditions returns the If-Match and If-None-Match headers of a write.
func (request *request) getWriteConditions() (client.Conditions, error) {
	conditions := client.Conditions{
		IfMatch:     unquoteETag(request.getHeader("If-Match")),
		IfNoneMatch: unquoteETag(request.getHeader("If-None-Match")),
	}
	switch {
	case conditions.IfNoneMatch != "" && conditions.IfNoneMatch != "*":
		return conditions, s3err.GetNotImplementedErr("If-None-Match", s3err.NmpAdditionalMessageIfNoneMatch)
	case conditions.IfNoneMatch != "" && conditions.IfMatch != "":
		return conditions, s3err.GetNotImplementedErr("If-Match,If-None-Match",
			s3err.NmpAdditionalMessageMultipleCondHeaders)
	case request.getHeader("If-Unmodified-Since") != "":
		return conditions, newNotImplementedError("If-Unmodified-Since on a write")
	}
	return conditions, nil
}

func newDeleteConditions(etag *string, size *int64, modifiedAt *time.Time) (client.Conditions, error) {
	if size != nil || modifiedAt != nil {
		return client.Conditions{}, newNotImplementedError("A deletion conditional on size or modification time")
	}
	return client.Conditions{IfMatch: unquoteETag(aws.ToString(etag))}, nil
}
