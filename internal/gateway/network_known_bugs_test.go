package gateway_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// The client has given up, but the network delays its last byte and hides its FIN.
func testDelayedRequestUndoesNoLaterWrite(t *testing.T, f *fixture) {
	abandoned := []byte("abandoned")
	lastIndex := len(abandoned) - 1
	connection := f.sendPrefix(t, f.newRequest(t, http.MethodPut, "/object", nil), abandoned, lastIndex)
	f.put(t, "object", []byte("later"))
	_, err := connection.Write(abandoned[lastIndex:])
	testcheck.RequireNoError(t, err)
	readStatus(t, connection)
	bug := testcheck.KnownBug{Name: "K15", ExpectedError: errors.New("the abandoned write has replaced the later one")}
	testcheck.ExpectFailure(t, bug, func() error {
		_, content, err := f.tryGet(t, "object", s3.GetObjectInput{})
		if string(content) == string(abandoned) {
			return bug.ExpectedError
		}
		return err
	})
}

// rclone and s3cmd send this second request after a broken connection.
func testResumedDownloadKeepsItsVersion(t *testing.T, f *fixture) {
	f.put(t, "object", []byte("old old"))
	f.checkContent(t, "object", s3.GetObjectInput{}, []byte("old old"))
	f.put(t, "object", []byte("new new"))
	bug := testcheck.KnownBug{Name: "K13", ExpectedError: errors.New("the rest is that of the new version")}
	testcheck.ExpectFailure(t, bug, func() error {
		_, rest, err := f.tryGet(t, "object", s3.GetObjectInput{Range: new("bytes=4-")})
		if string(rest) == "new" {
			return bug.ExpectedError
		}
		return err
	})
}
