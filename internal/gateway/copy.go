package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/rpc/admission"
)

// A copy holds download memory while it waits for upload memory and the reverse, so many large ones would
// mostly evict each other's windows. Each therefore reserves its size, within these limits, of copyCapacity.
// One account runs 9 large copies or 576 small ones.
const (
	minCopyWeight = 64 << 10
	maxCopyWeight = 4 << 20
	copyCapacity  = 12 * maxCopyWeight
)

// checkCopy finds the foreseeable refusals of a copy before any status is sent. The copy checks
// everything again.
func (request *request) checkCopy(source *copySource, destination objectName, conditions client.Conditions) error {
	wasAdmitted := admission.IsAdmitted(request.ctx)
	err := request.checkBothObjects(source, destination, conditions)
	if errors.Is(err, client.ErrRateLimited) && !wasAdmitted && admission.IsAdmitted(request.ctx) {
		// One of the two first calls has taken the allowance of the other, which now waits for it.
		return request.checkBothObjects(source, destination, conditions)
	}
	return err
}

func (request *request) checkBothObjects(source *copySource, destination objectName, conditions client.Conditions) error {
	var destinationError error
	var destinationCheck sync.WaitGroup
	destinationCheck.Go(func() {
		defer request.filter.recoverPanic(&destinationError)
		destinationError = request.checkDestination(destination, conditions)
	})
	_, sourceError := request.checkSource(source)
	destinationCheck.Wait()
	return cmp.Or(sourceError, destinationError)
}

func (cluster *clusterBackend) CopyObject(
	ctx context.Context, input s3response.CopyObjectInput,
) (output s3response.CopyObjectOutput, err error) {
	request := getRequest(ctx)
	destination := newObjectName(input.Bucket, input.Key)
	source, sourceError := request.parseCopySource()
	attributes, lock, attributeError := request.parseNewVersion(&request.http.Request.Header)
	conditions, conditionError := request.getWriteConditions()
	if err := cmp.Or(sourceError, attributeError, conditionError); err != nil {
		return output, err
	}
	changes := client.UpdateOptions{
		Attributes:      attributes,
		ReplaceMetadata: input.MetadataDirective == types.MetadataDirectiveReplace,
		ReplaceTags:     input.TaggingDirective == types.TaggingDirectiveReplace,
		Checksum:        client.Checksum{Algorithm: strings.ToUpper(string(input.ChecksumAlgorithm))},
		Conditions:      conditions,
	}
	isUpdate, err := request.isCopyOntoItself(source, destination)
	isUpdate = isUpdate && lock == client.Lock{} // Only a new version takes a lock.
	switch {
	case err != nil:
	case !isUpdate:
		err = request.checkCopy(&source, destination, conditions)
	case changes.Checksum.Algorithm != "":
		err = request.checkUpdate(&source, conditions)
	default: // No content is read, so the status waits for the result.
		var updated client.Object
		updated, err = cluster.updateInPlace(request, source, changes)
		if !needsNewVersion(source, err) {
			request.reportExpiration(updated.Expiration)
			return newCopyOutput(updated, updated.VersionID), request.convertError(err)
		}
		isUpdate = false
		err = request.checkCopy(&source, destination, conditions)
	}
	if err != nil {
		return output, request.convertError(err)
	}
	output, err = runWithKeepAlive(request, func() (s3response.CopyObjectOutput, error) {
		if isUpdate {
			updated, err := cluster.updateInPlace(request, source, changes)
			if !needsNewVersion(source, err) {
				return newCopyOutput(updated, updated.VersionID), err
			}
		}
		return repeatAfterChange(func() (s3response.CopyObjectOutput, error) {
			return cluster.copyContent(request, source, destination, changes, lock)
		})
	})
	request.setExpirationHeader(getValue(output.Expiration)) // versitygw ignores the field.
	if output.CopyObjectResult == nil {                      // versitygw reads it even if a slowResponse sends the result.
		output.CopyObjectResult = &s3response.CopyObjectResult{}
	}
	return output, err
}

func newCopyOutput(object client.Object, sourceVersionID string) s3response.CopyObjectOutput {
	result := &s3response.CopyObjectResult{
		ETag:         quoteETag(object.ETag),
		LastModified: new(getLastModified(object)),
		ChecksumType: types.ChecksumType(object.Checksum.Type),
	}
	setChecksumField(result, object.Checksum)
	return s3response.CopyObjectOutput{
		CopyObjectResult: result, VersionId: new(getCreatedVersionID(object)), CopySourceVersionId: &sourceVersionID,
		Expiration: omitZero(formatExpiration(object.Expiration)),
	}
}

// copyContent uploads the bytes again, because a segment belongs to one version, in its key's shard.
func (cluster *clusterBackend) copyContent(
	request *request, source copySource, destination objectName, changes client.UpdateOptions, lock client.Lock,
) (output s3response.CopyObjectOutput, err error) {
	err = cluster.readSource(request, source, func(reader *client.Reader) error {
		attributes := reader.Object.Attributes
		delete(attributes.ContentHeaders, redirectHeader) // S3 never copies it.
		if redirect := changes.Attributes.ContentHeaders[redirectHeader]; redirect != "" {
			headers := map[string]string{redirectHeader: redirect}
			maps.Copy(headers, attributes.ContentHeaders)
			attributes.ContentHeaders = headers
		}
		if changes.ReplaceMetadata {
			attributes.ContentHeaders = changes.Attributes.ContentHeaders
			attributes.UserMetadata = changes.Attributes.UserMetadata
		}
		if changes.ReplaceTags {
			attributes.Tags = changes.Attributes.Tags
		}
		body, err := newDigestReader(
			reader,
			client.Checksum{Algorithm: cmp.Or(changes.Checksum.Algorithm, reader.Object.Checksum.Algorithm)},
			"",
		)
		if err != nil {
			return err
		}
		options := client.PutOptions{Attributes: attributes, Conditions: changes.Conditions, Lock: lock}
		if source.objectName == destination {
			options.RequireUnchangedSource(reader.Object, source.versionID)
		}
		object, err := request.putObject(destination, body, reader.Length, options)
		output = newCopyOutput(object, reader.Object.VersionID)
		return explainChangedSource(err, reader.Object, options.Conditions)
	})
	return output, err
}

// repeatAfterChange starts a copy again if the version that it has read is overwritten
// or gets another date, which need not fail a condition that the request has.
func repeatAfterChange[Result any](attemptCopy func() (Result, error)) (result Result, err error) {
	const maxAttemptCount = 8
	for range maxAttemptCount {
		result, err = attemptCopy()
		if !errors.Is(err, client.ErrObjectChanged) {
			break
		}
	}
	return result, err
}

// explainChangedSource takes the error of a write whose conditions require the version source. It returns
// client.ErrObjectChanged if only that condition can have failed.
func explainChangedSource(err error, source client.Object, conditions client.Conditions) error {
	isConditional := conditions.IfVersion != ""
	if isConditional && errors.Is(err, client.ErrPreconditionFailed) && meetsWriteConditions(source, conditions) {
		return errors.Join(client.ErrUnavailable, client.ErrObjectChanged)
	}
	return err
}

func (cluster *clusterBackend) UploadPartCopy(
	ctx context.Context, input *s3.UploadPartCopyInput,
) (output s3response.CopyPartResult, err error) {
	request := getRequest(ctx)
	source, err := request.parseCopySource()
	if err != nil {
		return output, err
	}
	name := newUploadName(input.Bucket, input.Key, input.UploadId)
	upload, err := request.getUpload(name)
	if err == nil {
		err = request.checkCopy(&source, name.objectName, client.Conditions{})
	}
	if err != nil {
		return output, request.convertError(err)
	}
	return runWithKeepAlive(request, func() (s3response.CopyPartResult, error) {
		var part client.Part
		var sourceVersionID string
		err := cluster.readSource(request, source, func(reader *client.Reader) error {
			sourceVersionID = reader.Object.VersionID
			body, err := newDigestReader(reader, client.Checksum{Algorithm: upload.Checksum.Algorithm}, "")
			if err == nil {
				part, err = request.putPart(name, int(*input.PartNumber), body, reader.Length)
			}
			return err
		})
		result := s3response.CopyPartResult{
			ETag: quoteETag(part.ETag), LastModified: part.ModifiedAt, CopySourceVersionId: sourceVersionID,
		}
		setChecksumField(&result, part.Checksum)
		return result, err
	})
}
