package gateway

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

const (
	sizeConditionHeader = "x-amz-if-match-size"
	dateConditionHeader = "x-amz-if-match-last-modified-time"
)

// addSizeAndDate sets the conditions of deletion from the values that a request has for each.
func addSizeAndDate(deletion *client.Deletion, sizes, dates []string) error {
	if len(sizes) > 1 || len(dates) > 1 {
		return newArgumentError("A condition on the size or the time is repeated.")
	}
	if len(sizes) == 1 {
		size, err := strconv.ParseUint(sizes[0], 10, 63)
		if err != nil {
			return newArgumentError("The size of the condition is %.64q, expected a number of bytes.", sizes[0])
		}
		deletion.IfSize = &size
	}
	if len(dates) == 1 {
		deletion.IfDate = parseDate(dates[0])
		if deletion.IfDate == nil {
			return newArgumentError("The time of the condition is %.64q, expected an HTTP date.", dates[0])
		}
	}
	return nil
}

// listHeader returns the value of the header name, if the request has it.
func (request *request) listHeader(name string) []string {
	if !hasHeader(&request.http.Request.Header, name) {
		return nil
	}
	return []string{request.getHeader(name)}
}

// convertDeleteError makes the deletion of a missing object succeed, unless it is conditional on an ETag.
func (request *request) convertDeleteError(err error, conditions client.Conditions) error {
	if errors.Is(err, client.ErrObjectNotFound) && conditions == (client.Conditions{}) {
		return nil
	}
	return request.convertError(err)
}

func (*clusterBackend) DeleteObject(ctx context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	request := getRequest(ctx)
	conditions, err := request.getWriteConditions()
	if err != nil {
		return nil, err
	}
	deletion := client.Deletion{Key: request.target.key, VersionID: request.getVersionID(), Conditions: conditions}
	err = addSizeAndDate(&deletion, request.listHeader(sizeConditionHeader), request.listHeader(dateConditionHeader))
	if err != nil {
		return nil, err
	}
	deletion.BypassGovernance = request.bypassesGovernance()
	result := request.getClient().DeleteObject(request.ctx, request.target.bucket, deletion)
	return &s3.DeleteObjectOutput{
		VersionId: new(cmp.Or(result.DeleteMarkerID, deletion.VersionID)), DeleteMarker: new(result.DeleteMarkerID != ""),
	}, request.convertDeleteError(result.Err, conditions)
}

// deleteDocument is the body of DeleteObjects.
type deleteDocument struct {
	Quiet   bool
	Entries []deleteEntry `xml:"Object"`
	Others  []struct{}    `xml:",any"`
}

// deleteEntry has a slice for each element, so that an empty, an absent and a repeated one differ.
type deleteEntry struct {
	Keys       []string `xml:"Key"`
	VersionIDs []string `xml:"VersionId"`
	ETags      []string `xml:"ETag"`
	Sizes      []string `xml:"Size"`
	Dates      []string `xml:"LastModifiedTime"`
	// Others may be unknown conditions.
	Others []struct{ XMLName xml.Name } `xml:",any"`
}

func parseDeleteDocument(body []byte) (document deleteDocument, err error) {
	err = xml.Unmarshal(hideReferences(body), &document)
	if err != nil || !utf8.Valid(body) || len(document.Others) > 0 || len(document.Entries) > objectlimit.MaxDeleteKeys ||
		slices.ContainsFunc(document.Entries, func(entry deleteEntry) bool { return len(entry.Keys) != 1 }) {
		return document, s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return document, nil
}

func (entry deleteEntry) getKey() string { return resolveReferences(entry.Keys[0]) }

func (entry deleteEntry) toDeletion() (deletion client.Deletion, err error) {
	// minio-js sends an empty element for an entry without a version.
	deletion = client.Deletion{Key: entry.getKey(), VersionID: cmp.Or(entry.VersionIDs...)}
	switch {
	case len(entry.Others) > 0:
		return deletion, newNotImplementedError("A deletion with %.64q", entry.Others[0].XMLName.Local)
	case len(entry.VersionIDs) > 1 || len(entry.ETags) > 1:
		return deletion, newArgumentError("VersionId or ETag is repeated.")
	case len(entry.ETags) == 1:
		deletion.Conditions, err = newETagCondition(entry.ETags[0])
	}
	if err == nil && deletion.VersionID != "" {
		err = checkVersionID(deletion.VersionID)
	}
	if err == nil {
		err = addSizeAndDate(&deletion, entry.Sizes, entry.Dates)
	}
	return deletion, err
}

// estimateResultSize allows an error for each entry, and a character reference for each byte that may need one.
func estimateResultSize(body []byte, entryCount int) int {
	const errorSize, referenceSize = 256, 6
	size := len(body) + entryCount*errorSize
	for _, value := range body {
		if value < ' ' || strings.IndexByte(`"&'<>`, value) >= 0 {
			size += referenceSize
		}
	}
	return size
}

func handleDeleteObjects(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request := getRequest(ctx.RequestCtx())
	document, err := parseDeleteDocument(ctx.BodyRaw())
	if err == nil {
		err = request.reserveResponseMemory(estimateResultSize(ctx.BodyRaw(), len(document.Entries)))
	}
	if err != nil {
		return &controllers.Response{}, err
	}
	outcomes, err := request.deleteEntries(document.Entries)
	if err != nil {
		return &controllers.Response{}, request.convertError(err)
	}
	var result s3response.DeleteResult
	for index, entry := range document.Entries {
		key := request.escapeKey(entry.getKey())
		var versionID *string
		if len(entry.VersionIDs) > 0 {
			versionID = &entry.VersionIDs[0]
		}
		outcome := outcomes[index]
		deleted := types.DeletedObject{Key: &key, VersionId: versionID}
		if outcome.DeleteMarkerID != "" {
			deleted.DeleteMarker = new(true)
			deleted.DeleteMarkerVersionId = &outcome.DeleteMarkerID
		}
		if outcome.Err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(&key, versionID, outcome.Err))
		} else if !document.Quiet {
			result.Deleted = append(result.Deleted, deleted)
		}
	}
	return &controllers.Response{Data: result}, nil
}

// deleteEntries returns a result with nil or an S3 error for each of entries, or the error of the whole request.
func (request *request) deleteEntries(entries []deleteEntry) ([]client.DeletionResult, error) {
	outcomes := make([]client.DeletionResult, len(entries))
	var entryIndexes []int
	var deletions []client.Deletion
	for index, entry := range entries {
		deletion, err := entry.toDeletion()
		deletion.BypassGovernance = request.bypassesGovernance()
		outcomes[index].Err = err
		if err == nil {
			entryIndexes = append(entryIndexes, index)
			deletions = append(deletions, deletion)
		}
	}
	results, err := request.getClient().DeleteObjects(request.ctx, request.target.bucket, deletions)
	request.logDeletions(deletions, results)
	if err = cmp.Or(err, findCommonFailure(results)); err != nil {
		return nil, err
	}
	for index, result := range results {
		result.Err = request.convertDeleteError(result.Err, deletions[index].Conditions)
		outcomes[entryIndexes[index]] = result
	}
	return outcomes, nil
}

// requestFailures do not depend on a key. client.ErrUnavailable is first, because it permits an effect.
var requestFailures = []error{
	client.ErrUnavailable, client.ErrResourceExhausted, client.ErrRateLimited, client.ErrUnauthenticated,
	client.ErrAccountSuspended, client.ErrPermissionDenied, client.ErrBucketNotFound, errClientDisconnected,
}

// findCommonFailure returns one of results if all are requestFailures. As the status of the
// response, it reaches callers that check nothing else, and makes the SDKs retry.
func findCommonFailure(results []client.DeletionResult) (failure error) {
	lowestIndex := len(requestFailures)
	for _, result := range results {
		index := slices.IndexFunc(requestFailures, func(cause error) bool { return errors.Is(result.Err, cause) })
		if index < 0 {
			return nil
		}
		if index < lowestIndex {
			lowestIndex = index
			failure = result.Err
		}
	}
	return failure
}
