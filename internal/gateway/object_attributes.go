package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
)

const objectAttributesHeader = "X-Amz-Object-Attributes"

// objectAttributesDocument replaces the parts of versitygw's document, which lack their total count.
type objectAttributesDocument struct {
	s3response.GetObjectAttributesResponse
	ObjectParts *objectParts
}

type objectParts struct {
	PartsCount int
	s3response.ObjectParts
}

func handleGetObjectAttributes(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	// The JavaScript SDK puts a space after each comma, which versitygw's parser refuses.
	names := strings.ReplaceAll(request.getJoinedHeader(objectAttributesHeader), " ", "")
	request.http.Request.Header.Del(objectAttributesHeader)
	request.http.Request.Header.Set(objectAttributesHeader, names)
	selectedNames, err := utils.ParseObjectAttributes(ctx)
	if err != nil {
		return &controllers.Response{}, err
	}
	object, err := request.headTarget()
	var document objectAttributesDocument
	if _, hasParts := selectedNames[s3response.ObjectAttributesObjectParts]; hasParts && object.PartCount > 0 {
		object, document.ObjectParts, err = request.listObjectParts()
	}
	if err != nil {
		return &controllers.Response{}, request.convertVersionError(err)
	}
	request.reportVersion(object)
	attributes := s3response.GetObjectAttributesResponse{
		ETag: &object.ETag, ObjectSize: &object.Size, StorageClass: storageClass,
	}
	if object.Checksum.Value != "" {
		attributes.Checksum = &types.Checksum{ChecksumType: types.ChecksumType(object.Checksum.Type)}
		object.Checksum.Value, _, _ = strings.Cut(object.Checksum.Value, "-")
		setChecksumField(attributes.Checksum, object.Checksum)
	}
	document.GetObjectAttributesResponse = utils.FilterObjectAttributes(selectedNames, attributes)
	headers := map[string]*string{"Last-Modified": new(getLastModified(object).Format(http.TimeFormat))}
	return &controllers.Response{Headers: headers, Data: namedDocument{"GetObjectAttributesResponse", document}}, nil
}

// listObjectParts returns the requested page of parts, and the version that has them. That is
// newer than the caller's if the key has been overwritten meanwhile.
func (request *request) listObjectParts() (client.Object, *objectParts, error) {
	// As in S3, an invalid marker or limit means the default.
	marker, _ := strconv.Atoi(request.getHeader("X-Amz-Part-Number-Marker"))
	maxParts, _ := utils.ParseMaxLimiter(request.getHeader("X-Amz-Max-Parts"), utils.LimiterTypeMaxParts)
	limit := cmp.Or(int(maxParts), client.MaxListLimit)
	name := request.target.objectName
	page, err := request.getClient().ListVersionParts(
		request.ctx, name.bucket, name.key, request.getVersionID(), marker, limit,
	)
	if err != nil || page.Object.PartCount == 0 {
		return page.Object, nil, err
	}
	listing := s3response.ObjectParts{PartNumberMarker: marker, MaxParts: limit, IsTruncated: page.IsTruncated}
	for _, part := range page.Parts {
		entry := types.ObjectPart{PartNumber: new(int32(part.Number)), Size: &part.Size}
		setChecksumField(&entry, part.Checksum)
		listing.Parts = append(listing.Parts, entry)
		listing.NextPartNumberMarker = part.Number
	}
	return page.Object, &objectParts{PartsCount: page.Object.PartCount, ObjectParts: listing}, nil
}
