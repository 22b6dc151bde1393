package gateway

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const payloadHeader = "X-Amz-Content-Sha256"

// rootUser is required by versitygw. Its key is random and never leaves the process.
var rootUser = middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}

// verifySignature runs a verifier of versitygw, and sets request.account if it succeeds.
func (request *request) verifySignature(ctx fiber.Ctx, verify fiber.Handler) error {
	checkTime := parseTimeCheck(&request.http.Request, utils.IsPresignedURLAuth(ctx))
	if err := request.ensureClusterTime(checkTime); err != nil {
		return err
	}
	if err := request.filter.credentials.clock.correctVerdict(verify(ctx), checkTime); err != nil {
		request.reportRegion()
		return err
	}
	request.account = utils.ContextKeyAccount.Get(ctx).(auth.Account)
	return nil
}

// reportRegion lets an SDK sign again for the right region. The refusal of a HEAD has no body that could name it.
func (request *request) reportRegion() {
	request.http.Response.Header.Set("X-Amz-Bucket-Region", request.filter.region)
}

// newHeaderVerifier returns the verifier of the Authorization header. If isStreamed, it does not
// read the body, and adds the verification of its digest to utils.ContextKeyBodyReader.
func (request *request) newHeaderVerifier(isStreamed bool) fiber.Handler {
	operation := request.route.operation
	requiresPayloadHeader := !request.http.IsHead() && operation != metrics.ActionGetBucketAcl
	acceptsDefaultRegion := operation == metrics.ActionListAllMyBuckets
	return middlewares.VerifyV4Signature(rootUser, request.filter.credentials, request.filter.region,
		isStreamed, requiresPayloadHeader, acceptsDefaultRegion)
}

// authenticate follows the choice of the route.
func (request *request) authenticate(ctx fiber.Ctx) error {
	if request.route.operation == metrics.ActionPostObject {
		return request.authenticateForm(ctx)
	}
	if err := request.checkAuthorizationScheme(); err != nil {
		return err
	}
	if request.route.hasObjectData() {
		return request.authenticateObjectData(ctx)
	}
	return request.authenticateDocument(ctx)
}

func (request *request) checkAuthorizationScheme() error {
	switch authorization := request.getHeader("Authorization"); {
	case request.isPresigned:
		return nil
	case authorization == "":
		request.reportRegion() // The SDKs find the region of a bucket with an anonymous request.
		return errAccessDenied
	case strings.HasPrefix(authorization, "AWS "):
		return s3err.GetAPIError(s3err.ErrUnsupportedAuthorizationMechanism)
	default:
		return nil
	}
}

// authenticateObjectData verifies the signature, and sets the reader that verifies the body.
func (request *request) authenticateObjectData(ctx fiber.Ctx) (err error) {
	var data io.Reader = request.body
	if request.isPresigned {
		data, err = request.addPayloadVerification(data)
		utils.ContextKeyBodyReader.Set(ctx, data)
		return err
	}
	switch payload := request.getHeader(payloadHeader); {
	case utils.IsUnsignedStreamingPayload(payload):
		data = newFramingValidator(request.body, false)
	case utils.IsStreamingPayload(payload):
		data = &signedTrailerReader{validator: newFramingValidator(request.body, true)}
	}
	utils.ContextKeyBodyReader.Set(ctx, data)
	return request.verifySignature(ctx, request.newHeaderVerifier(true))
}

// authenticateDocument reads a body that is not object data, and verifies it and the signature.
func (request *request) authenticateDocument(ctx fiber.Ctx) (err error) {
	var document []byte
	if request.body.declaredSize != 0 {
		// versitygw would buffer a document of any size.
		document, err = readDocument(request.body, func(size int64) error {
			if err := request.authenticateHeaders(ctx); err != nil {
				return err
			}
			return request.reserveDocumentMemory(size)
		})
		if err != nil {
			return err
		}
		request.http.Request.SetBodyRaw(document)
	}
	if !request.isPresigned {
		return request.verifySignature(ctx, request.newHeaderVerifier(false))
	}
	verified, err := request.addPayloadVerification(bytes.NewReader(document))
	if err == nil {
		_, err = io.Copy(io.Discard, verified)
	}
	return err
}

// authenticateHeaders sets request.account before the document has arrived. That is possible
// because the signature covers only the declared digest of the body.
func (request *request) authenticateHeaders(ctx fiber.Ctx) error {
	if request.account.Access != "" {
		return nil
	}
	return request.verifySignature(ctx, func(ctx fiber.Ctx) error {
		err := request.newHeaderVerifier(true)(ctx)
		if errors.Is(err, s3err.GetAPIError(s3err.ErrMissingContentLength)) {
			return nil // This check follows that of the signature, and a document needs no length.
		}
		return err
	})
}
