package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

func testSilentExcessConnectionBlocksNoOther(t *testing.T, cluster *devtest.Cluster) {
	const connectionLimit = 4
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", nil))
	f.Gateway = gatewaytest.Start(t, cluster, "https", func(settings *gateway.Config) {
		settings.MaxConnections = connectionLimit
		settings.StallTimeout = time.Hour
	})
	f.HTTP.Timeout = 10 * time.Second
	f = f.withKey(f.key)
	var silentConnections []net.Conn
	for range connectionLimit + 1 {
		connection, err := net.Dial("tcp", f.Address)
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		silentConnections = append(silentConnections, connection)
	}
	f.waitForPutError(t, "SlowDown")
	for _, connection := range silentConnections[:connectionLimit] {
		testcheck.RequireNoError(t, connection.Close())
	}
	devtest.WaitUntil(t, func(context.Context) error { return f.tryPut(t, "object", nil) })
}

func testUnreadResponsesDoNotDelayTheStop(t *testing.T, cluster *devtest.Cluster) {
	var stopTime time.Time
	t.Run("Gateway", func(inner *testing.T) {
		f := newFixture(inner, cluster, gatewaytest.Start(inner, cluster, "http", nil))
		// The gateway's socket accepts the whole response, but the client's does not.
		f.put(inner, "object", newContent(250_000))
		for range 12 {
			connection := f.sendPrefix(t, f.newRequest(inner, http.MethodGet, "/object", nil), nil, 0)
			_, err := connection.Read(make([]byte, 1))
			testcheck.RequireNoError(inner, err)
		}
		stopTime = time.Now()
	})
	if duration := time.Since(stopTime); duration > 15*time.Second {
		t.Errorf("the gateway stopped after %s, expected about 2 s", duration)
	}
}

// Each listing has 5 MB, and the gateway 14 MiB for documents.
func testUnreadListingsHaveAMemoryLimit(t *testing.T, cluster *devtest.Cluster) {
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(settings *gateway.Config) {
		settings.Client.MemoryLimit = 256 << 20
		settings.StallTimeout = time.Hour
	}))
	var puts errgroup.Group
	puts.SetLimit(32)
	for index := range 1000 {
		puts.Go(func() error { return f.tryPut(t, fmt.Sprint(index, strings.Repeat("&", 950)), nil) })
	}
	testcheck.RequireNoError(t, puts.Wait())
	var connections []net.Conn
	for _, expectedStatus := range []string{"200", "200", "503"} {
		connection := f.sendPrefix(t, f.newRequest(t, http.MethodGet, "", nil), nil, 0)
		statusLine, err := io.ReadAll(io.LimitReader(connection, int64(len("HTTP/1.1 200"))))
		testcheck.RequireNoError(t, err)
		checkEqual(t, "status line", string(statusLine), "HTTP/1.1 "+expectedStatus)
		connections = append(connections, connection)
	}
	for _, connection := range connections {
		testcheck.RequireNoError(t, connection.Close())
	}
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := f.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket})
		return err
	})
}

func testRateLimitSlowsAdmittedRequests(t *testing.T, f *fixture) {
	_, err := f.cluster.Admin.CreateAccount(t.Context(), *f.bucket, admin.AccountLimits{RequestsPerSecond: 2})
	testcheck.RequireNoError(t, err)
	f = f.withNewKey(t, *f.bucket, admin.KeyScope{}).withNewBucket(t)
	content := newContent(5 * testSegmentSize)
	// A refusal of the first call is legitimate. The upload needs at least 12, and the download 5.
	devtest.WaitUntil(t, func(context.Context) error { return f.tryPut(t, "object", content) })
	var downloaded []byte
	devtest.WaitUntil(t, func(context.Context) error {
		_, downloaded, err = f.tryGet(t, "object", s3.GetObjectInput{})
		if getErrorCode(err) == "SlowDown" {
			return err
		}
		return nil
	})
	if !bytes.Equal(downloaded, content) {
		t.Errorf("downloaded %d bytes with error %v, expected the object's %d", len(downloaded), err, len(content))
	}
}
