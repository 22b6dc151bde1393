package gateway

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"

	"github.com/versity/versitygw/s3err"
)

const s3Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"

var errMalformedXML = s3err.GetAPIError(s3err.ErrMalformedXML)

// parseStrictly decodes body into a Document whose fields are all pointers or slices. encoding/xml ignores unknown
// elements and stray text, and keeps the last of repeated ones, which would widen a filter or weaken a lock.
// So the result must encode to as many elements and texts as body has.
func parseStrictly[Document any](body []byte) (document Document, err error) {
	if len(body) == 0 {
		return document, s3err.GetAPIError(s3err.ErrMissingRequestBody)
	}
	if xml.Unmarshal(body, &document) != nil {
		return document, errMalformedXML
	}
	encoded, err := xml.Marshal(namedDocument{"Document", document})
	if err != nil || countNodes(body) != countNodes(encoded) {
		return document, errMalformedXML
	}
	return document, nil
}

// countNodes returns the number of elements and of texts other than white space, or -1 after a syntax error.
// A text lasts until the next tag, also across comments and CDATA sections.
func countNodes(document []byte) (nodeCount int) {
	const byteOrderMark = "\uFEFF"
	decoder := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(document, []byte(byteOrderMark))))
	isInText := false
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nodeCount
		} else if err != nil {
			return -1
		}
		switch token := token.(type) {
		case xml.StartElement:
			nodeCount++
			isInText = false
		case xml.EndElement:
			isInText = false
		case xml.CharData:
			if !isInText && len(bytes.TrimSpace(token)) > 0 {
				nodeCount++
				isInText = true
			}
		}
	}
}

// namedDocument encodes content as the root element name in S3's namespace.
type namedDocument struct {
	name    string
	content any
}

func (document namedDocument) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(document.content, xml.StartElement{Name: xml.Name{Space: s3Namespace, Local: document.name}})
}

// getValue returns the zero value for an absent element.
func getValue[Value any](element *Value) (value Value) {
	if element == nil {
		return value
	}
	return *element
}

// omitZero returns an absent element for the zero value.
func omitZero[Value comparable](value Value) *Value {
	if value == *new(Value) {
		return nil
	}
	return &value
}
