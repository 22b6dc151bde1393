package gateway

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // Signature version 2 is defined as HMAC-SHA1.
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// This file reads and authenticates the HTML form of a PostObject request. versitygw's verifier lacks signature
// version 2, refuses a form after an hour whatever its policy says, and reads fields of any size.

const (
	// maxFormSize is S3's limit for the fields before the file, plus the read buffer of mime/multipart.
	maxFormSize = 20<<10 + 4096
	// maxFormOverhead exceeds everything but the file in a usual form.
	maxFormOverhead = 64 << 10

	fileNameVariable = "${filename}"
)

var errFormTooLarge = newAPIError(http.StatusBadRequest, "MaxPostPreDataLengthExceededError",
	"The fields before the file exceed 20 KiB.")

// uploadForm is a form whose file has yet to be read.
type uploadForm struct {
	// fields has names in lower case, and fileNameVariable replaced in the values.
	fields map[string]string
	file   io.Reader
	// body, unless nil, is the rest of the request's body, whose end verifies the Content-MD5 header.
	body   io.Reader
	policy formPolicy
}

// parseForm reads body up to the content of its file.
func parseForm(contentType string, body io.Reader) (*uploadForm, error) {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || mediaType != "multipart/form-data" {
		return nil, s3err.GetPreconditionFailedErr(s3err.ConditionPostBucket)
	}
	limited := &io.LimitedReader{R: body, N: maxFormSize}
	form, err := readFormFields(multipart.NewReader(limited, parameters["boundary"]))
	if _, isS3Error := errors.AsType[s3err.S3Error](err); isS3Error {
		return nil, err
	}
	switch {
	case limited.N == 0:
		return nil, errFormTooLarge
	case err != nil:
		return nil, s3err.GetAPIError(s3err.ErrMalformedPOSTRequest)
	}
	limited.N = math.MaxInt64
	return form, nil
}

func readFormFields(parts *multipart.Reader) (*uploadForm, error) {
	fields := make(map[string]string)
	for {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // A truncated form gives an error that wraps io.EOF.
			return nil, newArgumentError("POST requires exactly one file upload per request.")
		} else if err != nil {
			return nil, err
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			return &uploadForm{fields: fields, file: decodedBody{part}}, expandFileName(fields, part.FileName())
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return nil, err
		}
		if earlier, isRepeated := fields[name]; isRepeated {
			fields[name] = earlier + "," + string(value) // As in S3, the policy applies to the list.
		} else {
			fields[name] = string(value)
		}
	}
}

// expandFileName replaces fileNameVariable in fields with the text after the last slash or backslash of filePath.
func expandFileName(fields map[string]string, filePath string) error {
	fileName := filePath[strings.LastIndexAny(filePath, `/\`)+1:]
	addedSize := 0
	for name, value := range fields {
		addedSize += strings.Count(value, fileNameVariable) * len(fileName)
		if addedSize > maxFormSize {
			return errFormTooLarge
		}
		fields[name] = strings.ReplaceAll(value, fileNameVariable, fileName)
	}
	return nil
}

// authenticateForm sets the account, the form and the key of the request.
func (request *request) authenticateForm(ctx fiber.Ctx) error {
	if request.body.declaredSize < 0 {
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	bodyMD5 := request.getHeader("Content-MD5")
	body, err := addMD5Verification(deadlineReader{
		reader: request.body, deadline: time.Now().Add(documentTimeoutFactor * request.filter.stallTimeout), request: request,
	}, bodyMD5)
	if err != nil {
		return err
	}
	form, err := parseForm(request.getHeader("Content-Type"), body)
	if err != nil {
		return err
	}
	if bodyMD5 != "" {
		form.body = body
	}
	switch key := form.fields["key"]; {
	case key == "":
		return s3err.PostAuth.MissingField("key")
	case !isValidKey(key):
		return s3err.GetAPIError(s3err.ErrBadRequest)
	}
	account, err := request.verifyFormSignature(form.fields)
	if err != nil {
		return err
	}
	form.policy, err = parseFormPolicy(form.fields["policy"])
	if err := request.filter.credentials.clock.correctVerdict(err, parsePolicyTimeCheck(form.fields["policy"])); err != nil {
		return err
	}
	utils.ContextKeyIsRoot.Set(ctx, false)
	request.account = account
	request.form = form
	return nil
}

// deadlineReader bounds the time for which a request without a credential holds its connection.
type deadlineReader struct {
	reader   io.Reader
	deadline time.Time
	request  *request
}

func (limited deadlineReader) Read(destination []byte) (int, error) {
	if limited.request.form == nil && time.Now().After(limited.deadline) {
		return 0, errRequestTimeout
	}
	return limited.reader.Read(destination)
}

func requireFields(fields map[string]string, names ...string) error {
	for _, name := range names {
		if _, isPresent := fields[name]; !isPresent {
			return s3err.PostAuth.MissingField(name)
		}
	}
	return nil
}

func computeHMAC(newHash func() hash.Hash, key []byte, message string) []byte {
	digest := hmac.New(newHash, key)
	digest.Write([]byte(message))
	return digest.Sum(nil)
}

// formSignature is the claim of a form in either version.
type formSignature struct {
	accessKey, value string
	compute          func(secret, policy string) string
}

func parseFormSignature(fields map[string]string, region string) (formSignature, error) {
	if fields["awsaccesskeyid"] != "" || fields["signature"] != "" {
		return formSignature{fields["awsaccesskeyid"], fields["signature"], func(secret, policy string) string {
			return base64.StdEncoding.EncodeToString(computeHMAC(sha1.New, []byte(secret), policy))
		}}, requireFields(fields, "awsaccesskeyid", "policy", "signature")
	}
	if cmp.Or(fields["policy"], fields["x-amz-credential"], fields["x-amz-signature"]) == "" {
		return formSignature{}, errAccessDenied
	}
	if err := requireFields(fields, "policy", "x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature"); err != nil {
		return formSignature{}, err
	}
	if algorithm := fields["x-amz-algorithm"]; algorithm != "AWS4-HMAC-SHA256" {
		return formSignature{}, s3err.GetInvalidArgumentErr(s3err.InvalidArgOnlyAws4HmacSha256, algorithm)
	}
	if _, err := time.Parse(signatureDateLayout, fields["x-amz-date"]); err != nil {
		return formSignature{}, s3err.GetInvalidArgumentErr(s3err.InvalidArgDateHeader, fields["x-amz-date"])
	}
	scope, err := utils.ParseCredentials(fields["x-amz-credential"], s3err.PostAuth)
	if err != nil {
		return formSignature{}, err
	}
	if scope.Region != region {
		return formSignature{}, s3err.PostAuth.IncorrectRegion(fields["x-amz-credential"], region, scope.Region)
	}
	return formSignature{scope.Access, fields["x-amz-signature"], func(secret, policy string) string {
		key := []byte("AWS4" + secret)
		for _, message := range []string{scope.Date, region, "s3", "aws4_request", policy} {
			key = computeHMAC(sha256.New, key, message)
		}
		return hex.EncodeToString(key)
	}}, nil
}

func (request *request) verifyFormSignature(fields map[string]string) (auth.Account, error) {
	signature, err := parseFormSignature(fields, request.filter.region)
	if err != nil {
		return auth.Account{}, err
	}
	account, err := request.filter.credentials.GetUserAccount(signature.accessKey)
	switch {
	case errors.Is(err, auth.ErrNoSuchUser):
		return auth.Account{}, s3err.GetInvalidAccessKeyIdErr(signature.accessKey)
	case err != nil:
		return auth.Account{}, err
	case !hmac.Equal([]byte(signature.value), []byte(signature.compute(account.Secret, fields["policy"]))):
		return auth.Account{}, s3err.GetSignatureDoesNotMatchErr(
			account.Access, fields["policy"], signature.value, utils.HexBytes(fields["policy"]), "", "",
		)
	default:
		return account, nil
	}
}

// addMD5Verification returns a reader that ends with BadDigest unless source has contentMD5, or that is empty.
func addMD5Verification(source io.Reader, contentMD5 string) (io.Reader, error) {
	if contentMD5 == "" {
		return source, nil
	}
	if !utils.IsValidChecksum(contentMD5, types.ChecksumAlgorithmMd5) {
		return nil, s3err.GetInvalidDigestErr(contentMD5)
	}
	return utils.NewHashReader(source, contentMD5, utils.HashTypeContentMD5)
}

// verifyBody follows the end of the file.
func (form *uploadForm) verifyBody() (err error) {
	if form.body != nil {
		_, err = io.Copy(io.Discard, decodedBody{form.body})
	}
	return err
}
