package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

const (
	slowBytesPerSecond = 100 << 10
	testStallTimeout   = 5 * time.Second
)

// slowReceiver reads a snapshot at slowBytesPerSecond.
type slowReceiver struct{}

func (slowReceiver) GetClusterID() uint64                        { return 0 }
func (slowReceiver) ReceiveMessages(string, []consensus.Message) {}
func (slowReceiver) RecordAddress(string, string)                {}
func (slowReceiver) ReportRefusal(string)                        {}

func (slowReceiver) ReceiveSnapshot(ctx context.Context, _ string, dump io.Reader) error {
	for {
		_, err := io.CopyN(io.Discard, dump, slowBytesPerSecond)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err = errors.Join(err, poll.SleepFor(ctx, time.Second)); err != nil {
			return err
		}
	}
}

// connectToReceiver returns a transport whose peer "receiver" has a window of windowSize bytes.
func connectToReceiver(t *testing.T, handler Handler, windowSize int32, stallTimeout time.Duration) *Transport {
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, "coordinator", time.Now())
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	clientTLS, err := pki.NewClientTLS(authority.CertificatePEM, &certificate)
	testcheck.RequireNoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	newTransport := func(name string, stallTimeout time.Duration) *Transport {
		created := New(Config{Name: name, TLS: clientTLS, Handler: handler, Logger: logger})
		created.stallTimeout = stallTimeout
		t.Cleanup(created.Close)
		return created
	}

	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(pki.NewCoordinatorServerTLS(certificate))),
		grpc.StaticStreamWindowSize(windowSize), grpc.StaticConnWindowSize(windowSize))
	t.Cleanup(server.Stop)
	pb.RegisterReplicationServer(server, newTransport("receiver", stallTimeout))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	go func() { _ = server.Serve(listener) }() // Serve ends with Stop.

	sender := newTransport("sender", testStallTimeout)
	sender.SetPeers(map[string]string{"receiver": listener.Addr().String()})
	return sender
}

// The whole snapshot fits in the window, so the sender sees no progress until the end.
func TestSlowSnapshotOutlastsTheStallTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a timeout on real sockets")
	}
	const snapshotSize = slowBytesPerSecond * int32(testStallTimeout/time.Second+2)
	sender := connectToReceiver(t, slowReceiver{}, 2*snapshotSize, testStallTimeout)
	go poll.RunAtEachTick(t.Context(), consensus.TickInterval, func() {
		sender.Send("receiver", consensus.Message{Signal: &pb.Signal{}})
		sender.Flush()
	})
	testcheck.RequireNoError(t, sender.StreamSnapshot(t.Context(), "receiver", func(destination io.Writer) error {
		_, err := destination.Write(make([]byte, snapshotSize))
		return err
	}))
}

// hungReceiver ignores its context and its input until diskResumed is closed.
type hungReceiver struct {
	slowReceiver
	diskResumed chan struct{}
}

func (receiver hungReceiver) ReceiveSnapshot(context.Context, string, io.Reader) error {
	<-receiver.diskResumed
	return nil
}

func TestSnapshotToHungDiskEnds(t *testing.T) {
	receiver := hungReceiver{diskResumed: make(chan struct{})}
	sender := connectToReceiver(t, receiver, 1<<20, 100*time.Millisecond)
	sendSnapshot := func(ctx context.Context) error {
		return sender.StreamSnapshot(ctx, "receiver", func(io.Writer) error { return nil })
	}
	for _, expected := range []string{"desc = " + errSnapshotStalled.Error(), "blocked on the disk"} {
		if err := sendSnapshot(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("StreamSnapshot returned %v, expected the receiver's error %q", err, expected)
		}
	}
	close(receiver.diskResumed)
	testcheck.WaitForSuccess(t, time.Minute, 10*time.Millisecond, sendSnapshot)
}
