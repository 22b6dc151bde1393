package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// abandonRequest sends request and a FIN, as a client does that times out. Its read side
// stays open only so that the test can wait for the gateway to finish.
func (f *fixture) abandonRequest(t *testing.T, request *http.Request, body string) halfClosable {
	t.Helper()
	connection := f.sendPrefix(t, request, []byte(body), len(body))
	testcheck.RequireNoError(t, connection.CloseWrite())
	return connection
}

func testAbandonedWritesAreDropped(t *testing.T, cluster *devtest.Cluster) {
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", nil))
	content := []byte("later")
	f.put(t, "source", []byte("stale"))
	upload, err := f.s3.CreateMultipartUpload(
		t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("a")},
	)
	testcheck.RequireNoError(t, err)
	uploadPath := "/a?uploadId=" + *upload.UploadId
	f.checkStatus(t, f.newRequest(t, http.MethodPut, uploadPath+"&partNumber=1", []byte("part")), http.StatusOK)

	paused := *f
	gateways, err := cluster.ListProcesses(devcluster.RoleGateway)
	testcheck.RequireNoError(t, err)
	address := gateways[0].Address
	paused.Gateway = &gatewaytest.Gateway{Address: address, URL: "http://" + address}
	emptyBucket, absentBucket := paused, paused
	emptyBucket.bucket = f.withNewBucket(t).bucket
	absentBucket.bucket = new("abandoned")
	deletion := "<Delete><Object><Key>a</Key></Object></Delete>"
	tags := "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + computeETag([]byte("part")) +
		"</ETag></Part></CompleteMultipartUpload>"
	abandon := func(target fixture, method, path, body string, headers ...string) halfClosable {
		return target.abandonRequest(t, target.newRequest(t, method, path, nil, headers...), body)
	}
	testcheck.RequireNoError(t, cluster.Pause("gateway-0"))
	connections := []halfClosable{
		abandon(paused, http.MethodPut, "/a", "stale"),
		abandon(paused, http.MethodPut, "/a", ""),
		abandon(paused, http.MethodPut, "/a", "", "X-Amz-Copy-Source", *f.bucket+"/source"),
		abandon(paused, http.MethodDelete, "/a", ""),
		abandon(paused, http.MethodPost, "?delete", deletion, "Content-MD5", computeMD5([]byte(deletion))),
		abandon(paused, http.MethodPut, "/a?tagging", tags, "Content-MD5", computeMD5([]byte(tags))),
		abandon(paused, http.MethodDelete, "/a?tagging", ""),
		abandon(paused, http.MethodPost, "/a?uploads", ""),
		abandon(paused, http.MethodPut, uploadPath+"&partNumber=1", "stale"),
		abandon(paused, http.MethodPut, uploadPath+"&partNumber=1", "", "X-Amz-Copy-Source", *f.bucket+"/source"),
		abandon(paused, http.MethodPost, uploadPath, completion),
		abandon(paused, http.MethodDelete, uploadPath, ""),
		abandon(emptyBucket, http.MethodDelete, "", ""),
		abandon(absentBucket, http.MethodPut, "", ""),
		paused.abandonRequest(t, paused.newPresignedPut(t, "/a?x-id=PutObject", nil), "stale"),
	}
	f.put(t, "a", content)
	testcheck.RequireNoError(t, cluster.Resume("gateway-0"))

	for index, connection := range connections {
		if response, err := io.ReadAll(connection); !strings.Contains(string(response), "ClientDisconnected") {
			t.Errorf("request %d received %q with error %v, expected ClientDisconnected", index, response, err)
		}
	}
	checkEqual(t, "tag count", aws.ToInt32(f.checkContent(t, "a", s3.GetObjectInput{}, content).TagCount), 0)
	f.checkStatus(t, f.newRequest(t, http.MethodPost, uploadPath, []byte(completion)), http.StatusOK)
	_, err = f.s3.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: emptyBucket.bucket})
	testcheck.RequireNoError(t, err)
	_, err = f.s3.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: absentBucket.bucket})
	checkErrorCode(t, err, "NotFound")
}

// CloseWrite of a TLS connection sends the closing alert, but no FIN.
func testClosingAlertAbandonsAWrite(t *testing.T, cluster *devtest.Cluster) {
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "https", nil))
	content := []byte("later")
	f.put(t, "a", content)
	testcheck.RequireNoError(t, cluster.Pause("coordinator-0"))
	defer func() { testcheck.RequireNoError(t, cluster.Resume("coordinator-0")) }()
	connections := []halfClosable{
		f.abandonRequest(t, f.newRequest(t, http.MethodPut, "/a", nil), "stale"),
		f.abandonRequest(t, f.newRequest(t, http.MethodDelete, "/a", nil), ""),
	}
	pipelined := f.sendPrefix(t, f.newRequest(t, http.MethodPut, "/b", nil), content, len(content))
	testcheck.RequireNoError(t, f.newRequest(t, http.MethodGet, "/b", nil, "Connection", "close").Write(pipelined))
	testcheck.RequireNoError(t, cluster.Resume("coordinator-0"))

	for _, connection := range connections {
		checkEqual(t, "status", readStatus(t, connection), http.StatusBadRequest)
	}
	f.checkContent(t, "a", s3.GetObjectInput{}, content)
	responses, err := io.ReadAll(pipelined)
	testcheck.RequireNoError(t, err)
	checkEqual(t, "count of pipelined successes", strings.Count(string(responses), "HTTP/1.1 200"), 2)
}
