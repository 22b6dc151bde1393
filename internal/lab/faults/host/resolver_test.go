package host

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestRefusedConnectionRecoversOnceItsTargetListens(t *testing.T) {
	// No other test binds this host, so its port stays free.
	listener, err := net.Listen("tcp", "127.164.0.1:0")
	testcheck.RequireNoError(t, err)
	address := listener.Addr().String()
	testcheck.RequireNoError(t, listener.Close())

	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithResolvers(proxyResolverBuilder{newNetwork()}),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}))
	testcheck.RequireNoError(t, err)
	defer connection.Close()
	waitForState := func(expected connectivity.State) {
		testcheck.WaitUntil(t, "the state is "+expected.String(), func() bool {
			connection.Connect()
			return connection.GetState() == expected
		})
	}
	waitForState(connectivity.TransientFailure)

	listener, err = net.Listen("tcp", address)
	testcheck.RequireNoError(t, err)
	server := grpc.NewServer()
	defer server.Stop()
	go func() { _ = server.Serve(listener) }() // It returns after Stop.
	waitForState(connectivity.Ready)
}
