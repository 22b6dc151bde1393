package gateway

import (
	"bytes"
	"io"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/versity/versitygw/s3err"
)

func newTestBody(stream io.Reader, declaredSize int64) *wireBody {
	return &wireBody{
		stream:       stream,
		declaredSize: declaredSize,
		timer: stallTimer{timeout: defaultStallTimeout, setDeadline: func(time.Time) error {
			return nil
		}},
	}
}

func TestReadDocumentEnforcesSizeAndMemory(t *testing.T) {
	for _, test := range []struct {
		size, declaredSize, memorySize int64
		expectedError                  error
	}{
		{smallDocumentSize - 1, smallDocumentSize - 1, 0, nil},
		{smallDocumentSize + 1, -1, 0, errSlowDown},
		{maxDocumentSize, maxDocumentSize, documentMemoryLimit, nil},
		{maxDocumentSize, -1, documentMemoryLimit, nil},
		{maxDocumentSize + 1, -1, documentMemoryLimit, s3err.GetMaxMessageLengthExceeded(maxDocumentSize)},
		{1, maxDocumentSize, 0, errIncompleteBody},
	} {
		content := bytes.Repeat([]byte("abc"), int(test.size))[:test.size]
		var reservedSize int64
		document, err := readDocument(newTestBody(bytes.NewReader(content), test.declaredSize), func(size int64) error {
			reservedSize += size
			if reservedSize > test.memorySize {
				return errSlowDown
			}
			return nil
		})
		if !reflect.DeepEqual(err, test.expectedError) || err == nil && !bytes.Equal(document, content) {
			t.Errorf("%+v: read %d bytes with a reservation of %d and error %v", test, len(document), reservedSize, err)
		}
	}
}

// slowReader returns one byte a second without end.
type slowReader struct{}

func (slowReader) Read([]byte) (int, error) {
	time.Sleep(time.Second)
	return 1, nil
}

func TestSlowDocumentTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := readDocument(newTestBody(slowReader{}, maxDocumentSize), func(int64) error { return errSlowDown })
		if !reflect.DeepEqual(err, error(errRequestTimeout)) {
			t.Errorf("readDocument returned %v, expected %v", err, errRequestTimeout)
		}
	})
}
