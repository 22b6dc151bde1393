package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/internal/base/wallclock"
)

const (
	// maxSignatureSkew is the difference from a signer's clock that signature version 4 tolerates.
	maxSignatureSkew    = 15 * time.Minute
	signatureDateLayout = "20060102T150405Z"
	signatureDateName   = "X-Amz-Date"
)

// clusterClock is the wall clock of the majority of the coordinators, or the local one before
// the first reading. It is safe for concurrent use.
type clusterClock struct {
	reading atomic.Pointer[wallclock.Reading]
}

// recordTime records the time in the reply to a call that started at sentAt.
func (clock *clusterClock) recordTime(unixNanos int64, sentAt time.Time) {
	if unixNanos != 0 { // A coordinator of feature version 3 states no time with a credential.
		clock.reading.Store(&wallclock.Reading{UnixNanos: unixNanos, ReceivedAt: time.Now(), MaxAge: time.Since(sentAt)})
	}
}

func (clock *clusterClock) getTime() time.Time {
	if reading := clock.reading.Load(); reading != nil {
		return reading.CorrectTime(time.Now())
	}
	return time.Now()
}

// timeCheck returns an S3 error unless a signature is valid at now.
type timeCheck func(now time.Time) error

// parseTimeCheck returns the check of a version 4 signature, or nil if its date is malformed,
// which versitygw refuses.
func parseTimeCheck(request *fasthttp.Request, isPresigned bool) timeCheck {
	if isPresigned {
		return parsePresignedTimeCheck(request.URI().QueryArgs())
	}
	text := cmp.Or(string(request.Header.Peek(signatureDateName)), string(request.Header.Peek("Date")))
	signedAt, err := time.Parse(signatureDateLayout, text)
	if err != nil {
		return nil
	}
	return func(now time.Time) error {
		if now.Sub(signedAt).Abs() > maxSignatureSkew {
			return s3err.GetRequestTimeTooSkewedErr(text, now.UTC().Format(time.RFC3339), int(maxSignatureSkew.Milliseconds()))
		}
		return nil
	}
}

func parsePresignedTimeCheck(query *fasthttp.Args) timeCheck {
	signedAt, dateError := time.Parse(signatureDateLayout, string(query.Peek(signatureDateName)))
	lifetimeSeconds, lifetimeError := strconv.Atoi(string(query.Peek("X-Amz-Expires")))
	if dateError != nil || lifetimeError != nil {
		return nil
	}
	return func(now time.Time) error {
		switch {
		case signedAt.Sub(now) > maxSignatureSkew:
			return s3err.GetAPIError(s3err.ErrRequestNotReadyYet)
		case now.Sub(signedAt).Seconds() > float64(lifetimeSeconds):
			return s3err.GetAPIError(s3err.ErrExpiredPresignRequest)
		default:
			return nil
		}
	}
}

// ensureClusterTime gets the first reading of the cluster's clock before the local one refuses a signature. The lookup of
// an access key provides it, but versitygw checks the date first.
func (request *request) ensureClusterTime(checkTime timeCheck) error {
	credentials := request.filter.credentials
	if credentials.clock.reading.Load() != nil || checkTime == nil || checkTime(time.Now()) == nil {
		return nil
	}
	accessKey, _, _ := strings.Cut(request.getParameter("X-Amz-Credential"), "/")
	if header, err := utils.ParseAuthorization(request.getHeader("Authorization")); err == nil {
		accessKey = header.Access
	}
	if _, err := credentials.getCredential(accessKey); !errors.Is(err, auth.ErrNoSuchUser) {
		return err
	}
	return nil
}

// correctVerdict returns the result of a verification by versitygw, which uses the local clock and accepts
// a presigned URL of any future date. It verifies no signature that this clock refuses, so the client
// must then try another gateway.
func (clock *clusterClock) correctVerdict(verdict error, checkTime timeCheck) error {
	if checkTime == nil {
		return cmp.Or[error](verdict, errAccessDenied)
	}
	localTime := time.Now()
	clusterTime := clock.getTime()
	switch {
	case verdict == nil:
		return checkTime(clusterTime)
	case checkTime(localTime) != nil && checkTime(clusterTime) == nil:
		return newAPIError(http.StatusServiceUnavailable, "ServiceUnavailable", fmt.Sprintf(
			"The clock of this gateway differs from the cluster's by %s. Retry the request.",
			localTime.Sub(clusterTime).Round(time.Second)))
	default:
		return verdict
	}
}
