package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// checkBodySize applies S3's limit for one request, which versitygw skips for
// aws-chunked bodies.
func checkBodySize(size int64) error {
	if size < 0 {
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	if size > objectlimit.MaxPartSize {
		return s3err.GetEntityTooLargeErr(size, objectlimit.MaxPartSize)
	}
	return nil
}

// checkUpload finds the foreseeable refusals of an upload of size bytes whose client has
// asked for them with "Expect: 100-continue". The commit checks everything again.
func (request *request) checkUpload(name objectName, size int64, conditions client.Conditions) error {
	if !request.body.isWithheld() || size == 0 {
		return nil
	}
	return request.checkDestination(name, conditions)
}

// checkDestination returns the error that the access key, the bucket, the quota or conditions
// would now give to a write of name.
func (request *request) checkDestination(name objectName, conditions client.Conditions) error {
	err := request.getClient().CheckUpload(request.ctx, name.bucket, name.key)
	if err != nil || conditions == (client.Conditions{}) {
		return err
	}
	object, err := request.getClient().Head(request.ctx, name.bucket, name.key)
	switch {
	case errors.Is(err, client.ErrPermissionDenied): // The access key may write but not read.
		return nil
	case conditions.IfNoneMatch != "" && errors.Is(err, client.ErrObjectNotFound):
		return nil
	case err == nil && !meetsWriteConditions(object, conditions):
		return client.ErrPreconditionFailed
	default:
		return err
	}
}

func (*clusterBackend) PutObject(
	ctx context.Context, input s3response.PutObjectInput,
) (output s3response.PutObjectOutput, err error) {
	request := getRequest(ctx)
	attributes, lock, attributeError := request.parseNewVersion(&request.http.Request.Header)
	conditions, conditionError := request.getWriteConditions()
	body, bodyError := request.newBodyDigestReader(input.Body, getDeclaredChecksum(&input, input.ChecksumAlgorithm))
	if err := cmp.Or(checkBodySize(*input.ContentLength), attributeError, conditionError, bodyError); err != nil {
		return output, err
	}
	name := newObjectName(input.Bucket, input.Key)
	if err := request.checkUpload(name, *input.ContentLength, conditions); err != nil {
		return output, request.convertError(err)
	}
	object, err := request.putObject(name, body, *input.ContentLength,
		client.PutOptions{Attributes: attributes, Conditions: conditions, Lock: lock})
	if err != nil {
		return output, request.convertError(err)
	}
	request.reportExpiration(object.Expiration)
	output = s3response.PutObjectOutput{
		ETag:         *quoteETag(object.ETag),
		Size:         &object.Size,
		VersionID:    getCreatedVersionID(object),
		ChecksumType: types.ChecksumType(object.Checksum.Type),
	}
	setChecksumField(&output, object.Checksum)
	return output, nil
}

// putObject takes the ETag and the checksum from body.
func (request *request) putObject(name objectName, body *digestReader, size int64, options client.PutOptions,
) (client.Object, error) {
	checkBody := options.Finalize
	options.StartedAt = request.startedAt
	options.Finalize = func(options *client.PutOptions) error {
		options.ETag, options.Checksum = body.getDigests()
		if checkBody == nil {
			return nil
		}
		return checkBody(options)
	}
	result, err := request.getClient().Put(request.ctx, name.bucket, name.key, body, size, options)
	if err == nil && result.Size > 0 {
		piecesAtAcknowledgement.Observe(float64(result.PieceCount))
	}
	return result.Object, err
}
