package grpcserver

import (
	"context"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/nimbara/nimbara/internal/rpc/callstream"
)

// RegisterSerialService lets nodes make the calls of service on serial connections. It is
// required if Config.Credentials offers callstream.SerialProtocol.
func (server *Server) RegisterSerialService(service *callstream.Server) {
	server.serialService = service
}

func (caller *client) isSerial() bool {
	return caller.State.NegotiatedProtocol == callstream.SerialProtocol
}

// serveSerialCalls closes the connection when it returns.
func (server *Server) serveSerialCalls(ctx context.Context, stream identifiedStream) {
	connection := stream.client.connection
	defer connection.Close()
	if !stream.client.Peer.IsNode {
		return
	}
	session := callstream.SerialSession{
		Server:      server.serialService,
		Socket:      stream.Conn,
		CallTimeout: server.config.Limits.ReceiveTimeout,
		Admit: func(ctx context.Context, request *tap.Info) (context.Context, error) {
			connection.recordRequest()
			return server.admitRequest(ctx, request)
		},
	}
	caller := &peer.Peer{Addr: stream.RemoteAddr(), AuthInfo: stream.client}
	_ = session.ServeCalls(peer.NewContext(ctx, caller)) // The node reports a failed call.
}
