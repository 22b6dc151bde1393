package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/versity/versitygw/backend"

	"github.com/nimbara/nimbara/client"
)

const (
	defaultContentType = "binary/octet-stream"
	// redirectHeader is stored and returned. As in S3, it has no other effect in a
	// bucket without a website configuration.
	redirectHeader = "X-Amz-Website-Redirect-Location"
)

var contentHeaderNames = []string{
	"Cache-Control",
	"Content-Disposition",
	"Content-Encoding",
	"Content-Language",
	"Content-Type",
	"Expires",
	redirectHeader,
}

// parseAttributes returns the content headers and tags of the request, with userMetadata.
func (request *request) parseAttributes(userMetadata map[string]string) (client.Attributes, error) {
	headers := make(map[string]string)
	for _, name := range contentHeaderNames {
		headers[name] = request.getHeader(name)
	}
	headers["Content-Encoding"] = removeTransferEncoding(headers["Content-Encoding"])
	maps.DeleteFunc(headers, func(_, value string) bool { return value == "" })
	// versitygw reads the headers as received, without those of a presigned URL.
	for name, value := range request.http.Request.Header.All() {
		key, isMetadata := strings.CutPrefix(string(name), "X-Amz-Meta-")
		if isMetadata && userMetadata[strings.ToLower(key)] == "" {
			userMetadata[strings.ToLower(key)] = string(value)
		}
	}
	tags, err := backend.ParseObjectTags(request.getHeader("X-Amz-Tagging"))
	return client.Attributes{ContentHeaders: headers, UserMetadata: userMetadata, Tags: tags}, err
}

// removeTransferEncoding drops aws-chunked, which describes the request and not the object.
func removeTransferEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return strings.TrimSpace(encoding) == "aws-chunked"
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

func getContentHeader(object client.Object, name string) *string {
	value := object.Attributes.ContentHeaders[name]
	if name == "Content-Type" {
		value = cmp.Or(value, defaultContentType)
	}
	return &value
}

func (*clusterBackend) GetObjectTagging(ctx context.Context, bucket, key, versionID string) (map[string]string, error) {
	if err := checkVersionID(versionID); err != nil {
		return nil, err
	}
	request := getRequest(ctx)
	name := newObjectName(&bucket, &key)
	object, err := request.getClient().Head(request.ctx, name.bucket, name.key)
	return object.Attributes.Tags, request.convertError(err)
}

func (*clusterBackend) PutObjectTagging(
	ctx context.Context, bucket, key, versionID string, tags map[string]string,
) error {
	if err := checkVersionID(versionID); err != nil {
		return err
	}
	request := getRequest(ctx)
	name := newObjectName(&bucket, &key)
	_, err := request.getClient().Update(
		request.ctx,
		name.bucket,
		name.key,
		client.UpdateOptions{Attributes: client.Attributes{Tags: tags}, ReplaceTags: true},
	)
	return request.convertError(err)
}

func (cluster *clusterBackend) DeleteObjectTagging(ctx context.Context, bucket, key, versionID string) error {
	return cluster.PutObjectTagging(ctx, bucket, key, versionID, nil)
}
