package controlapi

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/addressnotice"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/adminpb"
)

const (
	// maxConcurrentAddressNotices covers 20,000 nodes at a round trip of 100 ms in about 35 s.
	maxConcurrentAddressNotices = 256
	// addressNoticeLifetime exceeds the downtime of a move. Control time stops meanwhile, and a
	// node's estimate of it does not.
	addressNoticeLifetime = 365 * 24 * time.Hour
)

// AnnounceAddresses lets the nodes find coordinators that have all changed their addresses. Only the operator
// may start it: outdated copies of the data directories cannot tell that they are not the moved cluster.
func (service adminService) AnnounceAddresses(
	ctx context.Context, _ *adminpb.AnnounceAddressesRequest,
) (*adminpb.AnnounceAddressesResponse, error) {
	if err := service.replica.readAtLeader(ctx); err != nil {
		return nil, err
	}
	term, err := service.liveness.getTerm()
	if err != nil {
		return nil, err
	}
	view, _ := service.replica.state.GetView()
	nodes := term.listNodesWithoutHeartbeat(view)
	service.sendAddressNotices(ctx, nodes, view.Settings)
	return &adminpb.AnnounceAddressesResponse{NodeCount: uint32(len(nodes))}, ctx.Err()
}

// listNodesWithoutHeartbeat includes disqualified nodes, which can be reinstated only while they are online.
// They are last, because most of them are gone and cost a timeout each.
func (term *livenessTerm) listNodesWithoutHeartbeat(view fleet.View) []*fleet.Node {
	var activeNodes, disqualifiedNodes []*fleet.Node
	minAge := liveness.GetHeartbeatInterval(view.Settings)
	term.withTracker(func(tracker *liveness.Tracker, now time.Duration) {
		for node := range view.Nodes.AllNodes() {
			status := tracker.GetNodeStatus(node.Alias)
			switch {
			case node.Facts.HasAny(fleet.Exited) || status.HasHeartbeat && now-status.LastContactAt < minAge:
			case node.Facts.HasAny(fleet.Disqualified):
				disqualifiedNodes = append(disqualifiedNodes, node)
			default:
				activeNodes = append(activeNodes, node)
			}
		}
	})
	return append(activeNodes, disqualifiedNodes...)
}

func (server *Server) sendAddressNotices(ctx context.Context, nodes []*fleet.Node, values settings.Values) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{
		MaxConnections: 2 * maxConcurrentAddressNotices,
		Dial:           dialback.NewDialer(settings.NodeAllowPrivateAddresses.Get(values)).DialContext,
	})
	defer pool.Close()
	notice := addressnotice.NewItem(server.config.GetCoordinatorAddresses())
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAddressNotices)
	for _, node := range nodes {
		calls.Go(func() error { return server.sendAddressNotice(ctx, pool, node, notice) })
	}
	_ = calls.Wait() // Some nodes are always down. The status shows which have not followed.
}

// deriveNoticeKey returns a key that survives the rotations and overrides that the node id may have missed.
// A restore changes the cluster ID, so its notices reach no node before that node has called it.
func (server *Server) deriveNoticeKey(id ids.NodeID, noticeRoot [32]byte) *order.Key {
	var clusterID uint64
	if server.config.GetClusterID != nil {
		clusterID = server.config.GetClusterID()
	}
	mac := hmac.New(sha256.New, noticeRoot[:])
	mac.Write(binary.BigEndian.AppendUint64(id[:], clusterID))
	return (*order.Key)(mac.Sum(nil))
}

// findNoticeAddress resolves the host name of node again. Otherwise only a heartbeat causes that, so a node
// whose IP address has changed since the move could neither be found nor find the coordinators.
func (server *Server) findNoticeAddress(ctx context.Context, node *fleet.Node) string {
	advertised := server.replica.state.GetNode(node.Alias).GetAdvertisedAddress()
	if advertised == "" {
		return node.Address
	}
	candidates, err := server.addresses.resolveAddress(ctx, advertised)
	if err != nil || slices.Equal(candidates, []string{node.Address}) {
		return node.Address
	}
	if reachable, err := server.addresses.dialNode(ctx, node.ID, candidates...); err == nil {
		return reachable
	}
	return node.Address
}

// sendAddressNotice also uses the order key, because a node that was upgraded after its last heartbeat has no other.
func (server *Server) sendAddressNotice(
	ctx context.Context, pool *piecerpc.Pool, node *fleet.Node, notice piecerpc.PutItem,
) error {
	notice.Order.Expiry = server.replica.group.GetTime().Add(addressNoticeLifetime)
	notice.Order.KeyVersion = node.KeyVersion
	orderKey := server.keyring.GetKey(node.ID, node.KeyVersion)
	target := piecerpc.Node{ID: node.ID, Address: server.findNoticeAddress(ctx, node)}
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	var keys []*order.Key
	// The node may have missed any rotation of the secrets.
	for generation := range server.noticeRoots.GetNewestGeneration() + 1 {
		keys = append(keys, server.deriveNoticeKey(node.ID, server.noticeRoots.GetValue(generation)))
	}
	for _, key := range append(keys, &orderKey) {
		key.SignOrder(&notice.Order)
		call := &piecerpc.Call{Node: target, Puts: []piecerpc.PutItem{notice}}
		if err := pool.Do(ctx, call); err != nil {
			return err
		}
		call.Release()
	}
	return nil
}
