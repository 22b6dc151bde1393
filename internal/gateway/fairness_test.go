package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// The stalled transfers take all connections that one account may have, and ask for more than all memory.
func testStalledAccountLeavesCapacityForAnother(t *testing.T, cluster *devtest.Cluster) {
	const maxConnections, accountShare = 64, 48
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		config.MaxConnections = maxConnections
		config.Client.MemoryLimit = 256 << 20
		config.StallTimeout = time.Hour
	}))
	_, err := cluster.Admin.CreateAccount(t.Context(), "other", admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	other := f.withNewKey(t, "other", admin.KeyScope{}).withNewBucket(t)
	largeContent := newContent(12 << 20)
	f.put(t, "object", largeContent)

	var connections []net.Conn
	for range accountShare / 2 {
		reader := f.sendPrefix(t, f.newRequest(t, http.MethodGet, "/object", nil), nil, 0)
		_, err := reader.Read(make([]byte, 1))
		testcheck.RequireNoError(t, err)
		writer := f.sendExpectation(t, largeContent)
		checkEqual(t, "interim status", readStatus(t, writer), http.StatusContinue)
		_, err = writer.Write(largeContent[:96<<10])
		testcheck.RequireNoError(t, err)
		connections = append(connections, reader, writer)
	}
	f.checkGetError(t, "object", s3.GetObjectInput{}, "SlowDown")
	content := newContent(3 << 20)
	other.put(t, "object", content)
	other.checkContent(t, "object", s3.GetObjectInput{}, content)

	for _, connection := range connections {
		_ = connection.Close()
	}
	devtest.WaitUntil(t, func(context.Context) error {
		if err := f.tryPut(t, "object", content); err != nil {
			return fmt.Errorf("put after the stalled clients have left: %w", err)
		}
		return nil
	})
}

func testStalledUploadsBlockNoRevocation(t *testing.T, cluster *devtest.Cluster) {
	const maxConnections, accountShare = 64, 48
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		config.MaxConnections = maxConnections
		config.StallTimeout = time.Hour
	}))
	_, err := cluster.Admin.CreateAccount(t.Context(), *f.bucket, admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	owner := f.withNewKey(t, *f.bucket, admin.KeyScope{Permissions: accesskey.ListPermissionNames()}).withNewBucket(t)
	leakedKey := decodeAccountCall[client.Key](t, owner, "create-key", `{"permissions": ["write"]}`)
	thief := owner.withCreatedKey(leakedKey)
	for range accountShare {
		checkEqual(t, "interim status", readStatus(t, thief.sendExpectation(t, []byte("content"))), http.StatusContinue)
	}
	owner.checkGetError(t, "object", s3.GetObjectInput{}, "SlowDown")

	checkEqual(t, "number of keys", len(decodeAccountCall[[]client.Key](t, owner, "keys", "")), 2)
	decodeAccountCall[client.Key](t, owner, "revoke-key", fmt.Sprintf(`{"access_key": %q}`, leakedKey.AccessKey))
}

// The connections are twice the limit. After an overload, a client's pool has used ones and unused ones.
func testIdleConnectionsBlockNoAccount(t *testing.T, cluster *devtest.Cluster) {
	const maxConnections = 96
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		config.MaxConnections = maxConnections
		config.StallTimeout = time.Hour
	}))
	_, err := cluster.Admin.CreateAccount(t.Context(), *f.bucket, admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	other := f.withNewKey(t, *f.bucket, admin.KeyScope{}).withNewBucket(t)
	openUsedConnection := func(account *fixture) net.Conn {
		connection := account.sendPrefix(t, account.newRequest(t, http.MethodHead, "", nil), nil, 0)
		checkEqual(t, "status on a new connection", readStatus(t, connection), http.StatusOK)
		return connection
	}
	otherHost := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	unusedConnection, err := otherHost.Dial("tcp", f.Address)
	testcheck.RequireNoError(t, err)
	defer unusedConnection.Close()
	oldestConnections := []net.Conn{unusedConnection, openUsedConnection(other)}

	for range maxConnections {
		unused, err := net.Dial("tcp", f.Address)
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { _ = unused.Close() })
		openUsedConnection(f)
	}
	openUsedConnection(other)
	for _, connection := range oldestConnections {
		testcheck.RequireNoError(t, other.newRequest(t, http.MethodHead, "", nil).Write(connection))
		checkEqual(t, "status on an old connection", readStatus(t, connection), http.StatusOK)
	}
	t.Run("SharedAddress", func(t *testing.T) { testUnusedConnectionSurvivesAnOverloadFromItsAddress(t, cluster) })
}

func testUnusedConnectionSurvivesAnOverloadFromItsAddress(t *testing.T, cluster *devtest.Cluster) {
	const maxConnections = 64
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		config.MaxConnections = maxConnections
		config.StallTimeout = time.Hour
	}))
	unusedConnection := f.dialGateway(t)
	// The response to each request shows that the gateway has accepted the preceding connections.
	for range maxConnections {
		f.dialGateway(t)
		connection := f.sendPrefix(t, f.newRequest(t, http.MethodHead, "", nil), nil, 0)
		checkEqual(t, "status on a new connection", readStatus(t, connection), http.StatusOK)
	}
	bug := testcheck.KnownBug{Name: "gateway-idle-connections", ExpectedError: errors.New("the unused connection was evicted")}
	testcheck.ExpectFailure(t, bug, func() error {
		writeError := f.newRequest(t, http.MethodHead, "", nil).Write(unusedConnection)
		response, err := http.ReadResponse(bufio.NewReader(unusedConnection), nil)
		if err != nil {
			return errors.Join(bug.ExpectedError, writeError, err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%w: the status is %d", bug.ExpectedError, response.StatusCode)
		}
		return nil
	})
}

// The gateway reads a document before it authenticates its request. Each interim status shows that it waits for one.
func testUnauthenticatedBodiesBlockNoAccount(t *testing.T, cluster *devtest.Cluster) {
	const maxConnections = 64
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "http", func(config *gateway.Config) {
		config.MaxConnections = maxConnections
		config.StallTimeout = time.Hour
	}))
	f.HTTP.CloseIdleConnections()
	for range 4 * maxConnections {
		connection := f.dialGateway(t)
		_, err := fmt.Fprintf(connection, "POST /%s?delete HTTP/1.1\r\nHost: %s\r\nAuthorization: none\r\n"+
			"Content-Length: 100\r\nExpect: 100-continue\r\n\r\n", *f.bucket, f.Address)
		testcheck.RequireNoError(t, err)
		readStatus(t, connection)
	}
	connection := f.sendPrefix(t, f.newRequest(t, http.MethodHead, "", nil), nil, 0)
	checkEqual(t, "status on a new connection", readStatus(t, connection), http.StatusOK)
}

// The refused requests exceed the free connections, so the first ones are evicted during their delay.
func testRefusalsAreDelayedWithoutBlockingOthers(t *testing.T, cluster *devtest.Cluster) {
	const maxConnections, accountShare, refusedCount, minDelay = 64, 48, 32, 2 * time.Second
	f := newFixture(t, cluster, gatewaytest.Start(t, cluster, "https", func(config *gateway.Config) {
		config.MaxConnections = maxConnections
		config.StallTimeout = time.Hour
	}))
	_, err := cluster.Admin.CreateAccount(t.Context(), *f.bucket, admin.AccountLimits{})
	testcheck.RequireNoError(t, err)
	other := f.withNewKey(t, *f.bucket, admin.KeyScope{}).withNewBucket(t)
	for range accountShare {
		checkEqual(t, "interim status", readStatus(t, f.sendExpectation(t, []byte("content"))), http.StatusContinue)
	}
	startedAt := time.Now()
	var refused []net.Conn
	for range refusedCount {
		refused = append(refused, f.sendPrefix(t, f.newRequest(t, http.MethodGet, "/object", nil), nil, 0))
	}
	checkEqual(t, "status of the first refusal", readStatus(t, refused[0]), http.StatusServiceUnavailable)
	if delay := time.Since(startedAt); delay < minDelay {
		t.Errorf("the refusal arrived after %s, expected at least %s", delay, minDelay)
	}
	for _, connection := range refused[1:] {
		checkEqual(t, "status of a refusal", readStatus(t, connection), http.StatusServiceUnavailable)
	}
	other.put(t, "object", nil)
}
