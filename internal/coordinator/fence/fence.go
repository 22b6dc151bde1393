// Package fence takes a coordinator out of service once a restore or a recovery override
// has superseded its cluster incarnation. docs/backup.md describes the rules.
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
	"sync/atomic"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/feature"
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
	// HasUnresolvedAddress is that of replication.Host.
	HasUnresolvedAddress func(name string) bool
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

	// restoreVerdict is a restoreVerdict. It applies only while the incarnation has unconfirmed addresses.
	restoreVerdict atomic.Int32
	// These are the contents of trialMarkerFileName and fleetMarkerFileName at the start, or empty.
	storedTrialMarker, storedFleetMarker string
	// hasReportedFleet is set once a topology of this process has shown an unconfirmed restore with its fleet.
	hasReportedFleet atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// unlockedPeer is the identity with the newest admission, or nil.
	unlockedPeer *clusterpb.Identity
	// isOutdated has the addresses whose last answer had no higher incarnation.
	isOutdated map[string]bool
	// returnedNodes has the nodes of the previous incarnation that have called this process.
	returnedNodes map[ids.NodeID]bool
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
	trialMarker, err := os.ReadFile(filepath.Join(config.DataDirectory, trialMarkerFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	fleetMarker, err := os.ReadFile(filepath.Join(config.DataDirectory, fleetMarkerFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return &Fence{
		config:        config,
		supersession:  make(chan error, 1),
		isOutdated:    map[string]bool{},
		returnedNodes: map[ids.NodeID]bool{},
		nodeClaims:    map[ids.NodeID]ids.Incarnation{},

		storedTrialMarker: string(trialMarker),
		storedFleetMarker: string(fleetMarker),
	}, nil
}

// getIdentity returns what this coordinator states to others.
func (fence *Fence) getIdentity() *clusterpb.Identity {
	return &clusterpb.Identity{
		ClusterId:   fence.config.GetClusterID(),
		Incarnation: uint64(fence.config.State.GetIncarnation()),
	}
}

// observePeer records the identity of an authenticated coordinator.
func (fence *Fence) observePeer(peer *clusterpb.Identity) {
	local := fence.getIdentity()
	if peer.GetIncarnation() <= local.Incarnation {
		return
	}
	_ = fence.peers.Observe(ids.Incarnation(peer.Incarnation)) // Only the highest value matters.
	// Within one replication cluster, the local replicas catch up by themselves.
	if local.ClusterId == 0 || peer.ClusterId == 0 || peer.ClusterId == local.ClusterId {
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
	if local := fence.config.State.GetIncarnation(); local < highest {
		return fmt.Errorf("this coordinator has cluster incarnation %d, which %d has superseded: %w",
			local, highest, rpcerror.ErrUnavailable)
	}
	return nil
}

// CheckRequest is CheckCurrent. It also refuses a coordinator of a lower incarnation, and the callers that would
// follow a trial restore.
func (fence *Fence) CheckRequest(ctx context.Context) error {
	local := fence.config.State.GetIncarnation()
	if err := fence.CheckCurrent(); err != nil || local == 0 {
		return err
	}
	caller := peerauth.GetPeer(ctx)
	if caller.IsNode {
		// Without a new token, a node knows this address only as that of a former coordinator. This may
		// be a trial restore, and the refusal does not show the node its incarnation.
		if err := fence.checkNotTrial(); err != nil {
			return err
		}
		if fence.getRestoreVerdict() == verdictPending {
			return errVerdictPending
		}
		fence.recordNodeCall(caller.NodeID)
		return nil
	}
	if caller.Role != pki.RoleCoordinator {
		return fence.checkRouterVersion(ctx, len(fence.config.State.GetIncarnationRecord().GetUnconfirmedAddresses()) > 0)
	}
	if stated := incarnation.GetRequestValue(ctx); stated < local {
		return fmt.Errorf("the caller has cluster incarnation %d, which %d has superseded: %w",
			stated, local, rpcerror.ErrUnavailable)
	}
	return nil
}

// CheckTopologyRequest applies checkRouterVersion. response is the answer that the caller would receive.
func (fence *Fence) CheckTopologyRequest(ctx context.Context, response *clusterpb.GetTopologyResponse) error {
	if response.GetHasUnconfirmedAddresses() && !response.GetLacksFleet() {
		fence.hasReportedFleet.Store(true)
	}
	return fence.checkRouterVersion(ctx, response.GetHasUnconfirmedAddresses())
}

// checkRouterVersion hides a possible trial restore from the routers of earlier releases. They follow the higher
// incarnation of any reply, also to a call that a cached route has sent here.
func (fence *Fence) checkRouterVersion(ctx context.Context, isUnconfirmed bool) error {
	if feature.GetCallerVersion(ctx) >= feature.Version3 {
		return nil
	}
	// Only this release writes an unconfirmed restore, so its operator has an admin program that is not refused.
	if isUnconfirmed && !fence.hasHadFleet() && peerauth.GetPeer(ctx).Role != pki.RoleCoordinator {
		return fmt.Errorf("this cluster was restored, and has neither its nodes nor a new join token yet: %w",
			rpcerror.ErrUnavailable)
	}
	return fence.checkNotTrial()
}

func (fence *Fence) checkNotTrial() error {
	if fence.AwaitsJoinToken() {
		return fmt.Errorf("this cluster was restored at new addresses, and has created no join token yet: %w",
			rpcerror.ErrUnavailable)
	}
	return nil
}

func (fence *Fence) recordNodeCall(id ids.NodeID) {
	state := fence.config.State
	if node := state.FindNode(id); node == nil || node.JoinedAt >= state.GetIncarnationRecord().GetStartedAt() {
		return
	}
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	fence.returnedNodes[id] = true
}
