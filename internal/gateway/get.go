package gateway

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

// selection is the bytes of an object that a GET or a HEAD describes.
type selection struct {
	object         client.Object
	part           client.Part
	offset, length int64
	isRange        bool
}

// selectBytes evaluates the conditions and the Range header against object.
func (request *request) selectBytes(object client.Object, rangeHeader string) (selection, error) {
	selected := selection{object: object}
	conditions, _ := request.getReadConditions("") // RFC 9110 requires a read to ignore an invalid date.
	err := conditions.evaluate(object)
	if errors.Is(err, errNotModified) {
		request.http.Response.Header.Set("ETag", *quoteETag(object.ETag))
		request.http.Response.Header.Set("Last-Modified", getLastModified(object).Format(http.TimeFormat))
		for _, name := range []string{"Cache-Control", "Expires"} {
			if value := *getContentHeader(object, name); value != "" {
				request.http.Response.Header.Set(name, value)
			}
		}
	}
	if err == nil {
		selected.offset, selected.length, selected.isRange, err = backend.ParseObjectRange(object.Size, rangeHeader)
	}
	return selected, err
}

// selectPart narrows the selection, unless part is zero.
func (selected *selection) selectPart(part client.Part) {
	if part.Number != 0 {
		selected.part = part
		selected.offset = part.Offset
		selected.length = part.Size
		selected.isRange = part.Size > 0
	}
}

func (selected *selection) getContentRange() *string {
	if !selected.isRange {
		return nil
	}
	return new(fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, selected.object.Size))
}

func (selected *selection) getPartCount() *int32 {
	if selected.part.Number == 0 {
		return nil
	}
	return convertCount(selected.object.PartCount)
}

// getChecksum returns the checksum of exactly the selected bytes, if one is known.
func (selected *selection) getChecksum(mode types.ChecksumMode) client.Checksum {
	switch {
	case mode != types.ChecksumModeEnabled:
		return client.Checksum{}
	case selected.part.Number != 0 && selected.object.PartCount > 0:
		return client.Checksum{
			Algorithm: selected.part.Checksum.Algorithm,
			Type:      selected.object.Checksum.Type,
			Value:     selected.part.Checksum.Value,
		}
	case selected.length == selected.object.Size:
		return selected.object.Checksum
	default:
		return client.Checksum{}
	}
}

func convertCount(count int) *int32 {
	if count == 0 {
		return nil
	}
	return new(int32(count))
}

// convertRange interprets a Range header before the size of the object is known.
// It returns nil for a header that is to be ignored or is never satisfiable.
func convertRange(header string) *client.Range {
	offset, length, isRange, _ := backend.ParseObjectRange(math.MaxInt64, header)
	switch {
	case !isRange:
		return nil
	case strings.HasPrefix(header, "bytes=-"):
		return &client.Range{Offset: -length}
	default:
		return &client.Range{Offset: offset, Length: length}
	}
}

func (*clusterBackend) GetObject(ctx context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	request := getRequest(ctx)
	reader, selected, err := request.openObject(input)
	if err != nil {
		return nil, request.convertVersionError(err)
	}
	object := selected.object
	request.reportVersion(object)
	request.reportLock(object.Lock)
	request.reportExpiration(object.Expiration)
	checksum := selected.getChecksum(input.ChecksumMode)
	output := &s3.GetObjectOutput{
		Body:               newResponseBody(reader, request),
		AcceptRanges:       new("bytes"),
		ContentLength:      &selected.length,
		ContentRange:       selected.getContentRange(),
		PartsCount:         selected.getPartCount(),
		ETag:               quoteETag(object.ETag),
		LastModified:       new(getLastModified(object)),
		ChecksumType:       types.ChecksumType(checksum.Type),
		StorageClass:       storageClass,
		Metadata:           request.filterMetadata(object.Attributes.UserMetadata),
		TagCount:           convertCount(len(object.Attributes.Tags)),
		CacheControl:       getContentHeader(object, "Cache-Control"),
		ContentDisposition: getContentHeader(object, "Content-Disposition"),
		ContentEncoding:    getContentHeader(object, "Content-Encoding"),
		ContentLanguage:    getContentHeader(object, "Content-Language"),
		ContentType:        getContentHeader(object, "Content-Type"),
		ExpiresString:      getContentHeader(object, "Expires"),

		WebsiteRedirectLocation: getContentHeader(object, redirectHeader),
	}
	setChecksumField(output, checksum)
	return output, nil
}

// errRangeIgnored restarts a read without its Range header.
var errRangeIgnored = errors.New("range does not apply")

func (request *request) openObject(input *s3.GetObjectInput) (reader *client.Reader, selected selection, err error) {
	defer request.cancelAbandonedDownload()()
	name := newObjectName(input.Bucket, input.Key)
	ctx := servicereport.WithRecipient(request.ctx, servicereport.Recipient{
		Account:            ids.AccountID(request.account.UserID),
		DeferUntilReceived: getClientConnection(request.http).deliveries.addChunk,
	})
	for _, rangeHeader := range []string{*input.Range, ""} {
		byteRange := convertRange(rangeHeader)
		reader, err = request.getClient().Get(ctx, name.bucket, name.key, client.GetOptions{
			VersionID:  request.getVersionID(),
			Range:      byteRange,
			PartNumber: int(aws.ToInt32(input.PartNumber)),
			Check: func(object client.Object) (err error) {
				if rangeHeader != "" && !isRangeCurrent(request.getHeader("If-Range"), object) {
					return errRangeIgnored
				}
				selected, err = request.selectBytes(object, rangeHeader)
				if err == nil && byteRange != nil && !selected.isRange {
					return errRangeIgnored // A suffix of an empty object is the whole object.
				}
				return err
			},
		})
		if !errors.Is(err, errRangeIgnored) {
			break
		}
	}
	if err == nil {
		selected.selectPart(reader.Part)
	}
	return reader, selected, err
}

// isRangeCurrent evaluates If-Range, which keeps a resumed download from joining two versions.
func isRangeCurrent(ifRange string, object client.Object) bool {
	return ifRange == "" || unquoteETag(ifRange) == object.ETag ||
		ifRange == getLastModified(object).Format(http.TimeFormat)
}

func (*clusterBackend) HeadObject(ctx context.Context, input *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	request := getRequest(ctx)
	name := newObjectName(input.Bucket, input.Key)
	object, part, err := request.getClient().HeadVersion(
		request.ctx, name.bucket, name.key, request.getVersionID(), int(aws.ToInt32(input.PartNumber)),
	)
	if err != nil {
		return nil, request.convertVersionError(err)
	}
	selected, err := request.selectBytes(object, *input.Range)
	if err != nil {
		return nil, err
	}
	selected.selectPart(part)
	request.reportVersion(object)
	request.reportLock(object.Lock)
	request.reportExpiration(object.Expiration)
	checksum := selected.getChecksum(input.ChecksumMode)
	output := &s3.HeadObjectOutput{
		AcceptRanges:       new("bytes"),
		ContentLength:      &selected.length,
		ContentRange:       selected.getContentRange(),
		PartsCount:         selected.getPartCount(),
		ETag:               quoteETag(object.ETag),
		LastModified:       new(getLastModified(object)),
		ChecksumType:       types.ChecksumType(checksum.Type),
		StorageClass:       storageClass,
		Metadata:           request.filterMetadata(object.Attributes.UserMetadata),
		TagCount:           convertCount(len(object.Attributes.Tags)),
		CacheControl:       getContentHeader(object, "Cache-Control"),
		ContentDisposition: getContentHeader(object, "Content-Disposition"),
		ContentEncoding:    getContentHeader(object, "Content-Encoding"),
		ContentLanguage:    getContentHeader(object, "Content-Language"),
		ContentType:        getContentHeader(object, "Content-Type"),
		ExpiresString:      getContentHeader(object, "Expires"),

		WebsiteRedirectLocation: getContentHeader(object, redirectHeader),
	}
	setChecksumField(output, checksum)
	return output, nil
}
