package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/versionid"
)

const (
	versionIDHeader    = "X-Amz-Version-Id"
	deleteMarkerHeader = "X-Amz-Delete-Marker"
	mfaDisabled        = "Disabled"
)

// checkVersionID takes an ID that a request has given, so it refuses an empty one.
func checkVersionID(versionID string) error {
	if versionID == "" || versionid.Validate(versionID) != nil {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, versionID)
	}
	return nil
}

// getVersionID returns the parameter that checkParameters has validated, or the empty string.
func (request *request) getVersionID() string {
	return string(request.http.QueryArgs().Peek("versionId"))
}

// headTarget describes the version that the request names.
func (request *request) headTarget() (client.Object, error) {
	name := request.target.objectName
	object, _, err := request.getClient().HeadVersion(request.ctx, name.bucket, name.key, request.getVersionID(), 0)
	return object, err
}

// reportVersion adds no header for an object of an unversioned bucket.
func (request *request) reportVersion(object client.Object) {
	if object.VersionID != "" {
		request.http.Response.Header.Set(versionIDHeader, object.VersionID)
	}
}

// getCreatedVersionID returns the ID that S3 reports for a write, which is none unless versioning is enabled.
func getCreatedVersionID(object client.Object) string {
	if object.VersionID == client.NullVersionID {
		return ""
	}
	return object.VersionID
}

// convertVersionError is convertError for a call on the request's own object. It describes a delete marker
// in the headers.
func (request *request) convertVersionError(err error) error {
	headers := &request.http.Response.Header
	if found, isMarker := errors.AsType[*client.DeleteMarkerError](err); isMarker {
		request.reportVersion(found.Marker)
		headers.Set(deleteMarkerHeader, "true")
		if request.getVersionID() != "" {
			headers.Set("Last-Modified", found.Marker.ModifiedAt.Format(http.TimeFormat))
		}
	}
	if errors.Is(err, client.ErrVersionIsDeleteMarker) {
		return s3err.GetMethodNotAllowedErr(string(request.http.Method()), "DeleteMarker", []string{http.MethodDelete})
	}
	return request.convertError(err)
}

type versioningDocument struct {
	XMLName xml.Name          `xml:"http://s3.amazonaws.com/doc/2006-03-01/ VersioningConfiguration"`
	Status  client.Versioning `xml:",omitempty"`
	// MFADelete is present with Status, because the request that has set that may have stated it too.
	MFADelete string `xml:"MfaDelete,omitempty"`
}

func handleGetBucketVersioning(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	bucket, err := request.getClient().GetBucket(request.ctx, request.target.bucket)
	document := versioningDocument{Status: bucket.Versioning}
	if bucket.Versioning != client.Unversioned {
		document.MFADelete = mfaDisabled
	}
	return &controllers.Response{Data: document}, request.convertError(err)
}

// parseVersioningDocument returns client.VersioningEnabled or client.VersioningSuspended.
func parseVersioningDocument(body []byte) (client.Versioning, error) {
	var document struct {
		Statuses   []client.Versioning          `xml:"Status"`
		MFADeletes []string                     `xml:"MfaDelete"`
		Others     []struct{ XMLName xml.Name } `xml:",any"`
	}
	malformed := s3err.GetAPIError(s3err.ErrMalformedXML)
	switch err := xml.Unmarshal(body, &document); {
	case err != nil, len(document.Statuses) != 1:
		return "", malformed
	case len(document.Others) > 0:
		return "", newNotImplementedError("Versioning with %.64q", document.Others[0].XMLName.Local)
	case slices.ContainsFunc(document.MFADeletes, func(value string) bool { return value != mfaDisabled }):
		return "", newNotImplementedError("MFA delete")
	case document.Statuses[0] != client.VersioningEnabled && document.Statuses[0] != client.VersioningSuspended:
		return "", malformed
	default:
		return document.Statuses[0], nil
	}
}

func handlePutBucketVersioning(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	versioning, err := parseVersioningDocument(ctx.BodyRaw())
	if err == nil {
		err = request.getClient().SetVersioning(request.ctx, request.target.bucket, versioning)
	}
	if errors.Is(err, client.ErrInvalidBucketState) {
		refusal := s3err.GetAPIError(s3err.ErrSuspendedVersioningNotAllowed)
		err = newAPIError(http.StatusConflict, refusal.Code, refusal.Description)
	}
	return &controllers.Response{}, request.convertError(err)
}
