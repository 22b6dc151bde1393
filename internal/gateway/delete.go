package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// convertDeleteError makes the unconditional deletion of a missing object succeed.
func (request *request) convertDeleteError(err error, conditions client.Conditions) error {
	if errors.Is(err, client.ErrObjectNotFound) && conditions == (client.Conditions{}) {
		return nil
	}
	return request.convertError(err)
}

func (*clusterBackend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	conditions, err := newDeleteConditions(input.IfMatch, input.IfMatchSize, input.IfMatchLastModifiedTime)
	if err = cmp.Or(err, checkVersionID(*input.VersionId)); err != nil {
		return nil, err
	}
	request := getRequest(ctx)
	name := newObjectName(input.Bucket, input.Key)
	err = request.getClient().Delete(request.ctx, name.bucket, name.key, conditions)
	return &s3.DeleteObjectOutput{}, request.convertDeleteError(err, conditions)
}

func (*clusterBackend) DeleteObjects(
	ctx context.Context, input *s3.DeleteObjectsInput,
) (result s3response.DeleteResult, err error) {
	request := getRequest(ctx)
	// versitygw does not pass Quiet on.
	var document struct{ Quiet bool }
	if xml.Unmarshal(request.http.Request.Body(), &document) != nil ||
		len(input.Delete.Objects) > objectlimit.MaxDeleteKeys {
		return result, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	var accepted []types.ObjectIdentifier
	var deletions []client.Deletion
	for _, object := range input.Delete.Objects {
		conditions, err := newDeleteConditions(object.ETag, object.Size, object.LastModifiedTime)
		if err = cmp.Or(err, checkVersionID(aws.ToString(object.VersionId))); err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, err))
			continue
		}
		accepted = append(accepted, object)
		deletions = append(deletions, client.Deletion{Key: aws.ToString(object.Key), Conditions: conditions})
	}
	outcomes, err := request.getClient().DeleteMany(request.ctx, strings.Clone(*input.Bucket), deletions)
	for index, outcome := range outcomes {
		object := accepted[index]
		if err := request.convertDeleteError(outcome, deletions[index].Conditions); err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(object.Key, object.VersionId, err))
		} else if !document.Quiet {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: object.Key, VersionId: object.VersionId})
		}
	}
	return result, request.convertError(err)
}
