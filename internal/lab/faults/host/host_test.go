package host

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/node/piecestore"
)

type osPieceFile struct {
	piecestore.File
	handle *os.File
}

func (file osPieceFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return file.handle.ReadAt(buffer, offset)
}

func (file osPieceFile) WriteAt(content []byte, offset int64) (int, error) {
	return file.handle.WriteAt(content, offset)
}
func (file osPieceFile) Truncate(size int64) error { return file.handle.Truncate(size) }

func expectStoredContent(t *testing.T, path, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Errorf("a kill would leave %q (%v), expected %q", actual, err, expected)
	}
}

func TestPieceFileStoresOnlySyncedBytes(t *testing.T) {
	handle, err := os.Create(filepath.Join(t.TempDir(), "log"))
	testcheck.RequireNoError(t, err)
	defer handle.Close()
	var volatile disk
	file := volatile.wrapPieceFile("log", osPieceFile{handle: handle})
	_, err = file.WriteAt([]byte("one"), 0)
	testcheck.RequireNoError(t, errors.Join(err, file.SyncData()))
	_, err = file.WriteAt([]byte("two"), 3)
	testcheck.RequireNoError(t, err)
	expectStoredContent(t, handle.Name(), "one\x00\x00\x00")
	buffer := make([]byte, 4)
	_, err = volatile.wrapPieceFile("log", osPieceFile{handle: handle}).ReadAt(buffer, 1)
	if err != nil || string(buffer) != "netw" {
		t.Errorf("a second handle read %q (%v), expected \"netw\"", buffer, err)
	}
	volatile.conditions.Store(&Conditions{WriteError: syscall.ENOSPC})
	if count, err := file.WriteAt([]byte("three"), 6); count == 5 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a write to the full disk stored %d bytes (%v), expected a prefix and ENOSPC", count, err)
	}
	testcheck.RequireNoError(t, errors.Join(file.Truncate(5), file.SyncData()))
	expectStoredContent(t, handle.Name(), "onetw")
}

func TestPebbleFileStoresOnlySyncedBytes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	file, err := pebbleFileSystem{FS: vfs.Default, disk: &disk{}}.Create(path, vfs.WriteCategoryUnspecified)
	testcheck.RequireNoError(t, err)
	defer file.Close()
	_, err = file.Write([]byte("one"))
	testcheck.RequireNoError(t, errors.Join(err, file.SyncData()))
	_, err = file.Write([]byte("two"))
	testcheck.RequireNoError(t, err)
	expectStoredContent(t, path, "one")
}

func TestLinkHoldsOneDirectionAndThenDeliversOrDiscards(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	address, proxies := listener.Addr().String(), newNetwork()
	dialed, err := proxies.dialAddress(t.Context(), "tcp", address)
	testcheck.RequireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	defer accepted.Close()
	expectRead := func(connection net.Conn, timeout time.Duration, expected error) {
		t.Helper()
		testcheck.RequireNoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Fatalf("Read returned %v, expected %v", err, expected)
		}
	}
	for resetCount, expected := range []error{nil, io.EOF} {
		proxies.setLinks(map[string]Link{address: {HoldsSent: true}})
		for _, connection := range []net.Conn{dialed, accepted} {
			_, err := connection.Write([]byte{1})
			testcheck.RequireNoError(t, err)
		}
		expectRead(dialed, time.Minute, nil)
		expectRead(accepted, 50*time.Millisecond, os.ErrDeadlineExceeded)
		proxies.setLinks(map[string]Link{address: {ResetCount: resetCount}})
		expectRead(accepted, time.Minute, expected)
	}
}

func TestRefusalReachesTheDialerUnlessTheLinkIsHeld(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	address, proxies := listener.Addr().String(), newNetwork()
	expectDial := func(state string, expected error) {
		t.Helper()
		results := make(chan error, 1)
		connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithResolvers(proxyResolverBuilder{proxies}),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
			grpc.WithContextDialer(func(ctx context.Context, resolved string) (net.Conn, error) {
				dialed, err := (&net.Dialer{}).DialContext(ctx, "tcp", resolved)
				select {
				case results <- err:
				default:
				}
				return dialed, err
			}))
		testcheck.RequireNoError(t, err)
		defer connection.Close()
		connection.Connect()
		if err := <-results; !errors.Is(err, expected) {
			t.Errorf("the dial to a target that is %s returned %v, expected %v", state, err, expected)
		}
	}
	expectDial("listening", nil)
	testcheck.RequireNoError(t, listener.Close())
	expectDial("stopped", syscall.ECONNREFUSED)
	proxies.setLinks(map[string]Link{address: {HoldsReceived: true}})
	expectDial("stopped and partitioned", nil)
}
