package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/model/controlerror"
)

var (
	errServiceUnavailable = newAPIError(http.StatusServiceUnavailable, "ServiceUnavailable",
		"Too few coordinators or storage nodes are reachable. Retry the request.")
	errRequestTimeout = newAPIError(
		http.StatusBadRequest, "RequestTimeout", "The request body made no progress within the timeout.",
	)
	errIncompleteBody = s3err.GetAPIError(s3err.ErrIncompleteBody)
	errAccessDenied   = s3err.GetAPIError(s3err.ErrAccessDenied)
	errSlowDown       = s3err.GetAPIError(s3err.ErrSlowDown)

	errAccessLocked = newAPIError(http.StatusServiceUnavailable, "ServiceUnavailable",
		controlerror.ErrAccessLocked.Error())
	errClientDisconnected = newAPIError(http.StatusBadRequest, "ClientDisconnected",
		"The client closed its side of the connection before the write was committed.")
)

// errorMappings is searched in order, so specific errors precede general ones.
var errorMappings = []struct {
	cause    error
	response s3err.APIError
}{
	{fairshare.ErrTimeout, errSlowDown},
	{controlerror.ErrAccessLocked, errAccessLocked},
	{client.ErrUnavailable, errServiceUnavailable},
	{client.ErrClosed, errServiceUnavailable},
	{context.DeadlineExceeded, errServiceUnavailable},
	{context.Canceled, errServiceUnavailable},
	{client.ErrObjectNotFound, s3err.GetAPIError(s3err.ErrNoSuchKey)},
	{client.ErrVersionNotFound, s3err.GetAPIError(s3err.ErrNoSuchVersion)},
	{
		client.ErrVersionIsDeleteMarker, // convertVersionError handles a request's own object.
		newAPIError(http.StatusBadRequest, "InvalidRequest", "The source of a copy must not be a delete marker."),
	},
	{client.ErrObjectLocked, s3err.GetAPIError(s3err.ErrObjectLocked)},
	{client.ErrObjectLockDisabled, s3err.GetAPIError(s3err.ErrMissingObjectLockConfigurationNoSpaces)},
	{client.ErrInvalidBucketState, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotAllowed)},
	{client.ErrUnsupported, newNotImplementedError("Until all coordinators are upgraded, the request")},
	{client.ErrBucketNotFound, s3err.GetAPIError(s3err.ErrNoSuchBucket)},
	{client.ErrUploadNotFound, s3err.GetAPIError(s3err.ErrNoSuchUpload)},
	{client.ErrBucketExists, s3err.GetAPIError(s3err.ErrBucketAlreadyExists)},
	{client.ErrBucketAlreadyOwned, s3err.GetAPIError(s3err.ErrBucketAlreadyOwnedByYou)},
	{client.ErrBucketNotEmpty, s3err.GetAPIError(s3err.ErrBucketNotEmpty)},
	{client.ErrInvalidBucketName, s3err.GetAPIError(s3err.ErrInvalidBucketName)},
	{
		client.ErrTooManyBuckets,
		newAPIError(http.StatusBadRequest, "TooManyBuckets", "The account has reached its bucket limit."),
	},
	{client.ErrKeyNotFound, newAPIError(http.StatusNotFound, "NoSuchEntity", "The access key manages no key with that ID.")},
	{client.ErrTooManyKeys, newAPIError(http.StatusConflict, "LimitExceeded", "The account has reached its limit of keys.")},
	{client.ErrPreconditionFailed, s3err.GetAPIError(s3err.ErrPreconditionFailed)},
	{client.ErrObjectTooLarge, s3err.GetAPIError(s3err.ErrEntityTooLarge)},
	{client.ErrKeyTooLong, s3err.GetAPIError(s3err.ErrKeyTooLong)},
	{client.ErrMetadataTooLarge, s3err.GetAPIError(s3err.ErrMetadataTooLarge)},
	{
		client.ErrInvalidTags,
		newAPIError(http.StatusBadRequest, "InvalidTag", "The tags exceed a count or length limit."),
	},
	{client.ErrInvalidRange, s3err.GetAPIError(s3err.ErrInvalidRange)},
	{client.ErrBodySize, s3err.GetAPIError(s3err.ErrContentLengthMismatch)},
	{client.ErrInvalidPart, s3err.GetAPIError(s3err.ErrInvalidPart)},
	{client.ErrInvalidPartOrder, s3err.GetAPIError(s3err.ErrInvalidPartOrder)},
	{client.ErrPartTooSmall, s3err.GetAPIError(s3err.ErrEntityTooSmall)},
	{client.ErrPartNumberOutOfRange, s3err.GetAPIError(s3err.ErrInvalidPartNumberRange)},
	{
		client.ErrSizeMismatch,
		newAPIError(
			http.StatusBadRequest, "InvalidRequest", "x-amz-mp-object-size differs from the total size of the parts.",
		),
	},
	{client.ErrAccountSuspended, newAPIError(http.StatusForbidden, "AccountProblem", "The account is suspended.")},
	{client.ErrQuotaExceeded, s3err.GetAPIError(s3err.ErrQuotaExceeded)},
	{client.ErrRateLimited, errSlowDown},
	{client.ErrResourceExhausted, errSlowDown},
	{client.ErrUnauthenticated, s3err.GetAPIError(s3err.ErrInvalidAccessKeyID)},
	{client.ErrPermissionDenied, errAccessDenied},
}

func newAPIError(status int, code, description string) s3err.APIError {
	return s3err.APIError{Code: code, Description: description, HTTPStatusCode: status}
}

func newArgumentError(format string, arguments ...any) s3err.APIError {
	return newAPIError(http.StatusBadRequest, "InvalidArgument", fmt.Sprintf(format, arguments...))
}

func newNotImplementedError(format string, arguments ...any) s3err.APIError {
	return newAPIError(
		http.StatusNotImplemented, "NotImplemented", fmt.Sprintf(format, arguments...)+" is not supported.",
	)
}

// convertError returns the unwrapped S3 error that versitygw requires, or nil for nil.
func (request *request) convertError(err error) error {
	if err == nil {
		return nil
	}
	if cause := context.Cause(request.ctx); errors.Is(cause, fairshare.ErrTimeout) {
		err = cause // See cancelAbandonedDownload.
	}
	converted := findS3Error(err)
	if errors.Is(err, client.ErrPreconditionFailed) && converted.StatusCode() == http.StatusPreconditionFailed {
		return request.nameFailedCondition(converted)
	}
	isDisconnected := errors.Is(context.Cause(request.ctx), errClientDisconnected)
	if isDisconnected && converted.StatusCode() >= http.StatusInternalServerError {
		return errClientDisconnected
	}
	if converted.StatusCode() >= http.StatusInternalServerError && request.failure == nil {
		request.failure = err
	}
	return converted
}

// nameFailedCondition adds the element by which clients recognize an existing key, if only one header can have failed.
func (request *request) nameFailedCondition(refusal s3err.S3Error) s3err.S3Error {
	hasIfMatch := request.getHeader("If-Match") != ""
	hasIfNoneMatch := request.getHeader("If-None-Match") != ""
	switch {
	case hasIfMatch == hasIfNoneMatch, request.http.IsDelete():
		return refusal
	case hasIfMatch:
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	default:
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
}

func findS3Error(err error) s3err.S3Error {
	if converted, found := errors.AsType[s3err.S3Error](err); found {
		return converted
	}
	// Only the text tells a denial of this gateway's certificate from one of the customer's key.
	if errors.Is(err, client.ErrPermissionDenied) && strings.HasSuffix(err.Error(), " is revoked: permission denied") {
		return errServiceUnavailable
	}
	for _, mapping := range errorMappings {
		if errors.Is(err, mapping.cause) {
			return mapping.response
		}
	}
	if errors.Is(err, client.ErrInvalidArgument) {
		return newAPIError(http.StatusBadRequest, "InvalidArgument", err.Error())
	}
	return s3err.GetAPIError(s3err.ErrInternalError)
}

// handleReadError answers a request whose headers are malformed, incomplete or late.
func handleReadError(exchange *fasthttp.RequestCtx, err error) {
	var refusal s3err.S3Error
	switch _, isNetworkError := errors.AsType[net.Error](err); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		// fasthttp also reports a connection that never sent a request. Its client
		// would take a response for that of its next request.
		_ = exchange.Conn().Close()
		return
	case errors.As(err, new(*fasthttp.ErrSmallBuffer)):
		refusal = s3err.GetRequestHeaderSectionTooLargeErr(maxHeaderSize)
	case isNetworkError || errors.Is(err, io.ErrUnexpectedEOF):
		refusal = errIncompleteBody
	default:
		refusal = s3err.GetAPIError(s3err.ErrCannotParseHTTPRequest)
	}
	getClientConnection(exchange).hasUnreadBody.Store(true)
	exchange.SetStatusCode(refusal.StatusCode())
	exchange.SetContentType(fiber.MIMEApplicationXML)
	exchange.SetBody(refusal.XMLBody("", ""))
}
