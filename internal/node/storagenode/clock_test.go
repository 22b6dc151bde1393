package storagenode

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

const testYear = 365 * 24 * time.Hour

// loadMemberWithTime returns a node that has saved savedUnixNanos, and a function that runs its
// handshake with a coordinator whose certificate was issued at issuedAt.
func loadMemberWithTime(t *testing.T, issuedAt time.Time, savedUnixNanos int64) (*member, func() error) {
	authority, err := pki.NewAuthority(issuedAt)
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, "coordinator", issuedAt)
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	token := jointoken.Token{
		CoordinatorAddresses: []string{"127.0.0.1:1"}, AuthorityPEM: authority.CertificatePEM, Secret: []byte("secret"),
	}
	node := &member{dataDirectory: t.TempDir()}
	_, err = Init(node.dataDirectory, Config{JoinToken: token.Encode(), Address: "127.0.0.1:2", Allocation: "10GB"})
	testcheck.RequireNoError(t, err)
	saved := session{OfflineTimeout: time.Minute, WallUnixNanos: savedUnixNanos}
	testcheck.RequireNoError(t, writeJSONFile(node.getPath(sessionFileName), saved))
	node, err = loadMember(node.dataDirectory)
	testcheck.RequireNoError(t, err)
	return node, func() error {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", pki.NewCoordinatorServerTLS(certificate))
		testcheck.RequireNoError(t, err)
		var server sync.WaitGroup
		defer server.Wait()
		defer listener.Close()
		server.Go(func() { drainConnection(listener) })
		connection, err := tls.Dial("tcp", listener.Addr().String(), node.clientTLS)
		if err != nil {
			return err
		}
		return connection.Close()
	}
}

func drainConnection(listener net.Listener) {
	if connection, err := listener.Accept(); err == nil {
		defer connection.Close()
		_, _ = io.Copy(io.Discard, connection) // The client reports a failure.
	}
}

func TestStartingNodeVerifiesCertificatesAtItsSavedTimeOrLater(t *testing.T) {
	for name, test := range map[string]struct {
		issuedOffset, savedOffset time.Duration
		isAccepted                bool
	}{
		"clock behind":                      {issuedOffset: 57 * testYear, savedOffset: 58 * testYear, isAccepted: true},
		"clock behind, expired certificate": {savedOffset: 3 * testYear},
		"long outage":                       {savedOffset: -3 * testYear, isAccepted: true},
		"long outage, expired certificate":  {issuedOffset: -3 * testYear, savedOffset: -3 * testYear},
	} {
		_, runHandshake := loadMemberWithTime(t, time.Now().Add(test.issuedOffset), time.Now().Add(test.savedOffset).UnixNano())
		if err := runHandshake(); (err == nil) != test.isAccepted {
			t.Errorf("%s: the handshake returned %v, expected acceptance: %t", name, err, test.isAccepted)
		}
	}
}

func TestRunningNodeConnectsAfterItsClockJumpsAhead(t *testing.T) {
	trueTime := time.Now().Add(-10 * testYear)
	node, runHandshake := loadMemberWithTime(t, trueTime, 0)
	getTimeAfterJump := node.clientTLS.Time
	node.clientTLS.Time = func() time.Time { return trueTime }
	testcheck.RequireNoError(t, runHandshake())
	node.clock.recordTime(trueTime.UnixNano())
	node.clientTLS.Time = getTimeAfterJump
	testcheck.RequireNoError(t, runHandshake())
}

func TestNodeIgnoresATimeOutsideTheCoordinatorsCertificate(t *testing.T) {
	savedUnixNanos := time.Now().UnixNano()
	node, runHandshake := loadMemberWithTime(t, time.Now(), savedUnixNanos)
	testcheck.RequireNoError(t, runHandshake())
	for _, unixNanos := range []int64{0, 1, time.Now().Add(10 * testYear).UnixNano()} {
		if actual := node.clock.recordTime(unixNanos); actual != savedUnixNanos {
			t.Errorf("recordTime(%d) returned %d, expected %d", unixNanos, actual, savedUnixNanos)
		}
		testcheck.RequireNoError(t, runHandshake())
	}
}
