package gateway

import (
	"context"
	"encoding/base64"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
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

// encodeOptional omits an empty key from the response.
func (encoding keyEncoding) encodeOptional(key string) *string {
	return backend.GetPtrFromString(encoding.encode(key))
}

// objectListing is what the two calls that list objects share.
type objectListing struct {
	client.ObjectPage
	encoding       keyEncoding
	contents       []s3response.Object
	commonPrefixes []types.CommonPrefix
}

// listObjects returns an empty page if options.Limit is 0.
func (request *request) listObjects(
	bucket string, options client.ListOptions, includeOwner bool,
) (listing objectListing, err error) {
	if listing.encoding, err = request.getKeyEncoding(); err != nil {
		return listing, err
	}
	bucket = strings.Clone(bucket)
	if options.Limit == 0 {
		_, err = request.getClient().GetBucket(request.ctx, bucket)
	} else {
		listing.ObjectPage, err = request.getClient().List(request.ctx, bucket, options)
	}
	var owner *types.Owner
	if includeOwner {
		owner = &types.Owner{ID: new(request.getOwnerID())}
	}
	for index := range listing.Objects {
		object := &listing.Objects[index]
		entry := s3response.Object{
			Key:          new(listing.encoding.encode(object.Key)),
			ETag:         quoteETag(object.ETag),
			Size:         &object.Size,
			LastModified: new(getLastModified(*object)),
			StorageClass: storageClass,
			Owner:        owner,
			ChecksumType: types.ChecksumType(object.Checksum.Type),
		}
		if object.Checksum.Algorithm != "" {
			entry.ChecksumAlgorithm = []types.ChecksumAlgorithm{types.ChecksumAlgorithm(object.Checksum.Algorithm)}
		}
		listing.contents = append(listing.contents, entry)
	}
	for _, prefix := range listing.CommonPrefixes {
		listing.commonPrefixes = append(
			listing.commonPrefixes, types.CommonPrefix{Prefix: new(listing.encoding.encode(prefix))},
		)
	}
	return listing, request.convertError(err)
}

func (*clusterBackend) ListObjects(
	ctx context.Context, input *s3.ListObjectsInput,
) (s3response.ListObjectsResult, error) {
	listing, err := getRequest(ctx).listObjects(
		*input.Bucket,
		client.ListOptions{
			Prefix:     *input.Prefix,
			Delimiter:  *input.Delimiter,
			StartAfter: *input.Marker,
			Limit:      int(*input.MaxKeys),
		},
		true,
	)
	encoding := listing.encoding
	return s3response.ListObjectsResult{
		Name: input.Bucket, MaxKeys: input.MaxKeys, EncodingType: encoding.name,
		Prefix: new(encoding.encode(*input.Prefix)), Delimiter: encoding.encodeOptional(*input.Delimiter),
		Marker: new(encoding.encode(*input.Marker)), NextMarker: encoding.encodeOptional(listing.NextStartAfter),
		IsTruncated: &listing.IsTruncated, Contents: listing.contents, CommonPrefixes: listing.commonPrefixes,
	}, err
}

func (*clusterBackend) ListObjectsV2(
	ctx context.Context, input *s3.ListObjectsV2Input,
) (s3response.ListObjectsV2Result, error) {
	lastKey, err := base64.RawURLEncoding.DecodeString(*input.ContinuationToken)
	if err != nil {
		return s3response.ListObjectsV2Result{}, newAPIError(
			http.StatusBadRequest, "InvalidArgument", "The continuation token is invalid.",
		)
	}
	listing, err := getRequest(ctx).listObjects(*input.Bucket, client.ListOptions{
		Prefix:     *input.Prefix,
		Delimiter:  *input.Delimiter,
		StartAfter: max(*input.StartAfter, string(lastKey)),
		Limit:      int(*input.MaxKeys),
	}, *input.FetchOwner)
	encoding := listing.encoding
	return s3response.ListObjectsV2Result{
		Name:              input.Bucket,
		MaxKeys:           input.MaxKeys,
		EncodingType:      encoding.name,
		Prefix:            new(encoding.encode(*input.Prefix)),
		Delimiter:         encoding.encodeOptional(*input.Delimiter),
		StartAfter:        encoding.encodeOptional(*input.StartAfter),
		ContinuationToken: backend.GetPtrFromString(*input.ContinuationToken),
		NextContinuationToken: backend.GetPtrFromString(
			base64.RawURLEncoding.EncodeToString([]byte(listing.NextStartAfter)),
		),
		KeyCount:       new(int32(len(listing.contents) + len(listing.commonPrefixes))),
		IsTruncated:    &listing.IsTruncated,
		Contents:       listing.contents,
		CommonPrefixes: listing.commonPrefixes,
	}, err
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
	var page client.UploadPage
	if *input.MaxUploads == 0 {
		_, err = request.getClient().GetBucket(request.ctx, bucket)
	} else {
		page, err = request.getClient().ListUploads(
			request.ctx,
			bucket,
			client.ListOptions{
				Prefix:     *input.Prefix,
				Delimiter:  *input.Delimiter,
				StartAfter: *input.KeyMarker,
				Limit:      int(*input.MaxUploads),
			},
			uploadIDMarker,
		)
	}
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
	owner := s3response.Owner{ID: request.getOwnerID()}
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
