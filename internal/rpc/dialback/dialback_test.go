package dialback

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// TestCheckIP calls only the pure function and opens no connection.
func TestCheckIP(t *testing.T) {
	for _, test := range []struct {
		addresses               string
		isPublic, isEverAllowed bool
	}{
		{"203.0.113.7 2001:db8::1 ::ffff:203.0.113.7", true, true},
		{"127.0.0.1 ::1 10.1.2.3 172.16.0.1 192.168.0.1 100.64.0.1 fd12::1 ::ffff:10.1.2.3", false, true},
		{"0.0.0.0 :: 169.254.1.1 fe80::1 224.0.0.1 255.255.255.255 64:ff9b::a01:203 2002:a01:203::1", false, false},
	} {
		for text := range strings.FieldsSeq(test.addresses) {
			address := netip.MustParseAddr(text)
			strict, relaxed := CheckIP(address, false), CheckIP(address, true)
			if (strict == nil) != test.isPublic || (relaxed == nil) != test.isEverAllowed {
				t.Errorf("CheckIP(%s) returned %v, and %v with allowPrivate; expected %+v", text, strict, relaxed, test)
			}
		}
	}
}

func TestDialRefusesNameThatResolvesToLoopback(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if err := Dial(t.Context(), ids.NodeID{}, "localhost:"+port, false); !errors.Is(err, ErrAddressRefused) {
		t.Fatalf("Dial returned %v, expected %v", err, ErrAddressRefused)
	}
}

func FuzzCheckSyntax(f *testing.F) {
	for _, seed := range []string{"node.test:7777", "[2001:db8::1]:1", ":1", "node.test:0", "a b:1", "[fe80::1%\n]:1", "node.test:http"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, address string) {
		isUnprintable := func(character rune) bool { return character <= ' ' || character > '~' }
		if CheckSyntax(address) == nil &&
			(len(address) > 262 || strings.ContainsFunc(address, isUnprintable) || address[0] == ':') {
			t.Fatalf("CheckSyntax accepted %q", address)
		}
	})
}
