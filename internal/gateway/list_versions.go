package gateway

import (
	"cmp"
	"encoding/xml"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
)

// versionDateLayout has milliseconds, because rclone names a version by its date.
const versionDateLayout = "2006-01-02T15:04:05.000Z"

// versionListing replaces versitygw's document, which loses the order between versions and delete markers.
type versionListing struct {
	XMLName             xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListVersionsResult"`
	Name                string
	Prefix              string
	KeyMarker           string
	VersionIDMarker     string `xml:"VersionIdMarker"`
	NextKeyMarker       string `xml:",omitempty"`
	NextVersionIDMarker string `xml:"NextVersionIdMarker,omitempty"`
	MaxKeys             int32
	Delimiter           string             `xml:",omitempty"`
	EncodingType        types.EncodingType `xml:",omitempty"`
	IsTruncated         bool
	Entries             []versionEntry
	CommonPrefixes      []types.CommonPrefix
}

// versionEntry is a Version element, or a DeleteMarker element without the fields from ETag to StorageClass.
type versionEntry struct {
	XMLName           xml.Name
	Key               string
	VersionID         string `xml:"VersionId"`
	IsLatest          bool
	LastModified      string
	ETag              *string
	ChecksumAlgorithm string `xml:",omitempty"`
	ChecksumType      string `xml:",omitempty"`
	Size              *int64
	StorageClass      string `xml:",omitempty"`
	Owner             s3response.Owner
}

// getListedDate rounds an upload's date up to a millisecond within its second. Before feature version 5, that date
// could equal the one of the preceding delete marker, which clients then took for the newer of the two.
func getListedDate(object client.Object) time.Time {
	date := getLastModified(object)
	rounded := date.Add(time.Millisecond - 1).Truncate(time.Millisecond)
	if object.UploadDate.IsZero() || rounded.Unix() != date.Unix() || rounded.After(object.ModifiedAt) {
		return date
	}
	return rounded
}

func newVersionEntry(object client.Object, encoding keyEncoding, owner s3response.Owner) versionEntry {
	entry := versionEntry{
		XMLName:      xml.Name{Space: s3Namespace, Local: "DeleteMarker"},
		Key:          encoding.encode(object.Key),
		VersionID:    object.VersionID,
		IsLatest:     !object.IsNoncurrent,
		LastModified: getListedDate(object).Format(versionDateLayout),
		Owner:        owner,
	}
	if !object.IsDeleteMarker {
		entry.XMLName.Local = "Version"
		entry.ETag = quoteETag(object.ETag)
		entry.ChecksumAlgorithm = object.Checksum.Algorithm
		entry.ChecksumType = object.Checksum.Type
		entry.Size = new(object.Size)
		entry.StorageClass = storageClass
	}
	return entry
}

func handleListObjectVersions(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	maxKeys, limitError := utils.ParseMaxLimiter(request.getParameter("max-keys"), utils.LimiterTypeVersionsMaxKeys)
	encoding, encodingError := request.getKeyEncoding()
	if err := cmp.Or(limitError, encodingError); err != nil {
		return &controllers.Response{}, err
	}
	options := client.ListOptions{
		Prefix: request.getParameter("prefix"), Delimiter: request.getParameter("delimiter"), StartAfter: request.getParameter("key-marker"),
		Limit: int(maxKeys),
	}
	versionIDMarker := request.getParameter("version-id-marker")
	page, err := request.listVersions(options, versionIDMarker)
	listing := versionListing{
		Name: request.target.bucket, MaxKeys: maxKeys, EncodingType: encoding.name, IsTruncated: page.IsTruncated,
		Prefix: encoding.encode(options.Prefix), Delimiter: encoding.encode(options.Delimiter),
		KeyMarker: encoding.encode(options.StartAfter), VersionIDMarker: versionIDMarker,
		NextKeyMarker: encoding.encode(page.NextStartAfter), NextVersionIDMarker: page.NextStartAfterVersionID,
	}
	owner := request.getOwner()
	for _, version := range page.Versions {
		listing.Entries = append(listing.Entries, newVersionEntry(version, encoding, owner))
	}
	for _, prefix := range page.CommonPrefixes {
		listing.CommonPrefixes = append(listing.CommonPrefixes, types.CommonPrefix{Prefix: new(encoding.encode(prefix))})
	}
	return &controllers.Response{Data: listing}, request.convertError(err)
}

func (request *request) listVersions(options client.ListOptions, versionIDMarker string) (client.VersionPage, error) {
	if versionIDMarker != "" && options.StartAfter == "" {
		return client.VersionPage{}, newArgumentError("A version-id marker cannot be specified without a key marker.")
	}
	return listPage(options, func(options client.ListOptions) (client.VersionPage, error) {
		return request.getClient().ListVersions(request.ctx, request.target.bucket, options, versionIDMarker)
	})
}
