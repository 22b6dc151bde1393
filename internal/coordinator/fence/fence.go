// Package fence takes a coordinator out of service once a restore or a recovery override
// has superseded its cluster incarnation. docs/recovery.md describes the rules.
package fence

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

// markerFileName is the file that keeps the data directory of a restored cluster's
// predecessor from starting. It holds the reason.
const markerFileName = "SUPERSEDED"

// Config holds the dependencies of a Fence.
type Config struct {
	State         *control.State
	DataDirectory string
	TLS           *tls.Config
	// GetClusterID returns the replication cluster ID, which a restore changes and an
	// override keeps. It is 0 while the data directory is empty.
	GetClusterID func() uint64
	// ListAddresses returns the addresses at which other coordinators may run.
	ListAddresses func() []string
	// ListMembers returns the present coordinators of this cluster.
	ListMembers func() []replication.Member
	// SetOutdatedMembers is that of replication.Host.
	SetOutdatedMembers func(names []string)
}

// Fence is safe for concurrent use.
type Fence struct {
	clusterpb.UnimplementedFencingServer

	config Config
	// peers has the highest incarnation that another coordinator has stated.
	peers incarnation.Tracker
	// supersession receives the reason for which Run stops the process.
	supersession chan error

	// mutex guards the fields below.
	mutex sync.Mutex
	// unlockedPeer is the identity with the newest admission, or nil.
	unlockedPeer *clusterpb.Identity
	// isOutdated has the addresses whose last answer had no higher incarnation.
	isOutdated map[string]bool
	// nodeClaims has the incarnation of each refused heartbeat.
	nodeClaims map[ids.NodeID]ids.Incarnation
}

// New fails if an earlier process has marked config.DataDirectory as superseded.
func New(config Config) (*Fence, error) {
	path := filepath.Join(config.DataDirectory, markerFileName)
	reason, err := os.ReadFile(path)
	if err == nil {
		return nil, fmt.Errorf("%s: %s", path, reason)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &Fence{
		config:       config,
		supersession: make(chan error, 1),
		isOutdated:   map[string]bool{},
		nodeClaims:   map[ids.NodeID]ids.Incarnation{},
	}, nil
}

// getIdentity returns what this coordinator states to others.
func (fence *Fence) getIdentity() *clusterpb.Identity {
	state := fence.config.State
	identity := &clusterpb.Identity{
		ClusterId: fence.config.GetClusterID(), Incarnation: uint64(state.GetAnnouncedIncarnation()), IsUnlocked: state.GetAccessLock() == nil,
	}
	if record := state.GetIncarnationRecord(); record != nil && !identity.IsUnlocked {
		identity.LastConfirmedIncarnation = record.LastConfirmedNumber
	}
	return identity
}

// precedesRestore reports whether overridden is an unconfirmed override of a history that restored had already replaced.
// Only a wall clock gave it the higher incarnation, and it has accepted no write.
func precedesRestore(overridden, restored *clusterpb.Identity) bool {
	return isOtherCluster(overridden, restored) && restored.GetIsUnlocked() &&
		overridden.LastConfirmedIncarnation != nil && *overridden.LastConfirmedIncarnation < restored.GetIncarnation()
}

func isOtherCluster(left, right *clusterpb.Identity) bool {
	return left.GetClusterId() != 0 && right.GetClusterId() != 0 && left.ClusterId != right.ClusterId
}

// observePeer records the identity of an authenticated coordinator.
func (fence *Fence) observePeer(peer *clusterpb.Identity) {
	local := fence.getIdentity()
	if precedesRestore(peer, local) || peer.GetIncarnation() <= local.Incarnation && !precedesRestore(local, peer) {
		return
	}
	_ = fence.peers.Observe(ids.Incarnation(peer.Incarnation)) // Only the highest value matters.
	// Within one replication cluster, the local replicas catch up by themselves.
	if !isOtherCluster(local, peer) {
		return
	}
	reason := fmt.Errorf("the cluster was restored as incarnation %d, and this data directory has incarnation %d; "+
		"to join the restored cluster, start with an empty data directory", peer.Incarnation, local.Incarnation)
	select {
	case fence.supersession <- reason:
	default:
	}
}

// CheckCurrent returns rpcerror.ErrUnavailable while a higher incarnation is known.
func (fence *Fence) CheckCurrent() error { return fence.checkNotBelow(fence.peers.GetHighest()) }

func (fence *Fence) checkNotBelow(highest ids.Incarnation) error {
	if local := fence.config.State.GetAnnouncedIncarnation(); local < highest {
		return fmt.Errorf("this coordinator has cluster incarnation %d, which %d has superseded: %w",
			local, highest, rpcerror.ErrUnavailable)
	}
	return nil
}

// CheckRequest is CheckCurrent. It also refuses a coordinator of a lower incarnation.
func (fence *Fence) CheckRequest(ctx context.Context) error {
	local := fence.config.State.GetAnnouncedIncarnation()
	if err := fence.CheckCurrent(); err != nil || local == 0 {
		return err
	}
	if peerauth.GetPeer(ctx).Role != pki.RoleCoordinator {
		return nil
	}
	if stated := incarnation.GetRequestValue(ctx); stated < local {
		return fmt.Errorf("the caller has cluster incarnation %d, which %d has superseded: %w",
			stated, local, rpcerror.ErrUnavailable)
	}
	return nil
}
