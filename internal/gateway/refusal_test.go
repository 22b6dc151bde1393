package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func testUnsupportedFeaturesAreRefused(t *testing.T, f *fixture) {
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, "?publicAccessBlock", nil), http.StatusNoContent)
	for _, refused := range [][]string{
		{http.MethodPut, "?replication"},
		{http.MethodPut, "?policy"},
		{http.MethodPut, "?acl", "X-Amz-Acl", "public-read"},
		{http.MethodDelete, "?metadataTable"},
		{http.MethodPut, "?acl"},
		{http.MethodPut, "/object?renameObject"},
		{http.MethodPut, "/object?x-amz-acl=public-read"},
		{http.MethodPut, "/object", "X-Amz-Server-Side-Encryption-Customer-Algorithm", "AES256"},
		{http.MethodPut, "/object", "X-Amz-Server-Side-Encryption", "aws:kms"},
		{http.MethodPut, "/object", "X-Amz-Acl", "public-read"},
		{http.MethodPut, "/object", "X-Amz-Storage-Class", "GLACIER"},
		{http.MethodPut, "/object", "X-Amz-Write-Offset-Bytes", "1"},
	} {
		status, _ := f.send(t, f.newRequest(t, refused[0], refused[1], []byte("<a/>"), refused[2:]...))
		checkEqual(t, fmt.Sprint("status of ", refused), status, http.StatusNotImplemented)
		f.checkAbsent(t, "object")
	}
	status, _ := f.send(t, f.newRequest(t, http.MethodDelete, "/%2F", nil))
	checkEqual(t, "status of deleting the key /", status, http.StatusBadRequest)
	f.checkAbsent(t, "object")

	oversized := make([]byte, 5<<20)
	connection := f.sendPrefix(t, f.newRequest(t, http.MethodPost, "?delete", nil), oversized, 16<<10)
	checkEqual(t, "status of an oversized document", readStatus(t, connection), http.StatusBadRequest)
}

func (f *fixture) withNewKey(t *testing.T, account string, scope admin.KeyScope) *fixture {
	t.Helper()
	key, err := f.cluster.Admin.CreateKey(t.Context(), account, scope)
	testcheck.RequireNoError(t, err)
	return f.withKey(client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey})
}

func (f *fixture) waitForPutError(t *testing.T, expectedCode string) {
	t.Helper()
	devtest.WaitUntil(t, func(context.Context) (err error) {
		for range 10 {
			if err = f.tryPut(t, "object", []byte("content")); getErrorCode(err) == expectedCode {
				return nil
			}
		}
		return errors.Join(fmt.Errorf("expected code %s", expectedCode), err)
	})
}

func testKeysAndLimitsOfAccountsAreEnforced(t *testing.T, f *fixture) {
	content, account := []byte("content"), *f.bucket
	f.put(t, "object", content)
	f.withKey(client.Credentials{AccessKey: "UNKNOWN", SecretKey: "secret"}).checkGetError(
		t, "object", s3.GetObjectInput{}, "InvalidAccessKeyId",
	)
	f.withKey(client.Credentials{AccessKey: f.key.AccessKey, SecretKey: "wrong"}).checkGetError(
		t, "object", s3.GetObjectInput{}, "SignatureDoesNotMatch",
	)

	readOnly := f.withNewKey(t, devcluster.AccountName, admin.KeyScope{ReadOnly: true})
	readOnly.checkContent(t, "object", s3.GetObjectInput{}, content)
	checkErrorCode(t, readOnly.tryPut(t, "object", nil), "AccessDenied")
	_, err := readOnly.s3.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("object")})
	checkErrorCode(t, err, "AccessDenied")

	other := f.withNewBucket(t)
	scoped := other.withNewKey(t, devcluster.AccountName, admin.KeyScope{Buckets: []string{*other.bucket}})
	scoped.put(t, "object", content)
	f.withKey(scoped.key).checkGetError(t, "object", s3.GetObjectInput{}, "AccessDenied")
	_, err = scoped.s3.CopyObject(
		t.Context(),
		&s3.CopyObjectInput{Bucket: other.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/object")},
	)
	checkErrorCode(t, err, "AccessDenied")
	testcheck.RequireNoError(t, f.cluster.Admin.RevokeKey(t.Context(), scoped.key.AccessKey))
	scoped.checkGetError(t, "object", s3.GetObjectInput{}, "InvalidAccessKeyId")

	_, err = f.cluster.Admin.CreateAccount(t.Context(), account, admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	otherAccount := f.withNewKey(t, account, admin.KeyScope{})
	otherAccount.checkGetError(t, "object", s3.GetObjectInput{}, "AccessDenied")
	_, err = otherAccount.s3.GetBucketAcl(t.Context(), &s3.GetBucketAclInput{Bucket: f.bucket})
	checkErrorCode(t, err, "AccessDenied")

	limited := otherAccount.withNewBucket(t)
	limited.put(t, "object", content)
	for _, step := range []struct {
		changes      admin.AccountChanges
		expectedCode string
	}{
		{admin.AccountChanges{QuotaBytes: new(int64(len(content)))}, "QuotaExceeded"},
		{admin.AccountChanges{QuotaBytes: new(int64(0)), RequestsPerSecond: new(uint32(1))}, "SlowDown"},
		{admin.AccountChanges{Suspended: new(true)}, "AccountProblem"},
	} {
		_, err = f.cluster.Admin.UpdateAccount(t.Context(), account, step.changes)
		testcheck.RequireNoError(t, err)
		limited.waitForPutError(t, step.expectedCode)
		if step.expectedCode == "QuotaExceeded" {
			limited.checkOnlyRemovalsSucceed(t)
		}
	}
}

func (f *fixture) checkOnlyRemovalsSucceed(t *testing.T) {
	tags := []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
	checkErrorCode(t, f.tryPut(t, "empty", nil), "QuotaExceeded")
	f.checkStatus(t, f.newRequest(t, http.MethodPost, "/object?uploads", nil), http.StatusForbidden)
	f.checkStatus(t, f.newRequest(t, http.MethodPut, "/object?tagging", tags), http.StatusForbidden)
	f.checkStatus(t, f.newRequest(t, http.MethodDelete, "/object?tagging", nil), http.StatusNoContent)
}

func testStalledClientIsDisconnected(t *testing.T, cluster *devtest.Cluster) {
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", nil))
	stalled := *f
	stalled.Gateway = gatewaytest.Start(t, cluster, "http", func(settings *gateway.Config) {
		settings.StallTimeout = time.Second
	})

	silent, err := net.Dial("tcp", stalled.Address)
	testcheck.RequireNoError(t, err)
	defer silent.Close()
	testcheck.RequireNoError(t, silent.SetDeadline(time.Now().Add(devtest.WaitTimeout)))
	connection := stalled.sendPrefix(
		t, stalled.newRequest(t, http.MethodPut, "/object", nil), newContent(1<<20), 100<<10,
	)
	early := stalled.sendPrefix(t, stalled.newRequest(t, http.MethodPut, "/object", nil), newContent(1<<20), 100)
	f.checkRejected(t, "body that stalls at its start", "object", readStatus(t, early))
	f.checkRejected(t, "stalled body", "object", readStatus(t, connection))
	if response, err := io.ReadAll(silent); err != nil || len(response) > 0 {
		t.Errorf("the connection without a request received %q with error %v, expected it to be closed silently",
			response, err)
	}
}

// Each stalled upload holds the only permit for its whole lease, so the queue stays occupied.
func testSaturatedGatewayAnswersSlowDown(t *testing.T, cluster *devtest.Cluster) {
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(settings *gateway.Config) {
		settings.MaxActiveRequests = 1
	}))
	var connections []halfClosable
	testcheck.RequireNoError(t, poll.WaitUntil(t.Context(), time.Millisecond, func() error {
		for range 8 {
			connections = append(
				connections,
				f.sendPrefix(t, f.newRequest(t, http.MethodPut, "/stalled", nil), newContent(1<<20), 16<<10),
			)
		}
		if err := f.tryPut(t, "object", newContent(1<<10)); getErrorCode(err) != "SlowDown" {
			err = fmt.Errorf("PUT returned error code %q, expected SlowDown", getErrorCode(err))
			if len(connections) > 64 {
				return poll.NewPermanentError(err)
			}
			return err
		}
		return nil
	}))
	// An upload stays in the queue until the gateway has ended it. One that it has refused may have been reset.
	for _, connection := range connections {
		_ = connection.CloseWrite()
	}
	for _, connection := range connections {
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the gateway has not ended an upload whose client closed the connection")
		}
	}
	f.put(t, "object", newContent(1<<10))
}

func testUnreachableDataIsUnavailable(t *testing.T, f *fixture) {
	// The socket buffers and the gateway's read-ahead hold only a part of it.
	content := newContent(48 << 20)
	f.put(t, "object", content)
	open, err := f.s3.GetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: new("object")})
	testcheck.RequireNoError(t, err)
	defer open.Body.Close()

	nodes, err := f.cluster.ListNames(func(process devcluster.Process) bool {
		return process.Role == devcluster.RoleNode
	})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, f.cluster.Kill(nodes[20:]...))
	received, err := io.ReadAll(open.Body)
	if !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.HasPrefix(content, received) {
		t.Errorf("read %d bytes with error %v, expected a prefix of the object and an aborted connection",
			len(received), err)
	}
	f.checkGetError(t, "object", s3.GetObjectInput{}, "ServiceUnavailable")
	checkErrorCode(t, f.tryPut(t, "other", []byte("content")), "ServiceUnavailable")
	f.checkAbsent(t, "other")
}
