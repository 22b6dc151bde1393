package gateway

import (
	"encoding/xml"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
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

// handleGetObjectTagging orders the tags by name.
func handleGetObjectTagging(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	object, err := request.headTarget()
	request.reportVersion(object)
	var document s3response.Tagging
	for _, name := range slices.Sorted(maps.Keys(object.Attributes.Tags)) {
		document.TagSet.Tags = append(document.TagSet.Tags, s3response.Tag{Key: name, Value: object.Attributes.Tags[name]})
	}
	return &controllers.Response{Data: document}, request.convertVersionError(err)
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

func handleDeleteObjectTagging(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	response := &controllers.Response{MetaOpts: &controllers.MetaOptions{Status: http.StatusNoContent}}
	return response, getRequest(ctx.RequestCtx()).replaceTags(nil)
}

func (request *request) replaceTags(tags map[string]string) error {
	changes := client.UpdateOptions{
		VersionID: request.getVersionID(), Attributes: client.Attributes{Tags: tags}, ReplaceTags: true,
	}
	object, err := request.getClient().Update(request.ctx, request.target.bucket, request.target.key, changes)
	request.reportVersion(object)
	return request.convertVersionError(err)
}
