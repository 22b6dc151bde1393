package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
)

// usualEntrySize is that of a Contents element with a key of 50 bytes.
const usualEntrySize = 256

// objectListing is the document of ListObjects and ListObjectsV2.
type objectListing struct {
	XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name    string
	Prefix  string

	// Only ListObjects has these.
	Marker     *string
	NextMarker string `xml:",omitempty"`

	// Only ListObjectsV2 has these.
	StartAfter            string `xml:",omitempty"`
	ContinuationToken     string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	KeyCount              *int

	MaxKeys     int32
	Delimiter   string `xml:",omitempty"`
	IsTruncated bool
	// Entries is the result of encodeEntries.
	Entries      []byte             `xml:",innerxml"`
	EncodingType types.EncodingType `xml:",omitempty"`

	page     client.ObjectPage
	encoding keyEncoding
}

func (request *request) getParameter(name string) string {
	return string(request.http.QueryArgs().Peek(name))
}

func handleListObjects(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	marker := request.getParameter("marker")
	listing, err := request.listObjects(marker, request.getOwner())
	if err != nil {
		return &controllers.Response{}, err
	}
	listing.Marker = new(listing.encoding.encode(marker))
	listing.NextMarker = listing.encoding.encode(listing.page.NextStartAfter)
	return newListingResponse(ctx, listing), nil
}

func handleListObjectsV2(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	token := request.getParameter("continuation-token")
	lastKey, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return &controllers.Response{}, newArgumentError("The continuation token is invalid.")
	}
	var owner s3response.Owner
	if strings.EqualFold(request.getParameter("fetch-owner"), "true") {
		owner = request.getOwner()
	}
	startAfter := request.getParameter("start-after")
	listing, err := request.listObjects(max(startAfter, string(lastKey)), owner)
	if err != nil {
		return &controllers.Response{}, err
	}
	listing.StartAfter = listing.encoding.encode(startAfter)
	listing.ContinuationToken = token
	listing.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(listing.page.NextStartAfter))
	listing.KeyCount = new(len(listing.page.Objects) + len(listing.page.CommonPrefixes))
	return newListingResponse(ctx, listing), nil
}

func newListingResponse(ctx fiber.Ctx, listing *objectListing) *controllers.Response {
	region, _ := utils.ContextKeyRegion.Get(ctx).(string)
	return &controllers.Response{Data: listing, Headers: map[string]*string{"x-amz-bucket-region": &region}}
}

// listObjects sets the fields that both operations have. The zero value of owner is omitted.
func (request *request) listObjects(startAfter string, owner s3response.Owner) (*objectListing, error) {
	maxKeys, limitError := utils.ParseMaxLimiter(request.getParameter("max-keys"), utils.LimiterTypeMaxKeys)
	encoding, encodingError := request.getKeyEncoding()
	err := cmp.Or(limitError, encodingError)
	if err != nil {
		return nil, err
	}
	options := client.ListOptions{
		Prefix: request.getParameter("prefix"), Delimiter: request.getParameter("delimiter"),
		StartAfter: startAfter, Limit: int(maxKeys),
	}
	page, err := listPage(options, func(options client.ListOptions) (client.ObjectPage, error) {
		return request.getClient().List(request.ctx, request.target.bucket, options)
	})
	return &objectListing{
		Name: request.target.bucket, MaxKeys: maxKeys, EncodingType: encoding.name, IsTruncated: page.IsTruncated,
		Prefix: encoding.encode(options.Prefix), Delimiter: encoding.encode(options.Delimiter),
		Entries: encodeEntries(page, encoding, owner), page: page, encoding: encoding,
	}, request.convertError(err)
}

// encodeEntries returns the Contents and CommonPrefixes elements of page. The reflection of
// encoding/xml would be half of a listing's CPU time in the gateway.
func encodeEntries(page client.ObjectPage, encoding keyEncoding, owner s3response.Owner) []byte {
	var document, ownerElement elementWriter
	ownerElement.writeOptional("<Owner><ID>", owner.ID, "</ID>")
	ownerElement.writeOptional("<DisplayName>", owner.DisplayName, "</DisplayName>")
	if owner.ID != "" {
		ownerElement.WriteString("</Owner>")
	}
	document.Grow((len(page.Objects) + len(page.CommonPrefixes)/4) * usualEntrySize)
	for index := range page.Objects {
		object := &page.Objects[index]
		document.WriteString("<Contents><Key>")
		document.writeText(encoding.encode(object.Key))
		document.WriteString("</Key><LastModified>")
		document.Write(getLastModified(*object).UTC().AppendFormat(document.AvailableBuffer(), time.RFC3339))
		document.WriteString("</LastModified><ETag>&#34;")
		document.writeText(object.ETag)
		document.WriteString("&#34;</ETag>")
		document.writeOptional("<ChecksumAlgorithm>", object.Checksum.Algorithm, "</ChecksumAlgorithm>")
		document.writeOptional("<ChecksumType>", object.Checksum.Type, "</ChecksumType>")
		document.WriteString("<Size>")
		document.Write(strconv.AppendInt(document.AvailableBuffer(), object.Size, 10))
		document.WriteString("</Size>")
		document.Write(ownerElement.Bytes())
		document.WriteString("<StorageClass>" + storageClass + "</StorageClass></Contents>")
	}
	for _, prefix := range page.CommonPrefixes {
		document.writeOptional("<CommonPrefixes><Prefix>", encoding.encode(prefix), "</Prefix></CommonPrefixes>")
	}
	return document.Bytes()
}

type elementWriter struct{ bytes.Buffer }

func (writer *elementWriter) writeText(text string) {
	for index := range len(text) {
		if character := text[index]; character < '(' || character == '<' || character == '>' || character > '~' {
			_ = xml.EscapeText(writer, []byte(text)) // A bytes.Buffer returns no error.
			return
		}
	}
	writer.WriteString(text)
}

// writeOptional writes nothing if text is empty.
func (writer *elementWriter) writeOptional(startTags, text, endTags string) {
	if text != "" {
		writer.WriteString(startTags)
		writer.writeText(text)
		writer.WriteString(endTags)
	}
}
