package gateway

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"

	"github.com/nimbara/nimbara/client"
)

const (
	metadataPrefix     = "x-amz-meta-"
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

// parseNewVersion returns what source, the headers or the form of the request, states about the version to create.
func (request *request) parseNewVersion(source *fasthttp.RequestHeader) (client.Attributes, client.Lock, error) {
	attributes, attributeError := parseAttributes(source)
	lock, lockError := request.parseLock(source)
	return attributes, lock, cmp.Or(attributeError, lockError)
}

// parseAttributes returns the content headers, user metadata and tags in source. It reads the
// headers that the signature was verified against. versitygw's metadata is from the received bytes.
func parseAttributes(source *fasthttp.RequestHeader) (client.Attributes, error) {
	headers := make(map[string]string)
	for _, name := range contentHeaderNames {
		headers[name] = joinHeader(source, name)
	}
	headers["Content-Encoding"] = removeTransferEncoding(headers["Content-Encoding"])
	maps.DeleteFunc(headers, func(_, value string) bool { return value == "" })
	userMetadata := make(map[string]string)
	for name, value := range source.All() {
		if !hasNamePrefix(name, metadataPrefix) {
			continue
		}
		key := strings.ToLower(string(name[len(metadataPrefix):]))
		if _, isRepeated := userMetadata[key]; isRepeated {
			userMetadata[key] += ","
		}
		userMetadata[key] += string(value)
	}
	tags, err := parseTagHeader(string(source.Peek("X-Amz-Tagging")))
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
	if !httpguts.ValidHeaderFieldValue(value) {
		value = ""
	}
	if name == "Content-Type" {
		value = cmp.Or(value, defaultContentType)
	}
	return &value
}

// filterMetadata deletes the entries that the Go client can store but no header can carry. As in S3, it
// reports their number.
func (request *request) filterMetadata(metadata map[string]string) map[string]string {
	storedCount := len(metadata)
	maps.DeleteFunc(metadata, func(name, value string) bool {
		return !httpguts.ValidHeaderFieldName(metadataPrefix+name) || !httpguts.ValidHeaderFieldValue(value)
	})
	if len(metadata) < storedCount {
		request.http.Response.Header.Set("X-Amz-Missing-Meta", strconv.Itoa(storedCount-len(metadata)))
	}
	return metadata
}
