package gateway

import (
	"errors"
	"io"
	"regexp"
	"strconv"

	"github.com/versity/versitygw/s3err"
)

const (
	// maxChunkHeaderSize holds a size and a signature.
	maxChunkHeaderSize = 128
	// maxTrailerSize holds the longest checksum and a signature several times.
	maxTrailerSize = 1 << 10
)

var (
	unsignedChunkHeader = regexp.MustCompile(`^([[:xdigit:]]+)\r\n$`)
	signedChunkHeader   = regexp.MustCompile(`^([[:xdigit:]]+);chunk-signature=[[:graph:]]{64}\r\n$`)
)

// framingValidator checks the framing of an aws-chunked body before versitygw decodes it.
// That decoder buffers a trailer of any size, and panics on a negative chunk size.
//
// It never returns io.EOF, so that only a verified final chunk ends the data. The decoder
// checks a chunk's signature when the next chunk starts, and would accept a body that ends
// with an unverified one.
type framingValidator struct {
	body          *wireBody
	headerPattern *regexp.Regexp
	// header is the incomplete header of the next chunk.
	header []byte
	// remainingSize bytes are left of the current chunk and its line end, or are permitted in the trailer.
	remainingSize int64
	isInTrailer   bool
}

func newFramingValidator(body *wireBody, isSigned bool) *framingValidator {
	if isSigned {
		return &framingValidator{body: body, headerPattern: signedChunkHeader}
	}
	return &framingValidator{body: body, headerPattern: unsignedChunkHeader}
}

// Read returns the bytes before a violation, and then its error.
func (validator *framingValidator) Read(destination []byte) (int, error) {
	readCount, err := validator.body.Read(destination)
	validCount, violation := validator.validateBytes(destination[:readCount])
	if violation != nil {
		validator.body.err = violation
		err = violation
	}
	switch {
	case validCount > 0:
		return validCount, nil
	case errors.Is(err, io.EOF):
		return 0, errIncompleteBody
	default:
		return 0, err
	}
}

func (validator *framingValidator) validateBytes(data []byte) (validCount int, err error) {
	for validCount < len(data) {
		switch {
		case validator.remainingSize > 0:
			size := min(validator.remainingSize, int64(len(data)-validCount))
			validator.remainingSize -= size
			validCount += int(size)
		case validator.isInTrailer:
			return validCount, s3err.GetAPIError(s3err.ErrMalformedTrailer)
		default:
			if err := validator.addHeaderByte(data[validCount]); err != nil {
				return validCount, err
			}
			validCount++
		}
	}
	return validCount, nil
}

func (validator *framingValidator) addHeaderByte(value byte) error {
	validator.header = append(validator.header, value)
	if value != '\n' && len(validator.header) < maxChunkHeaderSize {
		return nil
	}
	match := validator.headerPattern.FindSubmatch(validator.header)
	if match == nil {
		return errIncompleteBody
	}
	const maxSizeBits = 40
	size, err := strconv.ParseInt(string(match[1]), 16, maxSizeBits)
	if err != nil {
		return errIncompleteBody
	}
	validator.header = validator.header[:0]
	validator.remainingSize = size + int64(len("\r\n"))
	if size == 0 {
		validator.isInTrailer = true
		validator.remainingSize = maxTrailerSize
	}
	return nil
}

// signedTrailerReader removes each line feed without a carriage return from the trailer. minio-go ends its
// checksum with one, which versitygw's decoder of signed chunks would take for a part of the value.
type signedTrailerReader struct {
	validator    *framingValidator
	previousByte byte
}

func (reader *signedTrailerReader) Read(destination []byte) (int, error) {
	readCount, err := reader.validator.Read(destination)
	if !reader.validator.isInTrailer {
		return readCount, err
	}
	trailerSize := maxTrailerSize - int(reader.validator.remainingSize)
	keptCount := max(0, readCount-trailerSize)
	for _, value := range destination[keptCount:readCount] {
		if value != '\n' || reader.previousByte == '\r' {
			destination[keptCount] = value
			keptCount++
		}
		reader.previousByte = value
	}
	return keptCount, err
}
