//go:build !linux

package grpcserver

import (
	"context"
	"net"
)

// Listen returns the listener for Server.Serve.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}
