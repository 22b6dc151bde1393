package gateway

import (
	"bytes"
	"encoding/xml"

	"github.com/versity/versitygw/s3response"
)

// encodeDocument returns the root element of a response, with versitygw's documents corrected to S3's schema.
func encodeDocument(document any) ([]byte, error) {
	switch document.(type) {
	case *s3response.CopyObjectResult:
		return encodeWithoutEmptyChecksum(namedDocument{"CopyObjectResult", document})
	case s3response.CopyPartResult:
		return xml.Marshal(namedDocument{"CopyPartResult", document})
	case s3response.DeleteResult:
		return xml.Marshal(namedDocument{"DeleteResult", document})
	case s3response.ListPartsResult, s3response.ListMultipartUploadsResult:
		return encodeWithoutEmptyChecksum(document)
	default:
		return xml.Marshal(document)
	}
}

// encodeWithoutEmptyChecksum omits the elements that versitygw writes without a value of their enumeration.
// No text matches them, because it has "<" escaped.
func encodeWithoutEmptyChecksum(document any) ([]byte, error) {
	encoded, err := xml.Marshal(document)
	for _, element := range []string{"<ChecksumAlgorithm></ChecksumAlgorithm>", "<ChecksumType></ChecksumType>"} {
		encoded = bytes.ReplaceAll(encoded, []byte(element), nil)
	}
	return encoded, err
}
