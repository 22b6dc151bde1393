package gateway

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

type uploadName struct {
	objectName
	uploadID string
}

func newUploadName(bucket, key, uploadID *string) uploadName {
	return uploadName{objectName: newObjectName(bucket, key), uploadID: strings.Clone(*uploadID)}
}

func (request *request) listParts(name uploadName, startAfterNumber, limit int) (client.PartPage, error) {
	return request.getClient().ListParts(request.ctx, name.bucket, name.key, name.uploadID, startAfterNumber, limit)
}

func (request *request) getUpload(name uploadName) (client.Upload, error) {
	page, err := request.listParts(name, objectlimit.MaxPartCount, 1)
	return page.Upload, err
}

func (request *request) putPart(name uploadName, partNumber int, body *digestReader, size int64) (client.Part, error) {
	return request.getClient().PutPart(
		request.ctx,
		name.bucket,
		name.key,
		name.uploadID,
		partNumber,
		body,
		size,
		client.PartOptions{
			Finalize: func(options *client.PartOptions) error {
				options.ETag, options.Checksum = body.getDigests()
				return nil
			},
		},
	)
}

func (*clusterBackend) CreateMultipartUpload(
	ctx context.Context, input s3response.CreateMultipartUploadInput,
) (output s3response.InitiateMultipartUploadResult, err error) {
	request := getRequest(ctx)
	name := newObjectName(input.Bucket, input.Key)
	attributes, lock, err := request.parseNewVersion(&request.http.Request.Header)
	if err != nil {
		return output, err
	}
	uploadID, err := request.getClient().CreateLockedUpload(request.ctx, name.bucket, name.key, attributes,
		client.Checksum{Algorithm: string(input.ChecksumAlgorithm), Type: string(input.ChecksumType)}, lock)
	output = s3response.InitiateMultipartUploadResult{
		Bucket: name.bucket, Key: request.escapeKey(name.key), UploadId: uploadID,
	}
	return output, request.convertError(err)
}

func (*clusterBackend) UploadPart(ctx context.Context, input *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	if err := checkBodySize(*input.ContentLength); err != nil {
		return nil, err
	}
	request := getRequest(ctx)
	name := newUploadName(input.Bucket, input.Key, input.UploadId)
	upload, err := request.getUpload(name)
	if err != nil {
		return nil, request.convertError(err)
	}
	declared := getDeclaredChecksum(input, input.ChecksumAlgorithm)
	if declared.Algorithm == "" && upload.Checksum.Type == fullObjectChecksum {
		declared.Algorithm = upload.Checksum.Algorithm
	}
	if upload.Checksum.Algorithm != "" && declared.Algorithm != upload.Checksum.Algorithm {
		return nil, newChecksumMismatchError(upload.Checksum.Algorithm, declared.Algorithm)
	}
	body, err := request.newBodyDigestReader(input.Body, declared)
	if err != nil {
		return nil, err
	}
	if err := request.checkUpload(name.objectName, *input.ContentLength, client.Conditions{}); err != nil {
		return nil, request.convertError(err)
	}
	part, err := request.putPart(name, int(*input.PartNumber), body, *input.ContentLength)
	output := &s3.UploadPartOutput{ETag: quoteETag(part.ETag)}
	setChecksumField(output, part.Checksum)
	return output, request.convertError(err)
}

func (*clusterBackend) ListParts(ctx context.Context, input *s3.ListPartsInput) (s3response.ListPartsResult, error) {
	request := getRequest(ctx)
	name := newUploadName(input.Bucket, input.Key, input.UploadId)
	marker, _ := strconv.Atoi(*input.PartNumberMarker) // versitygw has validated it; empty is 0.
	limit := cmp.Or(int(*input.MaxParts), client.MaxListLimit)
	page, err := request.listParts(name, marker, limit)
	owner := request.getOwner()
	output := s3response.ListPartsResult{
		Bucket:            name.bucket,
		Key:               request.escapeKey(name.key),
		UploadID:          name.uploadID,
		Initiator:         s3response.Initiator(owner),
		Owner:             owner,
		StorageClass:      storageClass,
		ChecksumAlgorithm: types.ChecksumAlgorithm(page.Upload.Checksum.Algorithm),
		ChecksumType:      types.ChecksumType(page.Upload.Checksum.Type),
		PartNumberMarker:  marker,
		MaxParts:          limit,
		IsTruncated:       page.IsTruncated,
	}
	for _, part := range page.Parts {
		entry := s3response.Part{
			PartNumber:   part.Number,
			LastModified: part.ModifiedAt,
			ETag:         *quoteETag(part.ETag),
			Size:         part.Size,
		}
		if page.Upload.Checksum.Algorithm != "" {
			setChecksumField(&entry, part.Checksum)
		}
		output.Parts = append(output.Parts, entry)
		output.NextPartNumberMarker = part.Number
	}
	return output, request.convertError(err)
}

func (*clusterBackend) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput) error {
	request := getRequest(ctx)
	name := newUploadName(input.Bucket, input.Key, input.UploadId)
	return request.convertError(request.getClient().AbortUpload(request.ctx, name.bucket, name.key, name.uploadID))
}
