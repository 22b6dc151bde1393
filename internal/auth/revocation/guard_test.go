package revocation

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// singleRevocation revokes the name "stolen" once it is closed.
type singleRevocation chan struct{}

func (list singleRevocation) IsRevoked(_ pki.Role, name string) bool {
	return list.WatchRevocations() == nil && name == "stolen"
}

func (singleRevocation) GetRequiredGeneration() ids.SecretsGeneration { return 0 }

func (singleRevocation) GetActiveGeneration() ids.SecretsGeneration { return 0 }

func (list singleRevocation) WatchRevocations() <-chan struct{} {
	select {
	case <-list:
		return nil
	default:
		return list
	}
}

func dialCoordinator(t *testing.T, guard *Guard, name string) (net.Conn, error) {
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, name, time.Now())
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	clientTLS, err := pki.NewClientTLS(authority.CertificatePEM, nil)
	testcheck.RequireNoError(t, err)

	clientSocket, serverSocket := net.Pipe()
	t.Cleanup(func() { _ = clientSocket.Close() })
	serverTLS := pki.NewCoordinatorServerTLS(certificate)
	serverTLS.NextProtos = []string{"h2"}
	go func() { _, _ = io.Copy(io.Discard, tls.Server(serverSocket, serverTLS)) }()
	guarded := guard.WrapCredentials(credentials.NewTLS(clientTLS))
	plaintext, _, err := guarded.ClientHandshake(t.Context(), clientTLS.ServerName, clientSocket)
	return plaintext, err
}

func TestNothingIsSentToARevokedCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := make(singleRevocation)
		guard := NewGuard(list, pki.Authorities{nil})
		go func() { _ = guard.Run(t.Context()) }()
		connections := map[string]net.Conn{}
		for _, name := range []string{"stolen", "valid"} {
			var err error
			connections[name], err = dialCoordinator(t, guard, name)
			testcheck.RequireNoError(t, err)
		}

		close(list)
		synctest.Wait()
		for name, plaintext := range connections {
			_, writeErr := plaintext.Write([]byte("entry"))
			_, dialErr := dialCoordinator(t, guard, name)
			if isValid := name == "valid"; (writeErr == nil) != isValid || (dialErr == nil) != isValid {
				t.Errorf("%s: write returned %v and dial %v, expected success=%t", name, writeErr, dialErr, isValid)
			}
		}
	})
}

// singleActivation revokes no name, and requires generation 1 once it is closed.
type singleActivation struct{ singleRevocation }

func (singleActivation) IsRevoked(pki.Role, string) bool { return false }

func (list singleActivation) GetRequiredGeneration() ids.SecretsGeneration {
	if list.WatchRevocations() == nil {
		return 1
	}
	return 0
}

func (list singleActivation) GetActiveGeneration() ids.SecretsGeneration {
	return list.GetRequiredGeneration()
}

func TestNothingIsSentToACoordinatorOfAnEarlierGeneration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := singleActivation{make(singleRevocation)}
		guard := NewGuard(list, pki.Authorities{nil})
		go func() { _ = guard.Run(t.Context()) }()
		plaintext, err := dialCoordinator(t, guard, "outdated")
		testcheck.RequireNoError(t, err)

		close(list.singleRevocation)
		synctest.Wait()
		_, writeErr := plaintext.Write([]byte("entry"))
		if _, dialErr := dialCoordinator(t, guard, "outdated"); writeErr == nil || dialErr == nil {
			t.Errorf("write returned %v and dial %v, expected two errors", writeErr, dialErr)
		}
	})
}

// emptyReplica has been renewed to generation 1, and has yet to learn that generation 0 is active.
type emptyReplica struct{ singleRevocation }

func (emptyReplica) GetRequiredGeneration() ids.SecretsGeneration { return 1 }

// gatewayCredentials accept any connection as that of a gateway of generation 0.
type gatewayCredentials struct {
	credentials.TransportCredentials
}

func (gatewayCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return socket, peerauth.AuthInfo{Peer: peerauth.Peer{Role: pki.RoleGateway, Name: "gateway"}}, nil
}

func TestConnectionToAnEmptyReplicaKeepsItsRole(t *testing.T) {
	guard := NewGuard(emptyReplica{make(singleRevocation)}, pki.Authorities{nil})
	socket, _ := net.Pipe()
	defer socket.Close()
	plaintext, info, err := guard.WrapCredentials(gatewayCredentials{}).ServerHandshake(socket)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, plaintext.SetDeadline(time.Time{})) // It fails for a closed pipe.
	if client := info.(peerauth.AuthInfo).Peer; client.IsRevoked || client.Role != pki.RoleGateway {
		t.Errorf("the peer is %+v, expected a gateway that is not revoked", client)
	}
	if _, err := dialCoordinator(t, guard, "outdated"); err == nil {
		t.Error("the dial of a coordinator of generation 0 succeeded, expected an error")
	}
}
