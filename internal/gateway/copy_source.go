package gateway

import (
	"cmp"
	"errors"
	"math"
	"net/url"
	"strings"

	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

const copySourceHeader = "X-Amz-Copy-Source"

type copySource struct {
	objectName
	// versionID is empty for the current version.
	versionID  string
	conditions readConditions
	// rangeHeader is empty for the whole object.
	rangeHeader string
	// checkedSize is the size of the object that checkSource has found.
	checkedSize int64
}

// hideCopySource leaves the source to parseCopySource. versitygw's own check decodes the header
// before it splits it, and so refuses valid keys.
func (request *request) hideCopySource() {
	request.copySource = request.getHeader(copySourceHeader)
	if request.copySource != "" {
		request.http.Request.Header.Set(copySourceHeader, "hidden/source")
	}
}

func (request *request) parseCopySource() (source copySource, err error) {
	expectedOwner := request.getHeader("X-Amz-Source-Expected-Bucket-Owner")
	if expectedOwner != "" && expectedOwner != request.getOwnerID() {
		return source, errAccessDenied
	}
	// The version is cut off before decoding, because an encoded question mark is part of the key.
	header := strings.TrimPrefix(request.copySource, "/")
	escapedPath, versionID, hasVersion := strings.Cut(header, "?versionId=")
	path, err := url.QueryUnescape(escapedPath)
	source.bucket, source.key, _ = strings.Cut(path, "/")
	switch {
	case err != nil:
		return source, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceEncoding, header)
	case !utils.IsValidBucketName(source.bucket):
		return source, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceBucket, header)
	case !isValidKey(source.key):
		return source, s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceObject, source.key)
	case hasVersion && checkVersionID(versionID) != nil:
		return source, checkVersionID(versionID)
	}
	source.versionID = versionID
	request.entry.source = source
	source.rangeHeader = request.getHeader(copySourceHeader + "-Range")
	source.conditions, err = request.getReadConditions(copySourceHeader + "-")
	return source, err
}

func (source copySource) checkConditions(object client.Object) error {
	err := source.conditions.evaluate(object)
	if errors.Is(err, errNotModified) {
		return s3err.GetAPIError(s3err.ErrPreconditionFailed)
	}
	return err
}

// checkObject returns an error unless object meets the conditions and has the range of source.
func (source copySource) checkObject(object client.Object) error {
	offset, length, err := backend.ParseCopySourceRange(object.Size, source.rangeHeader)
	if err == nil && min(length, object.Size-offset) > objectlimit.MaxPartSize {
		err = s3err.GetCopySourceObjectTooLargeErr(objectlimit.MaxPartSize)
	}
	return cmp.Or(source.checkConditions(object), err)
}

func (request *request) checkSource(source *copySource) (client.Object, error) {
	object, _, err := request.getClient().HeadVersion(request.ctx, source.bucket, source.key, source.versionID, 0)
	if err != nil {
		return object, err
	}
	source.checkedSize = object.Size
	return object, source.checkObject(object)
}

// readSource calls consume with the bytes of source.
func (cluster *clusterBackend) readSource(
	request *request, source copySource, consume func(reader *client.Reader) error,
) error {
	options := client.GetOptions{VersionID: source.versionID, Check: source.checkObject}
	if source.rangeHeader != "" {
		offset, length, err := backend.ParseCopySourceRange(math.MaxInt64-1, source.rangeHeader)
		if err != nil {
			return err
		}
		options.Range = &client.Range{Offset: offset, Length: length}
	}
	slot, err := cluster.copyCapacity.Acquire(request.ctx, min(max(source.checkedSize, minCopyWeight), maxCopyWeight))
	if err != nil {
		return err
	}
	defer slot.Release()
	reader, err := request.getClient().Get(request.ctx, source.bucket, source.key, options)
	if err != nil {
		return err
	}
	defer reader.Close()
	return consume(reader)
}
