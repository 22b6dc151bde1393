package links

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// startEchoLinks returns the public addresses of linkCount links to one echo server.
func startEchoLinks(t *testing.T, config Config, linkCount int) (*Emulator, []string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	emulator := New(config)
	t.Cleanup(func() { testcheck.RequireNoError(t, errors.Join(emulator.Close(), listener.Close())) })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer accepted.Close()
				_, _ = io.Copy(accepted, accepted) // The client checks the bytes.
			}()
		}
	}()
	addresses := make([]string, linkCount)
	for index := range addresses {
		addresses[index], err = emulator.AddLink(listener.Addr().String())
		testcheck.RequireNoError(t, err)
	}
	return emulator, addresses
}

func dialLink(t *testing.T, address string) net.Conn {
	t.Helper()
	client, err := net.Dial("tcp", address)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func echoBytes(client net.Conn, size int, timeout time.Duration) error {
	sent := make([]byte, size)
	_, _ = rand.Read(sent) // crypto/rand.Read never returns an error.
	if err := client.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	go func() { _, _ = client.Write(sent) }() // A failed write fails the read.
	received := make([]byte, size)
	if _, err := io.ReadFull(client, received); err != nil {
		return err
	}
	if !bytes.Equal(sent, received) {
		return errors.New("the received bytes differ from the sent bytes")
	}
	return nil
}

// measureEchoes echoes size bytes on a new connection to each address concurrently.
func measureEchoes(t *testing.T, size int, addresses ...string) time.Duration {
	t.Helper()
	startedAt := time.Now()
	var group errgroup.Group
	for _, address := range addresses {
		client := dialLink(t, address)
		group.Go(func() error { return echoBytes(client, size, time.Minute) })
	}
	testcheck.RequireNoError(t, group.Wait())
	return time.Since(startedAt)
}

func TestConnectionsShareTheRateOfTheirLink(t *testing.T) {
	emulator, addresses := startEchoLinks(t, Config{Profile: Slow}, 1)
	// 200 kB take 400 ms at 4 Mbit/s, after the round trips of the handshake and of the echo.
	if duration := measureEchoes(t, 100_000, addresses[0], addresses[0]); duration < 480*time.Millisecond {
		t.Errorf("two echoes took %s, expected at least 480ms", duration)
	}
	if traffic, expected := emulator.SumTraffic(), (Traffic{200_000, 200_000}); traffic != expected {
		t.Errorf("SumTraffic returned %+v, expected %+v", traffic, expected)
	}
}

func TestLinksShareTheClientRate(t *testing.T) {
	_, addresses := startEchoLinks(t, Config{ClientMegabitsPerSecond: 8}, 3)
	if duration := measureEchoes(t, 100_000, addresses...); duration < 300*time.Millisecond {
		t.Errorf("three echoes took %s, expected at least 300ms", duration)
	}
}

func TestBypassedLinkHasNoLimit(t *testing.T) {
	emulator, addresses := startEchoLinks(t, Config{Profile: Unlimited}, 1)
	emulator.GetLink(0).SetSpec(NewSpec(0.001, 0.001, time.Hour))
	emulator.GetLink(0).SetDown(true)
	emulator.SetBypassed(true)
	testcheck.RequireNoError(t, echoBytes(dialLink(t, addresses[0]), 1<<20, time.Minute))
}

func TestFaultsInterruptOpenConnections(t *testing.T) {
	for name, fault := range map[string]struct {
		inject         func(*Link)
		expectsTimeout bool
	}{
		"outage": {func(link *Link) { link.SetDown(true) }, true},
		"drop":   {(*Link).DropConnections, true},
		"reset":  {(*Link).ResetConnections, false},
	} {
		t.Run(name, func(t *testing.T) {
			emulator, addresses := startEchoLinks(t, Config{Profile: Slow}, 1)
			client := dialLink(t, addresses[0])
			testcheck.RequireNoError(t, echoBytes(client, 10, time.Minute))
			fault.inject(emulator.GetLink(0))
			timeout := time.Minute
			if fault.expectsTimeout {
				timeout = 200 * time.Millisecond
			}
			err := echoBytes(client, 10, timeout)
			if err == nil || errors.Is(err, os.ErrDeadlineExceeded) != fault.expectsTimeout {
				t.Errorf("the echo returned %v, expected an error with timeout=%t", err, fault.expectsTimeout)
			}
			emulator.GetLink(0).SetDown(false)
			testcheck.RequireNoError(t, echoBytes(dialLink(t, addresses[0]), 10, time.Minute))
		})
	}
}

func TestSeedDeterminesRandomLinks(t *testing.T) {
	getRoundTrip := func(seed uint64) time.Duration {
		emulator, _ := startEchoLinks(t, Config{Profile: Random, Seed: seed}, 1)
		return emulator.GetLink(0).GetSpec().RoundTrip
	}
	if first := getRoundTrip(1); first != getRoundTrip(1) || first == getRoundTrip(2) {
		t.Errorf("seed 1 gave a round trip of %s, expected it again with seed 1 and not with seed 2", first)
	}
}

func TestHomeLinksShareTheRateOfTheirLine(t *testing.T) {
	emulator, addresses := startEchoLinks(t, Config{Profile: Home}, 4)
	if first, second := emulator.GetLink(1).GetLineIndex(), emulator.GetLink(3).GetLineIndex(); first != 1 || second != 2 {
		t.Errorf("links 1 and 3 have lines %d and %d, expected 1 and 2", first, second)
	}
	measureEchoes(t, 1000, addresses...)
	if traffic, expected := emulator.SumTraffic(), (Traffic{4000, 4000}); traffic != expected {
		t.Errorf("SumTraffic returned %+v, expected %+v", traffic, expected)
	}
	if traffic, expected := emulator.GetLink(3).GetTraffic(), (Traffic{2000, 2000}); traffic != expected {
		t.Errorf("the shared line carried %+v, expected %+v", traffic, expected)
	}
}

func TestLongQueueAcceptsBytesBeforeItCanSendThem(t *testing.T) {
	emulator, addresses := startEchoLinks(t, Config{Profile: Unlimited}, 1)
	// The default queue would take 500 s to accept these bytes.
	const byteCount = 50_000
	emulator.GetLink(0).SetSpec(Spec{ToNodeBytesPerSecond: 100, QueueDelay: time.Hour})
	client := dialLink(t, addresses[0])
	go func() { _, _ = client.Write(make([]byte, byteCount)) }() // A failed write fails the wait.
	testcheck.WaitUntil(t, "every byte is queued", func() bool { return emulator.SumTraffic().ToNodeBytes == byteCount })
}
