package storagenode

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// connectionBufferSize replaces two 32 KiB buffers; most messages are heartbeats.
const connectionBufferSize = 4 << 10

// member is the content of a data directory that every command needs.
type member struct {
	dataDirectory string
	config        Config
	token         jointoken.Token
	id            ids.NodeID
	certificate   tls.Certificate
	clientTLS     *tls.Config
	clock         *certificateClock
	// authorities are those of the token and of the heartbeat replies. Coordinators need the endorsement of the last.
	authorities atomic.Pointer[pki.Authorities]
	// incarnations refuses superseded coordinators, whose filters lack the newer pieces.
	incarnations incarnation.Tracker
	// announcedAddresses is from the last address notice. It is nil after each accepted heartbeat.
	announcedAddresses atomic.Pointer[[]string]
}

func loadMember(dataDirectory string) (*member, error) {
	key, err := loadIdentityKey(dataDirectory)
	if err != nil {
		return nil, err
	}
	loaded := &member{dataDirectory: dataDirectory, id: ids.NodeID(key.Public().(ed25519.PublicKey))}
	if loaded.config, err = LoadConfig(dataDirectory); err != nil {
		return nil, err
	}
	if err := loaded.config.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", loaded.getPath(configFileName), err)
	}
	if loaded.token, err = jointoken.Parse(loaded.config.JoinToken); err != nil {
		return nil, err
	}
	if loaded.certificate, err = pki.NewNodeCertificate(key); err != nil {
		return nil, err
	}
	saved, _ := loadSession(loaded.getPath(sessionFileName)) // Run reports an unusable file.
	if err := loaded.incarnations.Observe(saved.Incarnation); err != nil {
		return nil, err
	}
	loaded.clientTLS, err = pki.NewClientTLS(loaded.token.AuthorityPEM, &loaded.certificate)
	if err != nil {
		return nil, err
	}
	loaded.clock = newCertificateClock(loaded.clientTLS, saved.WallUnixNanos)
	return loaded, loaded.loadAuthorities(saved)
}

func (m *member) getPath(name string) string { return filepath.Join(m.dataDirectory, name) }

func (m *member) getTokenDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(m.config.JoinToken)))
}

// isTokenReplaced reports whether the coordinators that the join token names have sent their members, with
// memberAddresses or earlier. Those from before a restore at new addresses share none with its tokens.
func (m *member) isTokenReplaced(current *session, memberAddresses []string) bool {
	return current.ReplacedTokenDigest == m.getTokenDigest() ||
		slices.ContainsFunc(memberAddresses, func(address string) bool {
			return slices.Contains(m.token.CoordinatorAddresses, address)
		})
}

// listCoordinators returns the addresses of current in random order. Those of a join token that the owner has changed
// precede them, because the coordinators from before a restore may still answer. Those of a replaced token are former
// coordinators, and those of a token of unknown age may be. The addresses of a notice are last.
func (m *member) listCoordinators(current *session) []string {
	sources := [][]string{current.CoordinatorAddresses}
	switch current.ReplacedTokenDigest {
	case m.getTokenDigest():
	case "":
		sources = append(sources, m.token.CoordinatorAddresses)
	default:
		sources = [][]string{m.token.CoordinatorAddresses, current.CoordinatorAddresses}
	}
	if announced := m.announcedAddresses.Load(); announced != nil {
		sources = append(sources, *announced)
	}
	var addresses []string
	for _, source := range sources {
		for _, index := range rand.Perm(len(source)) {
			if !slices.Contains(addresses, source[index]) {
				addresses = append(addresses, source[index])
			}
		}
	}
	return addresses
}

func (m *member) newDialOptions() []grpc.DialOption {
	options := append(
		router.NewDialOptions(m.clientTLS),
		grpc.WithReadBufferSize(connectionBufferSize),
		grpc.WithWriteBufferSize(connectionBufferSize),
	)
	return append(options, m.incarnations.NewDialOptions()...)
}

func (m *member) dialCoordinator(address string) (*callstream.SerialClient, error) {
	const serialMethod = nodepb.NodeService_Heartbeat_FullMethodName
	return callstream.NewSerialClient(address, serialMethod, m.clientTLS, m.newDialOptions())
}
