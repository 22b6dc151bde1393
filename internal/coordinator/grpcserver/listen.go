package grpcserver

import (
	"context"
	"net"

	"github.com/nimbara/nimbara/internal/base/tcpsegment"
)

// Listen returns the listener for Server.Serve.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return tcpsegment.NewListenConfig().Listen(ctx, "tcp", address)
}
