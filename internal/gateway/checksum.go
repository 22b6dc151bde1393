package gateway

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/asynchash"
)

const (
	fullObjectChecksum = string(types.ChecksumTypeFullObject)
	compositeChecksum  = string(types.ChecksumTypeComposite)
)

// The S3 message types have one *string field per algorithm, named "Checksum"
// followed by the algorithm, and share no interface.
func findChecksumField(message any, algorithm string) reflect.Value {
	return reflect.ValueOf(message).Elem().FieldByName("Checksum" + algorithm)
}

// setChecksumField stores checksum, unless it is zero, in the struct that message points to.
func setChecksumField(message any, checksum client.Checksum) {
	if checksum.Value == "" {
		return
	}
	// The Go client can store any algorithm name.
	field := findChecksumField(message, checksum.Algorithm)
	if field.IsValid() && field.Type() == reflect.TypeFor[*string]() {
		field.Set(reflect.ValueOf(&checksum.Value))
	}
}

// listChecksumFields returns the checksums in the struct that message points to.
func listChecksumFields(message any) (checksums []client.Checksum) {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if field := findChecksumField(message, string(algorithm)); field.IsValid() && !field.IsNil() {
			checksums = append(checksums, client.Checksum{Algorithm: string(algorithm), Value: field.Elem().String()})
		}
	}
	return checksums
}

// getDeclaredChecksum returns algorithm with its value in input. A value that is
// sent in a trailer is absent, and versitygw verifies it.
func getDeclaredChecksum(input any, algorithm types.ChecksumAlgorithm) client.Checksum {
	if algorithm != "" {
		if checksums := listChecksumFields(input); len(checksums) > 0 {
			return checksums[0]
		}
	}
	return client.Checksum{Algorithm: string(algorithm)}
}

func getHashType(algorithm string) utils.HashType { return utils.HashType(strings.ToLower(algorithm)) }

// digestReader computes the ETag and the checksum of a body. It repeats its first
// error: a digest mismatch arrives together with the last bytes, and io.ReadFull
// drops an error that accompanies a full read.
type digestReader struct {
	source    io.Reader
	algorithm string
	checksum  *utils.HashReader
	// md5 is nil if the caller knows etag.
	md5  *asynchash.Writer
	etag string
	err  error
}

// newDigestReader verifies declared.Value unless it is empty. verifiedMD5 is the
// base64 MD5 that source itself verifies, or empty.
func newDigestReader(source io.Reader, declared client.Checksum, verifiedMD5 string) (*digestReader, error) {
	reader := &digestReader{source: source, algorithm: declared.Algorithm}
	if digest, err := base64.StdEncoding.DecodeString(verifiedMD5); err == nil && len(digest) == md5.Size {
		reader.etag = hex.EncodeToString(digest)
	} else {
		reader.md5 = asynchash.NewWriter(md5.New())
	}
	if declared.Algorithm != "" {
		var err error
		reader.checksum, err = utils.NewHashReader(source, declared.Value, getHashType(declared.Algorithm))
		if err != nil {
			return nil, s3err.GetAPIError(s3err.ErrInvalidChecksumAlgorithm)
		}
		reader.source = reader.checksum
	}
	return reader, nil
}

func (reader *digestReader) Read(destination []byte) (readCount int, err error) {
	if reader.err != nil {
		return 0, reader.err
	}
	readCount, reader.err = reader.source.Read(destination)
	if reader.md5 != nil {
		_, _ = reader.md5.Write(destination[:readCount]) // It never fails.
	}
	return readCount, reader.err
}

// getDigests is valid after Read has returned io.EOF.
func (reader *digestReader) getDigests() (etag string, checksum client.Checksum) {
	etag = reader.etag
	if reader.md5 != nil {
		etag = hex.EncodeToString(reader.md5.GetDigest())
	}
	if reader.checksum != nil {
		checksum = client.Checksum{Algorithm: reader.algorithm, Type: fullObjectChecksum, Value: reader.checksum.Sum()}
	}
	return etag, checksum
}

// decodedBody makes every failure of versitygw's aws-chunked decoder an S3 error.
// utils.HashReader would turn io.ErrUnexpectedEOF into io.EOF.
type decodedBody struct{ io.Reader }

func (body decodedBody) Read(destination []byte) (int, error) {
	readCount, err := body.Reader.Read(destination)
	if _, isS3Error := errors.AsType[s3err.S3Error](err); err != nil && !isS3Error && !errors.Is(err, io.EOF) {
		err = errIncompleteBody
	}
	return readCount, err
}

// newBodyDigestReader returns the reader for the body of PutObject or UploadPart.
func (request *request) newBodyDigestReader(body io.Reader, declared client.Checksum) (*digestReader, error) {
	return newDigestReader(decodedBody{body}, declared, request.getHeader("Content-MD5"))
}

// combineChecksums returns the checksum of an object with parts, whose
// algorithm and type are those of scheme.
func combineChecksums(scheme client.Checksum, parts []client.Part) (client.Checksum, error) {
	for _, part := range parts {
		if part.Checksum.Algorithm != scheme.Algorithm {
			return scheme, newChecksumMismatchError(part.Checksum.Algorithm, scheme.Algorithm)
		}
	}
	if scheme.Type == compositeChecksum {
		composite, err := utils.NewCompositeChecksumReader(getHashType(scheme.Algorithm))
		for index := 0; index < len(parts) && err == nil; index++ {
			err = composite.Process(parts[index].Checksum.Value)
		}
		if err == nil {
			scheme.Value = fmt.Sprintf("%s-%d", composite.Sum(), len(parts))
		}
		return scheme, err
	}
	var err error
	scheme.Value = parts[0].Checksum.Value
	for index := 1; index < len(parts) && err == nil; index++ {
		scheme.Value, err = utils.AddCRCChecksum(
			types.ChecksumAlgorithm(scheme.Algorithm), scheme.Value, parts[index].Checksum.Value, parts[index].Size,
		)
	}
	return scheme, err
}

func newChecksumMismatchError(expected, actual string) error {
	algorithms := [...]types.ChecksumAlgorithm{types.ChecksumAlgorithm(expected), types.ChecksumAlgorithm(actual)}
	for index := range algorithms {
		if algorithms[index] == "" {
			algorithms[index] = "null"
		}
	}
	return s3err.GetChecksumTypeMismatchErr(algorithms[0], algorithms[1])
}
