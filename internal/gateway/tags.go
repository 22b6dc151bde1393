package gateway

import (
	"context"
	"encoding/xml"
	"net/url"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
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
func convertTags(listed []s3response.Tag, repetitionError error) (map[string]string, error) {
	if len(listed) > objectlimit.MaxTagCount {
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
	return convertTags(listed, malformed)
}

func (*clusterBackend) GetObjectTagging(ctx context.Context, bucket, key, versionID string) (map[string]string, error) {
	if err := checkVersionID(versionID); err != nil {
		return nil, err
	}
	request := getRequest(ctx)
	name := newObjectName(&bucket, &key)
	object, err := request.getClient().Head(request.ctx, name.bucket, name.key)
	return object.Attributes.Tags, request.convertError(err)
}

func handlePutObjectTagging(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	var document s3response.Tagging
	if xml.Unmarshal(ctx.BodyRaw(), &document) != nil {
		return &controllers.Response{}, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	tags, err := convertTags(document.TagSet.Tags, s3err.GetAPIError(s3err.ErrDuplicateTagKey))
	if err == nil {
		err = getRequest(ctx.RequestCtx()).replaceTags(tags)
	}
	return &controllers.Response{}, err
}

func (*clusterBackend) DeleteObjectTagging(ctx context.Context, _, _, _ string) error {
	return getRequest(ctx).replaceTags(nil)
}

func (request *request) replaceTags(tags map[string]string) error {
	changes := client.UpdateOptions{Attributes: client.Attributes{Tags: tags}, ReplaceTags: true}
	_, err := request.getClient().Update(request.ctx, request.target.bucket, request.target.key, changes)
	return request.convertError(err)
}
