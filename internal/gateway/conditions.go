package gateway

import (
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
)

var errNotModified = s3err.GetAPIError(s3err.ErrNotModified)

// objectName owns its strings; those of a request alias buffers that are reused
// while the client still works on late pieces or a response body.
type objectName struct{ bucket, key string }

func newObjectName(bucket, key *string) objectName {
	return objectName{bucket: strings.Clone(*bucket), key: strings.Clone(*key)}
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
	switch {
	case conditions.ifMatch != nil && !containsETag(*conditions.ifMatch, object.ETag):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case conditions.ifMatch == nil && conditions.ifUnmodifiedSince != nil &&
		isModifiedSince(object, *conditions.ifUnmodifiedSince):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfUnmodifiedSince)
	case conditions.ifNoneMatch != nil && containsETag(strings.ReplaceAll(*conditions.ifNoneMatch, "W/", ""), object.ETag):
		return errNotModified
	case conditions.ifNoneMatch == nil && conditions.ifModifiedSince != nil &&
		!isModifiedSince(object, *conditions.ifModifiedSince):
		return errNotModified
	}
	return nil
}

func getLastModified(object client.Object) time.Time {
	if object.UploadDate.IsZero() {
		return object.ModifiedAt
	}
	return object.UploadDate
}

// isModifiedSince has a resolution of one second. A multipart object's date precedes its commit, until
// which another version was readable. So only its own date counts as unmodified before the commit.
func isModifiedSince(object client.Object, date time.Time) bool {
	return date.Unix() != getLastModified(object).Unix() && date.Unix() < object.ModifiedAt.Unix()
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

// dateLayouts are the forms of RFC 9110, also with a one-digit day or a numeric zone, and of RFC 3339.
var dateLayouts = []string{
	"Mon, 2 Jan 2006 15:04:05 GMT", "Mon, 2 Jan 2006 15:04:05 UTC", "Mon, 2 Jan 2006 15:04:05 -0700",
	"Monday, 02-Jan-06 15:04:05 GMT", time.ANSIC, time.RFC3339,
}

// getReadConditions returns the conditions whose header names begin with prefix. If a date
// is invalid, it returns the other conditions and an error.
func (request *request) getReadConditions(prefix string) (conditions readConditions, err error) {
	findHeader := func(name string) *string {
		if !hasHeader(&request.http.Request.Header, prefix+name) {
			return nil
		}
		return new(request.getJoinedHeader(prefix + name))
	}
	findDate := func(name string) *time.Time {
		text := findHeader(name)
		if text == nil {
			return nil
		}
		date := parseDate(*text)
		if date == nil {
			err = newArgumentError("The header %s%s is %.64q, expected an HTTP date.", prefix, name, *text)
		}
		return date
	}
	conditions = readConditions{
		ifMatch:           findHeader("If-Match"),
		ifNoneMatch:       findHeader("If-None-Match"),
		ifModifiedSince:   findDate("If-Modified-Since"),
		ifUnmodifiedSince: findDate("If-Unmodified-Since"),
	}
	return conditions, err
}

// parseDate returns nil for an invalid text.
func parseDate(text string) *time.Time {
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, text); err == nil {
			return &date
		}
	}
	return nil
}

// getWriteConditions returns the If-Match and If-None-Match headers of a write.
func (request *request) getWriteConditions() (client.Conditions, error) {
	return parseWriteConditions(request.getHeader("If-Match"), request.getHeader("If-None-Match"))
}

func parseWriteConditions(ifMatch, ifNoneMatch string) (client.Conditions, error) {
	switch {
	case ifNoneMatch != "" && unquoteETag(ifNoneMatch) != "*":
		return client.Conditions{}, s3err.GetNotImplementedErr("If-None-Match", s3err.NmpAdditionalMessageIfNoneMatch)
	case ifNoneMatch != "" && ifMatch != "":
		return client.Conditions{}, s3err.GetNotImplementedErr("If-Match,If-None-Match",
			s3err.NmpAdditionalMessageMultipleCondHeaders)
	case ifNoneMatch != "":
		return client.Conditions{IfNoneMatch: "*"}, nil
	case ifMatch != "":
		return newETagCondition(ifMatch)
	default:
		return client.Conditions{}, nil // checkWriteHeaders has refused an empty header.
	}
}

// newETagCondition refuses an empty etag, which would mean no condition in client.Conditions, and a list.
func newETagCondition(etag string) (client.Conditions, error) {
	conditions := client.Conditions{IfMatch: unquoteETag(etag)}
	if conditions.IfMatch == "" {
		return conditions, newArgumentError("The ETag of the condition is empty.")
	}
	if strings.Contains(etag, ",") {
		return conditions, newNotImplementedError("A write conditional on a list of ETags")
	}
	return conditions, nil
}

// meetsWriteConditions reports whether a write with conditions may replace object.
func meetsWriteConditions(object client.Object, conditions client.Conditions) bool {
	return conditions.IfNoneMatch == "" && slices.Contains([]string{"", "*", object.ETag}, conditions.IfMatch)
}
