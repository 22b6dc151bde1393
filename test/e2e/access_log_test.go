package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

type logLine map[string]any

// waitForLogLine returns the first line of a JSON log that has the values of expected. Every line must be JSON.
func waitForLogLine(t *testing.T, path string, expected logLine) (found logLine) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for text := range bytes.Lines(content) {
			found = nil
			if err := json.Unmarshal(text, &found); err != nil {
				return fmt.Errorf("line %q of %s: %w", text, path, err)
			}
			if found.hasValues(expected) {
				return nil
			}
		}
		return fmt.Errorf("%s has no line with %v:\n%s", path, expected, content)
	})
	return found
}

func (line logLine) hasValues(expected logLine) bool {
	for name, value := range expected {
		if fmt.Sprint(line[name]) != fmt.Sprint(value) {
			return false
		}
	}
	return true
}

// restartWithJSONLog empties the log of the process name.
func restartWithJSONLog(t *testing.T, cluster *devtest.Cluster, name string, role devcluster.Role) {
	testcheck.RequireNoError(t, cluster.Terminate(name))
	testcheck.RequireNoError(t, os.Truncate(cluster.GetLogPath(name), 0))
	testcheck.RequireNoError(t, cluster.StartWith(name, cluster.GetProgramPath("nimbara"), string(role),
		"--config", cluster.GetConfigPath(name), "--log-format", "json"))
}

func TestLogsExplainRequests(t *testing.T) {
	t.Parallel()
	shape := devtest.NewShape(42)
	shape.CoordinatorCount = 1
	cluster := devtest.Start(t, shape, map[string]string{"node.offline_timeout": "2m"})
	accessLog := filepath.Join(filepath.Dir(cluster.GetConfigPath("gateway-0")), "access.log")
	restartWithJSONLog(t, cluster, "coordinator-0", devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, cluster.Terminate("gateway-0"))
	testcheck.RequireNoError(t, os.RemoveAll(accessLog))
	restartWithJSONLog(t, cluster, "gateway-0", devcluster.RoleGateway)
	gateways, err := cluster.ListProcesses(devcluster.RoleGateway)
	testcheck.RequireNoError(t, err)
	server := &gatewaytest.Gateway{URL: "http://" + gateways[0].Address, HTTP: &http.Client{}}
	defer server.HTTP.CloseIdleConnections()
	credentials := cluster.GetCredentials()
	customer := server.NewS3Client(credentials)
	ctx := t.Context()
	bucket := new("logged")
	key := new("line\nlevel=ERROR \"quoted\" \x1b[31m ü")
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := customer.ListBuckets(ctx, &s3.ListBucketsInput{})
		return err
	})
	cluster.Run(t, "nimbara", "mb", "nimbara://logged")
	cluster.Run(t, "nimbara", "versioning", "nimbara://logged", "enable")
	var put *s3.PutObjectOutput
	devtest.WaitUntil(t, func(ctx context.Context) (err error) {
		put, err = customer.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(make([]byte, 30_000))})
		return err
	})
	requestID, _ := middleware.GetRequestIDMetadata(put.ResultMetadata)
	waitForLogLine(t, accessLog, logLine{
		"request_id": requestID, "account": devcluster.AccountName, "key_id": credentials.AccessKey,
		"operation": "s3_PutObject", "bucket": *bucket, "key": *key, "version": *put.VersionId,
		"status": 200, "received_bytes": 30_000,
	})

	presigned, err := s3.NewPresignClient(customer).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	testcheck.RequireNoError(t, err)
	t.Run("SlowDownloadNamesItsNode", func(t *testing.T) {
		// A request that arrives late still waits for over a second, and one that the gateway gives up names a node too.
		const pauseDuration = 7 * time.Second
		nodes, err := cluster.ListNames(func(process devcluster.Process) bool { return process.Role == devcluster.RoleNode })
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, cluster.Pause(nodes...))
		resumed := make(chan error)
		time.AfterFunc(pauseDuration, func() { resumed <- cluster.Resume(nodes...) })
		response, err := server.HTTP.Get(presigned.URL) //nolint:noctx // The gateway bounds the request.
		testcheck.RequireNoError(t, errors.Join(err, <-resumed))
		size, err := io.Copy(io.Discard, response.Body)
		testcheck.RequireNoError(t, errors.Join(err, response.Body.Close()))
		line := waitForLogLine(t, accessLog, logLine{
			"request_id": response.Header.Get("X-Amz-Request-Id"), "status": response.StatusCode, "sent_bytes": size,
			"slowest_stage": "read_pieces",
		})
		holders, err := cluster.ListNames(func(process devcluster.Process) bool { return process.Address == line["node_address"] })
		if err != nil || len(holders) != 1 {
			t.Errorf("the line is %v, expected the address of one node (%v)", line, err)
		}
	})

	t.Run("RefusalsNameOnlyExistingKeys", func(t *testing.T) {
		for code, wrongKey := range map[string]client.Credentials{
			"SignatureDoesNotMatch": {AccessKey: credentials.AccessKey, SecretKey: "wrong"},
			"InvalidAccessKeyId":    {AccessKey: credentials.SecretKey, SecretKey: credentials.AccessKey},
		} {
			_, _ = server.NewS3Client(wrongKey).DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})
			waitForLogLine(t, accessLog, logLine{"error_code": code, "status": 403, "key_id": nil})
		}
		waitForLogLine(t, accessLog, logLine{"unverified_key_id": credentials.AccessKey})
		response, err := server.HTTP.Get(strings.Replace(presigned.URL, "?", "%3F", 1)) //nolint:noctx // As above.
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, response.Body.Close())
		waitForLogLine(t, accessLog, logLine{"request_id": response.Header.Get("X-Amz-Request-Id"), "key": *key})
	})

	t.Run("DeletionsNameTheirKey", func(t *testing.T) {
		_, err := customer.DeleteObjects(ctx, &s3.DeleteObjectsInput{
			Bucket: bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("absent")}}},
		})
		testcheck.RequireNoError(t, err)
		waitForLogLine(t, accessLog, logLine{"msg": "deletion", "key": "absent", "key_id": credentials.AccessKey})
		cluster.Run(t, "nimbara", "rm", "--recursive", "--versions", "nimbara://logged/")
		cluster.Run(t, "nimbara", "rb", "nimbara://logged")
		for _, operation := range []string{"CreateBucket", "ConfigureBucket", "DeleteObjects", "DeleteBucket"} {
			line := waitForLogLine(t, cluster.GetLogPath("coordinator-0"), logLine{
				"operation": operation, "bucket": *bucket, "account": devcluster.AccountName,
				"key_id": credentials.AccessKey, "error": nil,
			})
			if !strings.HasPrefix(fmt.Sprint(line["client"]), "127.") {
				t.Errorf("the line is %v, expected a loopback client", line)
			}
		}
	})

	_, signature, _ := strings.Cut(presigned.URL, "X-Amz-Signature=")
	for _, path := range []string{accessLog, cluster.GetLogPath("gateway-0"), cluster.GetLogPath("coordinator-0")} {
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		for _, forbidden := range []string{credentials.SecretKey, signature[:64], "\x1b"} {
			if bytes.Contains(content, []byte(forbidden)) {
				t.Errorf("%s contains %q", path, forbidden)
			}
		}
	}
}
