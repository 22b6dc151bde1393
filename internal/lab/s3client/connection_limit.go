package s3client

import (
	"context"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// NewLimited is New for a client whose dials fail while it has maxConnectionCount connections. With
// http.Transport.MaxConnsPerHost they would wait, which turns an open-loop load into a backlog.
func NewLimited(endpoint, accessKey, secretKey string, maxConnectionCount int) *Client {
	client := New(endpoint, accessKey, secretKey)
	slots := semaphore.NewWeighted(int64(maxConnectionCount))
	client.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if !slots.TryAcquire(1) {
			return nil, fmt.Errorf("the client has its maximum of %d connections", maxConnectionCount)
		}
		releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			releaseSlot()
			return nil, err
		}
		return limitedConnection{Conn: connection, releaseSlot: releaseSlot}, nil
	}
	return client
}

type limitedConnection struct {
	net.Conn
	releaseSlot func()
}

func (connection limitedConnection) Close() error {
	defer connection.releaseSlot()
	return connection.Conn.Close()
}
