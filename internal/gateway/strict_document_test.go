package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func testMisspelledElementsAreRefused(t *testing.T, f *fixture) {
	const tag = "<Tag><Key>name</Key><Value>value</Value></Tag>"
	f.put(t, "object", nil)
	for path, successStatus := range map[string]int{"?tagging": http.StatusNoContent, "/object?tagging": http.StatusOK} {
		const valid = "\uFEFF<Tagging><TagSet><Tag><Key>na<!-- comment -->me</Key><Value>val<![CDATA[ue]]></Value></Tag></TagSet></Tagging>"
		f.checkStatus(t, f.newRequest(t, http.MethodPut, path, []byte(valid)), successStatus)
		for _, document := range []string{
			"<Tagging><Tagset>" + tag + "</Tagset></Tagging>", "<Tagging>" + tag + "</Tagging>", "<Tagging/>",
			"<Tagging><TagSet><tag/></TagSet></Tagging>", "<LegalHold><Status>ON</Status></LegalHold>",
		} {
			f.checkStatus(t, f.newRequest(t, http.MethodPut, path, []byte(document)), http.StatusBadRequest)
		}
		if body := f.checkStatus(t, f.newRequest(t, http.MethodGet, path, nil), http.StatusOK); !strings.Contains(body, tag) {
			t.Errorf("GET %s returned %s, expected %s", path, body, tag)
		}
	}
	f.checkStatus(t, f.newBatchDelete(t, "<object><Key>object</Key></object>"), http.StatusBadRequest)

	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	uploadPath := "/object?uploadId=" + *upload.UploadId
	f.checkStatus(t, f.newRequest(t, http.MethodPut, uploadPath+"&partNumber=1", newContent(1)), http.StatusOK)
	completion := fmt.Appendf(nil, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part>"+
		"<part><PartNumber>2</PartNumber></part></CompleteMultipartUpload>", computeETag(newContent(1)))
	f.checkStatus(t, f.newRequest(t, http.MethodPost, uploadPath, completion), http.StatusBadRequest)
}
