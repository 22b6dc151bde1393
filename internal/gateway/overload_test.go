package gateway_test

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/gateway/gatewaytest"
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
