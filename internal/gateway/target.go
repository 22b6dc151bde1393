package gateway

import (
	"bytes"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// requestTarget is the only parse of a request's host and path. The signature, the choice of
// the operation and its execution all use it.
type requestTarget struct {
	// objectName has no key for a request on a bucket, and no bucket for one on the service.
	objectName
	// escapedPath is the path as sent, and signedPath its decoded form. They lack the bucket if isVirtualHosted.
	escapedPath, signedPath string
	isVirtualHosted         bool
}

// getPath returns the decoded path in path style.
func (target requestTarget) getPath() string {
	if target.key == "" {
		return "/" + target.bucket
	}
	return "/" + target.bucket + "/" + target.key
}

func parseTarget(request *fasthttp.Request, domain string) (target requestTarget, err error) {
	// A signature covers the Host header, but HTTP gives precedence to the host of an absolute target.
	host := request.Header.Host()
	isAbsolute := !bytes.HasPrefix(request.Header.RequestURI(), []byte("/"))
	if len(host) == 0 || isAbsolute && !bytes.EqualFold(request.URI().Host(), host) {
		return target, newAPIError(http.StatusBadRequest, "InvalidRequest",
			"The Host header is missing, or differs from the host of the request target.")
	}
	target.escapedPath = string(request.URI().PathOriginal())
	target.signedPath, err = url.PathUnescape(target.escapedPath)
	if err != nil {
		return target, s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	target.key = strings.TrimPrefix(target.signedPath, "/")
	target.bucket, target.isVirtualHosted = getHostBucket(string(host), domain)
	if !target.isVirtualHosted {
		if target.key == "" {
			return target, nil
		}
		target.bucket, target.key, _ = strings.Cut(target.key, "/")
	}
	switch {
	case target.bucket == "":
		return target, s3err.GetAPIError(s3err.ErrInvalidURI)
	case !utils.IsValidBucketName(target.bucket):
		return target, s3err.GetBucketErr(s3err.ErrInvalidBucketName, target.bucket)
	case target.key != "" && !isValidKey(target.key):
		return target, s3err.GetAPIError(s3err.ErrBadRequest)
	}
	return target, nil
}

// isValidKey refuses a key of only slashes, and one whose ".." elements lead above the bucket.
func isValidKey(key string) bool {
	// Without a further element, versitygw also refuses a key that is the bucket as a path, such as ".".
	return strings.Trim(key, "/") != "" && utils.IsObjectNameValid(key+"/element")
}

// getHostBucket returns the labels of host before domain, which is in lower case or empty.
func getHostBucket(host, domain string) (bucket string, isVirtualHosted bool) {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.ToLower(strings.TrimSuffix(host, "."))
	bucket, hasDomain := strings.CutSuffix(host, "."+domain)
	if !hasDomain || domain == "" {
		return "", false
	}
	return bucket, true
}
