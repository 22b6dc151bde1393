package piecerpc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestHandshakeDurationIsOneRoundTrip(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	_, node, serverConfig := listenAsNode(t)
	serverConfig.SessionTicketsDisabled = true
	for name, delays := range map[string]struct{ connect, handshake time.Duration }{
		"direct":          {roundTrip, roundTrip},
		"TCP proxy":       {0, 2 * roundTrip},
		"slow DNS lookup": {time.Second + roundTrip, roundTrip},
	} {
		synctest.Test(t, func(t *testing.T) {
			dial := func(context.Context, string, string) (net.Conn, error) {
				time.Sleep(delays.connect)
				client, server := net.Pipe()
				time.AfterFunc(delays.handshake, func() { _ = tls.Server(server, serverConfig).Handshake() })
				return client, nil
			}
			pool := newTestPool(t, PoolConfig{Dial: dial})
			testcheck.RequireNoError(t, pool.Connect(t.Context(), node))
			if actual := pool.GetConnectionStatus(node.ID).HandshakeDuration; actual != roundTrip {
				t.Errorf("%s: HandshakeDuration is %s, expected %s", name, actual, roundTrip)
			}
		})
	}
}
