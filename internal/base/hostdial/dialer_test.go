package hostdial

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// slowLookupDuration is that of a lookup while the first name server is dead.
	slowLookupDuration = dialTimeout + 10*time.Millisecond

	silentIP, refusingIP, firstIP, secondIP = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"
)

type fakeConnection struct {
	net.Conn
	ip string
}

// newTestDialer resolves every host to the current value of ips, and reports an empty one as not found.
func newTestDialer(lookupDuration time.Duration, ips *atomic.Pointer[[]string]) *dialer {
	return &dialer{
		lookupHost: func(context.Context, string) ([]string, error) {
			time.Sleep(lookupDuration)
			if found := *ips.Load(); len(found) > 0 {
				return found, nil
			}
			return nil, &net.DNSError{IsNotFound: true}
		},
		dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			switch ip, _, _ := net.SplitHostPort(address); ip {
			case silentIP:
				<-ctx.Done()
				return nil, ctx.Err()
			case refusingIP:
				return nil, syscall.ECONNREFUSED
			default:
				return fakeConnection{ip: ip}, nil
			}
		},
	}
}

// expectDial takes an empty expectedIP for a failure, which it returns.
func expectDial(t *testing.T, dialer *dialer, expectedIP string) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
	defer cancel()
	connection, err := dialer.dialTCP(ctx, "coordinator.test:7100")
	if reached, _ := connection.(fakeConnection); reached.ip != expectedIP {
		t.Fatalf("the dial reached %q with error %v, expected %q", reached.ip, err, expectedIP)
	}
	return err
}

func TestDialUsesALookupThatOutlastedAnEarlierDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ips atomic.Pointer[[]string]
		ips.Store(&[]string{firstIP})
		dialer := newTestDialer(slowLookupDuration, &ips)
		_ = expectDial(t, dialer, "")
		time.Sleep(time.Second)
		ips.Store(&[]string{secondIP})
		_ = expectDial(t, dialer, firstIP)
		time.Sleep(slowLookupDuration)
		ips.Store(&[]string{})
		_ = expectDial(t, dialer, secondIP)
		time.Sleep(slowLookupDuration)
		_ = expectDial(t, dialer, "")
		time.Sleep(slowLookupDuration)
	})
}

func TestDialFollowsAFastLookupAndTriesEachAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ips atomic.Pointer[[]string]
		dialer := newTestDialer(time.Millisecond, &ips)
		for _, expectedIP := range []string{firstIP, secondIP} {
			ips.Store(&[]string{silentIP, refusingIP, expectedIP})
			_ = expectDial(t, dialer, expectedIP)
		}
		ips.Store(&[]string{refusingIP})
		if err := expectDial(t, dialer, ""); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("the dial returned %v, expected %v", err, syscall.ECONNREFUSED)
		}
	})
}
