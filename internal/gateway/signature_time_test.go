package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// newSignedRequests returns a request for each form of signature. The URLs are valid for an hour.
func newSignedRequests(t *testing.T, signedAt time.Time) (header, presignedV4, presignedV2 *http.Request) {
	newRequest := func(target string) *http.Request {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		testcheck.RequireNoError(t, err)
		return request
	}
	const target, payload = "http://127.0.0.1/bucket/key", "UNSIGNED-PAYLOAD"
	key := aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"}
	header = newRequest(target)
	header.Header.Set(payloadHeader, payload)
	testcheck.RequireNoError(t, v4.NewSigner().SignHTTP(t.Context(), key, header, payload, "s3", config.DefaultRegion, signedAt))
	signedURL, _, err := v4.NewSigner().PresignHTTP(
		t.Context(), key, newRequest(target+"?X-Amz-Expires=3600"), payload, "s3", config.DefaultRegion, signedAt)
	testcheck.RequireNoError(t, err)
	expires := signedAt.Add(time.Hour).Unix()
	digest := hmac.New(sha1.New, []byte(key.SecretAccessKey))
	digest.Write(fmt.Appendf(nil, "GET\n\n\n%d\n/bucket/key", expires))
	signature := url.QueryEscape(base64.StdEncoding.EncodeToString(digest.Sum(nil)))
	return header, newRequest(signedURL),
		newRequest(fmt.Sprintf("%s?AWSAccessKeyId=access&Expires=%d&Signature=%s", target, expires, signature))
}

// authenticateRequest returns "accepted" or the error document. The coordinators' clock is clusterOffset
// ahead of the gateway's.
func authenticateRequest(t *testing.T, signed *http.Request, clusterOffset time.Duration, hasRunSelfTest bool) string {
	getClusterTime := func() int64 { return time.Now().Add(clusterOffset).UnixNano() }
	fetch := func(context.Context, string) (*controlpb.GetCredentialResponse, error) {
		return &controlpb.GetCredentialResponse{SecretKey: "secret", WallUnixNanos: getClusterTime()}, nil
	}
	filter := &requestFilter{
		region: config.DefaultRegion, credentials: newCredentialCache(t.Context(), fetch, slog.New(slog.DiscardHandler)),
	}
	if hasRunSelfTest {
		filter.credentials.clock.recordTime(getClusterTime(), time.Now())
	}
	app := fiber.New()
	app.Use(middlewares.SetDefaultValues(rootUser, filter.region), func(ctx fiber.Ctx) error {
		target, err := parseTarget(ctx.Request(), "")
		if err != nil {
			return err
		}
		request := &request{http: ctx.RequestCtx(), body: &wireBody{}, filter: filter, target: target}
		if err = request.authenticatePresigned(ctx); err == nil {
			err = request.authenticateDocument(ctx)
		}
		if err != nil {
			return ctx.Send(findS3Error(err).XMLBody("", ""))
		}
		return ctx.SendString("accepted")
	})
	response, err := app.Test(signed, fiber.TestConfig{})
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testcheck.RequireNoError(t, err)
	return string(body)
}

func TestSignaturesAreValidByTheClockOfTheCoordinators(t *testing.T) {
	const (
		day                            = 24 * time.Hour
		accepted, expired, notYetValid = "accepted", "expired", "not valid yet"
		skewed, unavailable            = "RequestTimeTooSkewed", "ServiceUnavailable"
	)
	for name, test := range map[string]struct {
		clusterOffset, signerOffset time.Duration
		hasRunSelfTest              bool
		// expected is in the order of the results of newSignedRequests.
		expected [3]string
	}{
		"signer slightly ahead":          {0, 14 * time.Minute, false, [3]string{accepted, accepted, accepted}},
		"signer ten years ahead":         {0, 3650 * day, false, [3]string{skewed, notYetValid, accepted}},
		"old signature":                  {0, -day, false, [3]string{skewed, expired, expired}},
		"gateway behind, old signature":  {day, 0, false, [3]string{skewed, expired, expired}},
		"gateway behind":                 {day, day, true, [3]string{unavailable, accepted, accepted}},
		"gateway ahead":                  {-day, -day, true, [3]string{unavailable, unavailable, accepted}},
		"starting gateway behind":        {day, day, false, [3]string{unavailable, accepted, accepted}},
		"starting gateway ahead":         {-day, -day, false, [3]string{unavailable, unavailable, accepted}},
		"gateway and signer ahead":       {-day, 0, false, [3]string{skewed, notYetValid, accepted}},
		"gateway slightly behind at end": {10 * time.Minute, -55 * time.Minute, false, [3]string{skewed, expired, expired}},
	} {
		header, presignedV4, presignedV2 := newSignedRequests(t, time.Now().Add(test.signerOffset))
		for index, signed := range []*http.Request{header, presignedV4, presignedV2} {
			actual := authenticateRequest(t, signed, test.clusterOffset, test.hasRunSelfTest)
			if !strings.Contains(actual, test.expected[index]) {
				t.Errorf("%s: request %d has the result %q, expected %q", name, index, actual, test.expected[index])
			}
		}
	}
}

// The response to a HEAD has no body, so only a header can tell boto3 the region.
func TestRefusalOfAnotherRegionNamesTheRegionInAHeader(t *testing.T) {
	fetch := func(context.Context, string) (*controlpb.GetCredentialResponse, error) {
		return &controlpb.GetCredentialResponse{SecretKey: "secret"}, nil
	}
	filter := &requestFilter{region: "eu-west-1", credentials: newCredentialCache(t.Context(), fetch, slog.New(slog.DiscardHandler))}
	app := fiber.New()
	app.Use(middlewares.SetDefaultValues(rootUser, filter.region), func(ctx fiber.Ctx) error {
		request := &request{http: ctx.RequestCtx(), body: &wireBody{}, filter: filter}
		err := request.checkAuthorizationScheme()
		if err == nil {
			err = request.authenticateDocument(ctx)
		}
		if err != nil {
			return ctx.SendStatus(findS3Error(err).StatusCode())
		}
		return nil
	})
	signed, _, _ := newSignedRequests(t, time.Now())
	response, err := app.Test(signed, fiber.TestConfig{})
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	if region := response.Header.Get("X-Amz-Bucket-Region"); response.StatusCode != http.StatusBadRequest || region != filter.region {
		t.Errorf("the response has status %d and region %q, expected %d and %q", response.StatusCode, region, http.StatusBadRequest, filter.region)
	}
}

func TestRetentionDateIsCheckedByTheClockOfTheCoordinators(t *testing.T) {
	filter := &requestFilter{credentials: &credentialCache{}}
	filter.credentials.clock.recordTime(time.Now().Add(-10*time.Minute).UnixNano(), time.Now())
	for offset, isValid := range map[time.Duration]bool{-5 * time.Minute: true, -15 * time.Minute: false} {
		until := time.Now().Add(offset).Truncate(time.Second)
		var lock client.Lock
		app := fiber.New()
		ctx := app.AcquireCtx(&fasthttp.RequestCtx{})
		ctx.Request().Header.Set(lockModeHeader, string(client.Compliance))
		ctx.Request().Header.Set(lockDateHeader, until.Format(time.RFC3339))
		request := &request{http: ctx.RequestCtx(), filter: filter}
		request.route.handle = func(_ controller, ctx fiber.Ctx) (*controllers.Response, error) {
			_, err := utils.ParsObjectLockHdrs(ctx) // versitygw's controllers do the same.
			if err == nil {
				lock, err = request.parseLock(&ctx.Request().Header)
			}
			return &controllers.Response{}, err
		}
		_, err := request.runOperation(controller{}, ctx)
		if (err == nil) != isValid || !lock.Retention.Until.Equal(until) {
			t.Errorf("the date %s gives %v and %v, expected validity %t", until, lock, err, isValid)
		}
	}
}

func FuzzPresignedTimeCheck(f *testing.F) {
	f.Add("20270101T000000Z", "3600")
	f.Add("99991231T000000Z", "9223372036854775807")
	f.Fuzz(func(t *testing.T, date, lifetime string) {
		var query fasthttp.Args
		query.Set(signatureDateName, date)
		query.Set("X-Amz-Expires", lifetime)
		checkTime := parsePresignedTimeCheck(&query)
		if checkTime != nil && date >= "2028" && checkTime(time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC)) == nil {
			t.Errorf("the date %q with the lifetime %q is valid in 2027, expected an error", date, lifetime)
		}
	})
}
