package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/nimbara/nimbara/client"
)

func (*clusterBackend) CompleteMultipartUpload(
	ctx context.Context, input *s3.CompleteMultipartUploadInput,
) (output s3response.CompleteMultipartUploadResult, versionID string, err error) {
	request := getRequest(ctx)
	name := newUploadName(input.Bucket, input.Key, input.UploadId)
	parts, partError := convertCompletedParts(input.MultipartUpload.Parts)
	conditions, conditionError := request.getWriteConditions()
	if err := cmp.Or(checkCompletionDocument(request.http.Request.Body()), partError, conditionError); err != nil {
		return output, "", err
	}
	declared := client.Checksum{Type: string(input.ChecksumType)}
	if checksums := listChecksumFields(input); len(checksums) > 0 {
		declared.Algorithm = checksums[0].Algorithm
		declared.Value = checksums[0].Value
	}
	checksum, err := request.computeObjectChecksum(name, parts, declared)
	// The repetition of a successful completion finds no upload, and succeeds below.
	if err != nil && !errors.Is(err, client.ErrUploadNotFound) {
		return output, "", request.convertError(err)
	}
	object, err := request.getClient().CompleteUpload(request.ctx, name.bucket, name.key, name.uploadID, parts,
		client.CompleteOptions{Checksum: checksum, Conditions: conditions, ExpectedSize: input.MpuObjectSize})
	if err == nil && !isChecksumDeclared(object.Checksum, declared) {
		err = client.ErrUploadNotFound // A repetition differs from the completion that took effect.
	}
	output = s3response.CompleteMultipartUploadResult{
		Bucket: &name.bucket, Key: new(request.escapeKey(name.key)), ETag: quoteETag(object.ETag),
	}
	if object.Checksum.Value != "" {
		output.ChecksumType = new(types.ChecksumType(object.Checksum.Type))
		setChecksumField(&output, object.Checksum)
	}
	if err != nil {
		return output, "", request.convertError(err)
	}
	request.reportExpiration(object.Expiration)
	return output, getCreatedVersionID(object), nil
}

// checkCompletionDocument refuses a misspelled Part, which versitygw skips, so that the object would lack it.
func checkCompletionDocument(body []byte) error {
	var document struct {
		Parts  []struct{} `xml:"Part"`
		Others []struct{} `xml:",any"`
	}
	if xml.Unmarshal(body, &document) != nil || len(document.Others) > 0 {
		return errMalformedXML
	}
	return nil
}

func convertCompletedParts(listed []types.CompletedPart) ([]client.CompletedPart, error) {
	parts := make([]client.CompletedPart, len(listed))
	for index := range listed {
		part := client.CompletedPart{
			Number: int(aws.ToInt32(listed[index].PartNumber)),
			ETag:   unquoteETag(aws.ToString(listed[index].ETag)),
		}
		checksums := listChecksumFields(&listed[index])
		switch {
		case listed[index].PartNumber == nil || listed[index].ETag == nil:
			return nil, s3err.GetAPIError(s3err.ErrMalformedXML)
		case part.Number < 1:
			return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgCompleteMpPartNumber, strconv.Itoa(part.Number))
		case index > 0 && part.Number <= parts[index-1].Number:
			return nil, s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		case len(checksums) > 1:
			return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgChecksumPart, checksums[1].Value)
		case len(checksums) == 1:
			part.ChecksumValue = checksums[0].Value
		}
		parts[index] = part
	}
	return parts, nil
}

// computeObjectChecksum combines the checksums of the stored parts and compares
// the result with declared. On success, parts has the ETags and checksums of the
// combined parts, so that the completion fails if a part is replaced meanwhile.
func (request *request) computeObjectChecksum(
	name uploadName, parts []client.CompletedPart, declared client.Checksum,
) (client.Checksum, error) {
	upload, err := request.getUpload(name)
	if err != nil {
		return client.Checksum{}, err
	}
	scheme := upload.Checksum
	switch {
	case declared.Type != "" && declared.Type != scheme.Type:
		return scheme, s3err.GetChecksumTypeMismatchOnMpErr(types.ChecksumType(cmp.Or(scheme.Type, "null")))
	case declared.Algorithm != "" && declared.Algorithm != scheme.Algorithm:
		return scheme, newChecksumMismatchError(scheme.Algorithm, declared.Algorithm)
	case scheme.Algorithm == "":
		return scheme, nil
	}
	stored, err := request.findStoredParts(name, parts)
	if err != nil {
		return client.Checksum{}, err
	}
	for index, listed := range parts {
		storedValue := stored[index].Checksum.Value
		if listed.ETag != stored[index].ETag || cmp.Or(listed.ChecksumValue, storedValue) != storedValue {
			return client.Checksum{}, s3err.GetInvalidPartErr(name.uploadID, int32(listed.Number), listed.ETag)
		}
		parts[index].ChecksumValue = storedValue
	}
	checksum, err := combineChecksums(scheme, stored)
	if err == nil && !isChecksumDeclared(checksum, declared) {
		err = s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithm(scheme.Algorithm))
	}
	return checksum, err
}

// findStoredParts returns the stored part for each of parts, which ascend.
func (request *request) findStoredParts(name uploadName, parts []client.CompletedPart) ([]client.Part, error) {
	stored := make([]client.Part, 0, len(parts))
	for len(stored) < len(parts) {
		page, err := request.listParts(name, parts[len(stored)].Number-1, client.MaxListLimit)
		if err != nil {
			return nil, err
		}
		if len(page.Parts) == 0 || page.Parts[0].Number != parts[len(stored)].Number {
			return nil, s3err.GetInvalidPartErr(
				name.uploadID, int32(parts[len(stored)].Number), parts[len(stored)].ETag,
			)
		}
		for _, part := range page.Parts {
			if len(stored) < len(parts) && part.Number == parts[len(stored)].Number {
				stored = append(stored, part)
			}
		}
	}
	return stored, nil
}

// isChecksumDeclared reports whether checksum agrees with each field of declared that is not empty.
func isChecksumDeclared(checksum, declared client.Checksum) bool {
	withoutPartCount, _, _ := strings.Cut(checksum.Value, "-")
	return slices.Contains([]string{"", checksum.Algorithm}, declared.Algorithm) &&
		slices.Contains([]string{"", checksum.Type}, declared.Type) &&
		slices.Contains([]string{"", checksum.Value, withoutPartCount}, declared.Value)
}

// verifyCompletionDigest checks only Content-MD5. The other checksums of a completion are those of its object.
func verifyCompletionDigest(ctx fiber.Ctx) error {
	body, err := utils.NewHashReader(bytes.NewReader(ctx.BodyRaw()), ctx.Get("Content-Md5"), utils.HashTypeContentMD5)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err
}
