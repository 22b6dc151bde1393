package gateway_test

import (
	"bufio"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// headerSignaler closes received when the headers of its only response have arrived.
type headerSignaler struct {
	client   *http.Client
	received chan struct{}
}

func (signaler headerSignaler) Do(request *http.Request) (*http.Response, error) {
	defer close(signaler.received)
	return signaler.client.Transport.RoundTrip(request)
}

// startCopy copies "source" to key unless that exists, and returns after the response's headers.
// The channel receives the ETag or the error code.
func (f *fixture) startCopy(t *testing.T, key string) <-chan string {
	signaler := headerSignaler{client: f.HTTP, received: make(chan struct{})}
	outcome := make(chan string, 1)
	go func() {
		input := &s3.CopyObjectInput{
			Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/source"), IfNoneMatch: new("*"),
		}
		output, err := f.s3.CopyObject(t.Context(), input, func(options *s3.Options) { options.HTTPClient = signaler })
		if err != nil {
			outcome <- getErrorCode(err)
			return
		}
		outcome <- aws.ToString(output.CopyObjectResult.ETag)
	}()
	<-signaler.received
	return outcome
}

// newSDKCopy returns a copy request that receives its status as early as those of the AWS SDKs.
func (f *fixture) newSDKCopy(t *testing.T, source, path string, headers ...string) *http.Request {
	return f.newRequest(t, http.MethodPut, path, nil,
		append(headers, "X-Amz-Copy-Source", source, "Amz-Sdk-Invocation-Id", "1")...)
}

// createUpload returns the path of a new multipart upload.
func (f *fixture) createUpload(t *testing.T, key string) string {
	upload, err := f.s3.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: &key})
	testcheck.RequireNoError(t, err)
	return "/" + key + "?uploadId=" + *upload.UploadId
}

// pauseNodes blocks every transfer of content until resume is called or the test ends.
func pauseNodes(t *testing.T, cluster *devtest.Cluster) (resume func()) {
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	resume = sync.OnceFunc(func() { testcheck.RequireNoError(t, cluster.Resume(names...)) })
	t.Cleanup(resume)
	testcheck.RequireNoError(t, cluster.Pause(names...))
	return resume
}

// decodeCopyResult ignores the name of the root element, as minio-go does.
func decodeCopyResult(body io.Reader) error {
	var result struct {
		ETag         string    `xml:"ETag"`
		LastModified time.Time `xml:"LastModified"`
	}
	return xml.NewDecoder(body).Decode(&result)
}

func testSlowCopyKeepsItsConnectionAlive(t *testing.T, cluster *devtest.Cluster) {
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", nil))
	content := []byte("content")
	f.put(t, "source", content)
	source := *f.bucket + "/source"
	uploadPath := f.createUpload(t, "parts")
	resumeNodes := pauseNodes(t, cluster)

	withoutSDK := f.sendPrefix(t,
		f.newRequest(t, http.MethodPut, "/contended", nil, "X-Amz-Copy-Source", source, "If-None-Match", "*"), nil, 0)
	connections := map[string]halfClosable{
		"abandoned":  f.sendPrefix(t, f.newSDKCopy(t, source, "/abandoned"), nil, 0),
		"successful": f.sendPrefix(t, f.newSDKCopy(t, source, "/other"), nil, 0),
		"object":     f.sendPrefix(t, f.newSDKCopy(t, source, "/contended", "If-None-Match", "*"), nil, 0),
		"part":       f.sendPrefix(t, f.newSDKCopy(t, source, uploadPath+"&partNumber=1"), nil, 0),
	}
	succeeding := f.startCopy(t, "copy")
	failing := f.startCopy(t, "contended")
	bodies := map[string]io.Reader{}
	for name, connection := range connections {
		bodies[name] = readKeepAlivePrefix(t, connection)
	}
	testcheck.RequireNoError(t, connections["abandoned"].CloseWrite())
	if document, err := io.ReadAll(bodies["abandoned"]); !strings.Contains(string(document), "ClientDisconnected") {
		t.Errorf("the abandoned copy ended with %q and error %v, expected ClientDisconnected", document, err)
	}
	f.put(t, "contended", nil)
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, uploadPath, nil), http.StatusNoContent)
	bug := testcheck.KnownBug{Name: "K57", ExpectedError: errors.New("a copy transfers its content, so it waits for the nodes")}
	testcheck.ExpectFailure(t, bug, func() error {
		if len(succeeding) == 0 {
			return bug.ExpectedError
		}
		return nil
	})

	resumeNodes()
	checkEqual(t, "outcome of the copy", <-succeeding, computeETag(content))
	checkEqual(t, "outcome of the copy to an existing key", <-failing, "PreconditionFailed")
	checkEqual(t, "status without an AWS SDK", readStatus(t, withoutSDK), http.StatusPreconditionFailed)
	testcheck.RequireNoError(t, decodeCopyResult(bodies["successful"]))
	for _, name := range []string{"object", "part"} {
		if err := decodeCopyResult(bodies[name]); err == nil || !strings.Contains(err.Error(), "the copy failed") {
			t.Errorf("decoding the failed %s copy as a result returned %v, expected an invalid date", name, err)
		}
	}
	f.checkContent(t, "copy", s3.GetObjectInput{}, content)
	f.checkContent(t, "contended", s3.GetObjectInput{}, nil)
	f.checkAbsent(t, "abandoned")
}

// readKeepAlivePrefix returns the body of the response on connection after its first space.
func readKeepAlivePrefix(t *testing.T, connection io.Reader) io.Reader {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	const expectedPrefix = xml.Header + " "
	prefix, err := io.ReadAll(io.LimitReader(response.Body, int64(len(expectedPrefix))))
	testcheck.RequireNoError(t, err)
	checkEqual(t, "start of the response", string(prefix), expectedPrefix)
	return response.Body
}

// The coordinator answers after the status of a running copy is due, and no node answers.
func testRefusedCopyHasAnErrorStatus(t *testing.T, cluster *devtest.Cluster) {
	const coordinatorDelay = 2500 * time.Millisecond
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", nil))
	f.put(t, "source", []byte("content"))
	f.put(t, "existing", nil)
	source := *f.bucket + "/source"
	partPath := f.createUpload(t, "parts") + "&partNumber=1"
	absentBucket := *f
	absentBucket.bucket = new("absent")
	expectedStatuses := map[*http.Request]int{
		f.newSDKCopy(t, *f.bucket+"/absent", "/copy"):                             http.StatusNotFound,
		f.newSDKCopy(t, *f.bucket+"/absent", partPath):                            http.StatusNotFound,
		absentBucket.newSDKCopy(t, source, "/copy"):                               http.StatusNotFound,
		f.newSDKCopy(t, source, "/existing", "If-None-Match", "*"):                http.StatusPreconditionFailed,
		f.newSDKCopy(t, source, "/existing", "If-Match", `"other"`):               http.StatusPreconditionFailed,
		f.newSDKCopy(t, source, "/copy", "X-Amz-Copy-Source-If-Match", `"other"`): http.StatusPreconditionFailed,
		f.newSDKCopy(t, source, partPath, "X-Amz-Copy-Source-Range", "bytes=8-9"): http.StatusBadRequest,
		f.newSDKCopy(t, source, "/source", "If-Match", `"other"`,
			"X-Amz-Checksum-Algorithm", "CRC32"): http.StatusPreconditionFailed,
		f.newSDKCopy(t, source, "/source", "If-Match", `"other"`,
			"X-Amz-Metadata-Directive", "REPLACE"): http.StatusPreconditionFailed,
	}
	pauseNodes(t, cluster)
	testcheck.RequireNoError(t, cluster.Pause("coordinator-0"))
	defer func() { testcheck.RequireNoError(t, cluster.Resume("coordinator-0")) }()
	connections := map[*http.Request]halfClosable{}
	for request := range expectedStatuses {
		connections[request] = f.sendPrefix(t, request, nil, 0)
	}
	time.Sleep(coordinatorDelay)
	testcheck.RequireNoError(t, cluster.Resume("coordinator-0"))
	for request, connection := range connections {
		checkEqual(t, "status of the copy to "+request.URL.Path, readStatus(t, connection), expectedStatuses[request])
	}
}
