package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/middlewares"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestStartingGatewayWithAWrongClockBlamesNoValidSignature(t *testing.T) {
	const clusterOffset = 3 * time.Hour
	signed, _, _ := newSignedRequests(t, time.Now().Add(clusterOffset))
	bug := testcheck.KnownBug{Name: "linear-2", ExpectedError: errors.New("a valid signature gets RequestTimeTooSkewed")}
	testcheck.ExpectFailure(t, bug, func() error {
		switch result := authenticateRequest(t, signed, clusterOffset, false); {
		case strings.Contains(result, "RequestTimeTooSkewed"):
			return bug.ExpectedError
		case result == "accepted", strings.Contains(result, "ServiceUnavailable"):
			return nil
		default:
			return fmt.Errorf("the result is %q", result)
		}
	})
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
	bug := testcheck.KnownBug{Name: "customer-2", ExpectedError: errors.New("no header names the region")}
	testcheck.ExpectFailure(t, bug, func() error {
		if response.StatusCode != http.StatusBadRequest {
			return fmt.Errorf("status is %d, expected %d", response.StatusCode, http.StatusBadRequest)
		}
		if response.Header.Get("X-Amz-Bucket-Region") != filter.region {
			return bug.ExpectedError
		}
		return nil
	})
}
