package gateway

import (
	"context"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
)

// keyEncoding is the encoding-type of a listing, which versitygw does not pass on.
// Keys can contain characters that XML 1.0 cannot.
type keyEncoding struct {
	name    types.EncodingType
	escaper *keyEscaper
}

func (request *request) getKeyEncoding() (keyEncoding, error) {
	encoding := types.EncodingType(request.http.QueryArgs().Peek("encoding-type"))
	if encoding != "" && encoding != types.EncodingTypeUrl {
		return keyEncoding{}, newAPIError(http.StatusBadRequest, "InvalidArgument", "encoding-type must be url.")
	}
	return keyEncoding{name: encoding, escaper: &request.keyEscaper}, nil
}

func (encoding keyEncoding) encode(key string) string {
	if encoding.name == "" {
		return encoding.escaper.escapeKey(key)
	}
	// Clients decode %20 correctly whether or not they treat a plus sign as a space.
	return strings.ReplaceAll(strings.ReplaceAll(url.QueryEscape(key), "%2F", "/"), "+", "%20")
}

// listPage returns an empty page if options.Limit is 0. It lists all the same, so that the permission is checked.
func listPage[Page any](options client.ListOptions, list func(client.ListOptions) (Page, error)) (page Page, err error) {
	if options.Limit != 0 {
		return list(options)
	}
	options.Limit = 1
	_, err = list(options)
	return page, err
}

func (*clusterBackend) ListMultipartUploads(
	ctx context.Context, input *s3.ListMultipartUploadsInput,
) (result s3response.ListMultipartUploadsResult, err error) {
	request := getRequest(ctx)
	bucket := strings.Clone(*input.Bucket)
	encoding, err := request.getKeyEncoding()
	if err != nil {
		return result, err
	}
	var uploadIDMarker string
	if *input.KeyMarker != "" {
		uploadIDMarker = *input.UploadIdMarker
	}
	options := client.ListOptions{
		Prefix: *input.Prefix, Delimiter: *input.Delimiter, StartAfter: *input.KeyMarker, Limit: int(*input.MaxUploads),
	}
	page, err := listPage(options, func(options client.ListOptions) (client.UploadPage, error) {
		return request.getClient().ListUploads(request.ctx, bucket, options, uploadIDMarker)
	})
	result = s3response.ListMultipartUploadsResult{
		Bucket:             bucket,
		MaxUploads:         int(*input.MaxUploads),
		EncodingType:       string(encoding.name),
		IsTruncated:        page.IsTruncated,
		Prefix:             encoding.encode(*input.Prefix),
		Delimiter:          encoding.encode(*input.Delimiter),
		KeyMarker:          encoding.encode(*input.KeyMarker),
		UploadIDMarker:     *input.UploadIdMarker,
		NextKeyMarker:      encoding.encode(page.NextStartAfter),
		NextUploadIDMarker: page.NextStartAfterUploadID,
	}
	owner := request.getOwner()
	for _, upload := range page.Uploads {
		result.Uploads = append(result.Uploads, s3response.Upload{
			Key:               encoding.encode(upload.Key),
			UploadID:          upload.UploadID,
			Initiated:         upload.CreatedAt,
			Initiator:         s3response.Initiator(owner),
			Owner:             owner,
			StorageClass:      storageClass,
			ChecksumAlgorithm: types.ChecksumAlgorithm(upload.Checksum.Algorithm),
			ChecksumType:      types.ChecksumType(upload.Checksum.Type),
		})
	}
	for _, prefix := range page.CommonPrefixes {
		result.CommonPrefixes = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: encoding.encode(prefix)})
	}
	return result, request.convertError(err)
}
