package gateway

import (
	"io"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
)

// signatureParameters belong to a version 4 signature, and do not represent headers.
var signatureParameters = []string{
	"x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires",
	"x-amz-security-token", "x-amz-signature", "x-amz-signedheaders",
}

// authenticatePresigned verifies a presigned URL before routing, and turns its x-amz-
// parameters into headers. versitygw ignores those parameters, although they can select the
// operation, and refuses such headers unless they are signed as headers.
func (request *request) authenticatePresigned(ctx fiber.Ctx) (err error) {
	switch {
	case request.target.key != "" && request.http.QueryArgs().Has(accessKeyParameter):
		request.account, err = request.verifyPresignedV2()
	case utils.IsPresignedURLAuth(ctx):
		err = request.verifyPresignedV4(ctx)
	default:
		return request.refuseHeaderParameters()
	}
	switch {
	case err != nil:
		return err
	case strings.HasPrefix(request.getHeader(payloadHeader), "STREAMING-"):
		return newNotImplementedError("A chunked payload with a presigned URL")
	case request.body.declaredSize < 0:
		// The trailers of such a body would add headers that the signature does not cover.
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	case request.body.declaredSize > objectlimit.MaxPartSize:
		return s3err.GetAPIError(s3err.ErrEntityTooLarge)
	}
	request.isPresigned = true
	return nil
}

func (request *request) verifyPresignedV2() (auth.Account, error) {
	presigned, err := extractPresignedV2(&request.http.Request, request.target)
	if err != nil {
		return auth.Account{}, err
	}
	return presigned.verify(request.filter.credentials.GetUserAccount, request.filter.credentials.clock.getTime)
}

func (request *request) verifyPresignedV4(ctx fiber.Ctx) error {
	verify := middlewares.VerifyPresignedV4Signature(rootUser, request.filter.credentials, request.filter.region, false)
	if err := request.verifySignature(ctx, verify); err != nil {
		return err
	}
	return moveParametersToHeaders(&request.http.Request)
}

// addPayloadVerification makes body fail at its end if it differs from the SHA-256 digest
// that a presigned URL has signed.
func (request *request) addPayloadVerification(body io.Reader) (io.Reader, error) {
	digest := request.getHeader(payloadHeader)
	if digest == "" || utils.IsSpecialPayload(digest) {
		return body, nil
	}
	return utils.NewHashReader(body, digest, utils.HashTypeSha256Hex)
}

// setParameterHeader sets the header that a signed query parameter represents.
func setParameterHeader(headers *fasthttp.RequestHeader, name, value string) error {
	if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return newPresignError("The query parameter %.64q is not a valid header.", name)
	}
	if slices.ContainsFunc(headers.PeekAll(name), func(existing []byte) bool { return string(existing) != value }) {
		return newPresignError("The query parameter %.64q has two different values.", name)
	}
	headers.Set(name, value)
	return nil
}

// moveParametersToHeaders removes the x-amz- parameters, and sets the headers that they represent.
func moveParametersToHeaders(request *fasthttp.Request) error {
	query := request.URI().QueryArgs()
	removePlaceholderChecksum(query)
	var movedNames []string
	for name, value := range query.All() {
		lowerName := strings.ToLower(string(name))
		if !strings.HasPrefix(lowerName, amazonHeaderPrefix) {
			continue
		}
		movedNames = append(movedNames, string(name))
		if slices.Contains(signatureParameters, lowerName) {
			continue
		}
		if err := setParameterHeader(&request.Header, lowerName, string(value)); err != nil {
			return err
		}
	}
	for _, name := range movedNames {
		query.Del(name)
	}
	return nil
}

// removePlaceholderChecksum removes the CRC32 of an empty body, which the JavaScript SDK signs by
// default when it has no body. It omits algorithmParameter beside a checksum that its caller gave.
func removePlaceholderChecksum(query *fasthttp.Args) {
	const (
		algorithmParameter = "x-amz-sdk-checksum-algorithm"
		checksumParameter  = "x-amz-checksum-crc32"
		emptyBodyChecksum  = "AAAAAA=="
	)
	isComputedBySDK := string(query.Peek(algorithmParameter)) == "CRC32"
	if isComputedBySDK && string(query.Peek(checksumParameter)) == emptyBodyChecksum {
		query.Del(algorithmParameter)
		query.Del(checksumParameter)
	}
}

// refuseHeaderParameters refuses a write, not presigned, whose x-amz- parameters would be ignored.
func (request *request) refuseHeaderParameters() error {
	for name := range request.http.QueryArgs().All() {
		if request.isWrite() && strings.HasPrefix(strings.ToLower(string(name)), amazonHeaderPrefix) {
			return newNotImplementedError("The query parameter %.64q outside a presigned URL", name)
		}
	}
	return nil
}
