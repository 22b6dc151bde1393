package s3client

import (
	"net"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestDialBeyondTheLimitFailsUntilAConnectionCloses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	client := NewLimited("", "", "", 1)
	for range 2 {
		connection, err := client.transport.DialContext(t.Context(), "tcp", listener.Addr().String())
		testcheck.RequireNoError(t, err)
		if _, err := client.transport.DialContext(t.Context(), "tcp", listener.Addr().String()); err == nil {
			t.Fatal("the client has opened 2 connections, expected at most 1")
		}
		testcheck.RequireNoError(t, connection.Close())
	}
}
