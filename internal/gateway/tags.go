package gateway

import (
	"cmp"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// S3 limits the characters of a tag. versitygw's parsers count its bytes, in a header even before decoding.

var tagPattern = regexp.MustCompile(`^[\pL\pZ\pN_.:/=+@-]*$`)

func isTagTextValid(text string, maxLength int) bool {
	return utf8.RuneCountInString(text) <= maxLength && tagPattern.MatchString(text)
}

// convertTags returns repetitionError if two of listed have one name.
func convertTags(listed []s3response.Tag, maxCount int, repetitionError error) (map[string]string, error) {
	switch {
	case len(listed) > maxCount && maxCount == objectlimit.MaxBucketTagCount:
		return nil, s3err.GetAPIError(s3err.ErrBucketTaggingLimited)
	case len(listed) > maxCount:
		return nil, s3err.GetAPIError(s3err.ErrObjectTaggingLimited)
	}
	tags := make(map[string]string, len(listed))
	for _, tag := range listed {
		switch _, isRepeated := tags[tag.Key]; {
		case tag.Key == "" || !isTagTextValid(tag.Key, objectlimit.MaxTagNameLength):
			return nil, s3err.GetInvalidTagErr(s3err.ErrInvalidTagKey, tag.Key, "")
		case !isTagTextValid(tag.Value, objectlimit.MaxTagValueLength):
			return nil, s3err.GetInvalidTagErr(s3err.ErrInvalidTagValue, tag.Key, tag.Value)
		case isRepeated:
			return nil, repetitionError
		}
		tags[tag.Key] = tag.Value
	}
	return tags, nil
}

// parseTagHeader parses x-amz-tagging, which has the form of a query.
func parseTagHeader(header string) (map[string]string, error) {
	malformed := s3err.GetInvalidArgumentErr(s3err.InvalidArgURLEncodedTagging, header)
	var listed []s3response.Tag
	for field := range strings.SplitSeq(header, "&") {
		if field == "" {
			continue
		}
		escapedName, escapedValue, _ := strings.Cut(field, "=")
		name, nameError := url.QueryUnescape(escapedName)
		value, valueError := url.QueryUnescape(escapedValue)
		if nameError != nil || valueError != nil || name == "" {
			return nil, malformed
		}
		listed = append(listed, s3response.Tag{Key: name, Value: value})
	}
	return convertTags(listed, objectlimit.MaxTagCount, malformed)
}

type tagDocument struct {
	TagSet *struct {
		Tags []tagElement `xml:"Tag"`
	}
}

func parseTagDocument(body []byte, maxCount int) (map[string]string, error) {
	document, err := parseStrictly[tagDocument](body)
	if err != nil || document.TagSet == nil {
		return nil, cmp.Or[error](err, errMalformedXML)
	}
	var listed []s3response.Tag
	for _, tag := range document.TagSet.Tags {
		listed = append(listed, s3response.Tag{Key: getValue(tag.Key), Value: getValue(tag.Value)})
	}
	return convertTags(listed, maxCount, s3err.GetAPIError(s3err.ErrDuplicateTagKey))
}

func parseObjectTags(body []byte) (map[string]string, error) {
	return parseTagDocument(body, objectlimit.MaxTagCount)
}

func parseBucketTags(body []byte) (map[string]string, error) {
	return parseTagDocument(body, objectlimit.MaxBucketTagCount)
}

// formatTags orders tags by name.
func formatTags(tags map[string]string) (document s3response.Tagging) {
	for _, name := range slices.Sorted(maps.Keys(tags)) {
		document.TagSet.Tags = append(document.TagSet.Tags, s3response.Tag{Key: name, Value: tags[name]})
	}
	return document
}

func (*request) describeBucketTags(properties client.BucketProperties) (any, error) {
	if len(properties.Tags) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrBucketTaggingNotFound)
	}
	return formatTags(properties.Tags), nil
}

func (request *request) setBucketTags(tags map[string]string) error {
	return request.getClient().SetBucketTags(request.ctx, request.target.bucket, tags)
}

func (request *request) deleteBucketTags() error { return request.setBucketTags(nil) }

func (request *request) describeObjectTags() (any, error) {
	object, err := request.headTarget()
	request.reportVersion(object)
	return formatTags(object.Attributes.Tags), err
}

func (request *request) deleteObjectTags() error { return request.setObjectTags(nil) }

func (request *request) setObjectTags(tags map[string]string) error {
	changes := client.UpdateOptions{
		VersionID: request.getVersionID(), Attributes: client.Attributes{Tags: tags}, ReplaceTags: true,
	}
	object, err := request.getClient().Update(request.ctx, request.target.bucket, request.target.key, changes)
	request.reportVersion(object)
	return err
}
