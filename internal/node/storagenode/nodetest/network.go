// Package nodetest runs real storage nodes against fake coordinators on loopback.
package nodetest

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/bloom"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// StartTime is far from the wall clock, which a node must not use.
	StartTime = clustertime.Time(1000 * time.Hour)
)

// State is shared by the coordinators of a Network.
type State struct {
	Incarnation       ids.Incarnation
	JoinSecret        []byte
	ControlTime       clustertime.Time
	HeartbeatInterval time.Duration
	OfflineTimeout    time.Duration
	// KeyVersions starts with the current version.
	KeyVersions []uint16
	// Filters is keyed by the only coordinator that serves them.
	Filters          map[*Coordinator][]*nodepb.Filter
	FilterGeneration uint64
	Status           *nodepb.GetStatusResponse
	// JoinError and ReportError, if set, fail those calls.
	JoinError, ReportError error

	// ListedPieces are those of shard 0, the only one, that FindMissingPieces compares.
	ListedPieces []ids.PieceID

	// StoreCounters, if not nil, has the highest counter that each node has reported.
	StoreCounters   map[ids.NodeID]int64
	Members         map[ids.NodeID]bool
	LastHeartbeat   *nodepb.HeartbeatRequest
	ExitRequested   bool
	ReportCount     int
	DamagedPieceIDs []byte
}

// Network is a set of fake coordinators.
type Network struct {
	// Token names only the first coordinator.
	Token        string
	Keyring      *order.Keyring
	Coordinators []*Coordinator

	mutex sync.Mutex
	state State
}

// Coordinator serves the node protocol from its network's State.
type Coordinator struct {
	nodepb.UnimplementedNodeServiceServer
	nodepb.UnimplementedFilterServiceServer
	// IsFrozen makes the coordinator leave heartbeats unanswered.
	IsFrozen       atomic.Bool
	HeartbeatCount atomic.Int64

	network *Network
	address string
	server  *grpc.Server
}

// NewNetwork starts coordinators that run until the test ends.
func NewNetwork(t testing.TB, coordinatorCount int) *Network {
	t.Helper()
	authority, err := pki.NewAuthority(time.Now())
	testcheck.RequireNoError(t, err)
	pair, err := pki.IssueCertificate(authority, pki.RoleCoordinator, "coordinator", time.Now())
	testcheck.RequireNoError(t, err)
	certificate, err := pair.Parse()
	testcheck.RequireNoError(t, err)
	network := &Network{Keyring: order.NewKeyring(order.RootKey{1}), state: State{
		JoinSecret: []byte("join secret"), ControlTime: StartTime, KeyVersions: []uint16{1},
		HeartbeatInterval: 50 * time.Millisecond, OfflineTimeout: 8 * time.Second,
		Members: map[ids.NodeID]bool{}, Status: &nodepb.GetStatusResponse{State: "online"},
	}}
	for range coordinatorCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testcheck.RequireNoError(t, err)
		server := grpc.NewServer(grpc.Creds(credentials.NewTLS(pki.NewCoordinatorServerTLS(certificate))))
		coordinator := &Coordinator{network: network, address: listener.Addr().String(), server: server}
		nodepb.RegisterNodeServiceServer(server, coordinator)
		nodepb.RegisterFilterServiceServer(server, coordinator)
		network.Coordinators = append(network.Coordinators, coordinator)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(coordinator.Stop)
	}
	network.Token = jointoken.Token{
		CoordinatorAddresses: []string{network.Coordinators[0].address},
		AuthorityPEM:         authority.CertificatePEM,
		Secret:               network.state.JoinSecret,
	}.Encode()
	return network
}

// AccessState runs access with the state locked.
func (network *Network) AccessState(access func(*State)) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	access(&network.state)
}

// WaitForState waits until isSatisfied, which runs with the state locked, is true.
func (network *Network) WaitForState(t testing.TB, description string, isSatisfied func(*State) bool) {
	t.Helper()
	testcheck.WaitUntil(t, description, func() (result bool) {
		network.AccessState(func(state *State) { result = isSatisfied(state) })
		return result
	})
}

// Stop closes the coordinator's port and connections.
func (c *Coordinator) Stop() { c.server.Stop() }

func getCaller(ctx context.Context) ids.NodeID {
	caller, _ := peer.FromContext(ctx)
	identity, _ := pki.IdentifyClient(nil, caller.AuthInfo.(credentials.TLSInfo).State, time.Now())
	return identity.NodeID
}

// Join implements nodepb.NodeServiceServer.
func (c *Coordinator) Join(ctx context.Context, request *nodepb.JoinRequest) (_ *nodepb.JoinResponse, err error) {
	c.network.AccessState(func(state *State) {
		if err = state.JoinError; !bytes.Equal(request.GetTokenSecret(), state.JoinSecret) {
			err = status.Error(codes.PermissionDenied, "unknown join token")
		}
		state.Members[getCaller(ctx)] = err == nil
	})
	return &nodepb.JoinResponse{}, err
}

// Heartbeat implements nodepb.NodeServiceServer.
func (c *Coordinator) Heartbeat(
	ctx context.Context, request *nodepb.HeartbeatRequest,
) (reply *nodepb.HeartbeatResponse, err error) {
	if c.IsFrozen.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	caller := getCaller(ctx)
	c.network.AccessState(func(state *State) {
		if !state.Members[caller] {
			err = status.Error(codes.NotFound, "unknown node")
			return
		}
		counter := request.GetStoreCounter()
		if counter.GetValue() < state.StoreCounters[caller] {
			err = status.Error(codes.OutOfRange, "outdated copy")
			return
		}
		if state.StoreCounters != nil {
			state.StoreCounters[caller] = counter.GetValue()
		}
		c.HeartbeatCount.Add(1)
		incarnation.SetReplyValue(ctx, state.Incarnation)
		state.LastHeartbeat = request
		reply = &nodepb.HeartbeatResponse{
			ControlTime: int64(state.ControlTime), FilterGeneration: state.FilterGeneration,
			HeartbeatIntervalNanos: int64(state.HeartbeatInterval), OfflineTimeoutNanos: int64(state.OfflineTimeout),
		}
		if counter.GetRequestsAdvance() {
			reply.NextStoreCounter = counter.GetValue() + 1
		}
		for _, version := range state.KeyVersions {
			key := c.network.Keyring.GetKey(caller, version)
			reply.OrderKeys = append(reply.OrderKeys, &nodepb.OrderKey{Version: uint32(version), Key: key[:]})
		}
		for _, coordinator := range c.network.Coordinators {
			reply.CoordinatorAddresses = append(reply.CoordinatorAddresses, coordinator.address)
		}
	})
	return reply, err
}

// RequestExit implements nodepb.NodeServiceServer.
func (c *Coordinator) RequestExit(context.Context, *nodepb.RequestExitRequest) (*nodepb.RequestExitResponse, error) {
	c.network.AccessState(func(state *State) { state.ExitRequested = true })
	return &nodepb.RequestExitResponse{}, nil
}

// GetStatus implements nodepb.NodeServiceServer.
func (c *Coordinator) GetStatus(context.Context, *nodepb.GetStatusRequest) (reply *nodepb.GetStatusResponse, _ error) {
	c.network.AccessState(func(state *State) { reply = state.Status })
	return reply, nil
}

// GetSlotDigest implements nodepb.NodeServiceServer. The digest is the pieces' IDs.
func (c *Coordinator) GetSlotDigest(
	_ context.Context, request *nodepb.ReportDamagedPiecesRequest,
) (*nodepb.GetSlotDigestResponse, error) {
	return &nodepb.GetSlotDigestResponse{SlotDigest: request.GetPieceIds()}, nil
}

// ReportDamagedPieces implements nodepb.NodeServiceServer.
func (c *Coordinator) ReportDamagedPieces(
	_ context.Context, request *nodepb.ReportDamagedPiecesRequest,
) (_ *nodepb.ReportDamagedPiecesResponse, err error) {
	c.network.AccessState(func(state *State) {
		state.ReportCount++
		if err = state.ReportError; err == nil && bytes.Equal(request.GetSlotDigest(), request.GetPieceIds()) {
			state.DamagedPieceIDs = append(state.DamagedPieceIDs, request.GetPieceIds()...)
		}
	})
	return &nodepb.ReportDamagedPiecesResponse{}, err
}

// FindMissingPieces implements nodepb.NodeServiceServer.
func (c *Coordinator) FindMissingPieces(
	_ context.Context, request *nodepb.FindMissingPiecesRequest,
) (*nodepb.FindMissingPiecesResponse, error) {
	filter, err := bloom.Decode(request.GetSeed(), request.GetHashCount(), request.GetBits())
	if err != nil {
		return nil, err
	}
	response := &nodepb.FindMissingPiecesResponse{IsComplete: true, ShardCount: 1}
	c.network.AccessState(func(state *State) {
		for _, piece := range state.ListedPieces {
			if !filter.Contains(piece) {
				response.PieceIds = piecelist.AppendPieceID(response.PieceIds, piece)
			}
		}
	})
	return response, nil
}

// FetchFilters implements nodepb.FilterServiceServer.
func (c *Coordinator) FetchFilters(
	request *nodepb.FetchFiltersRequest, stream grpc.ServerStreamingServer[nodepb.Filter],
) error {
	var filters []*nodepb.Filter
	c.network.AccessState(func(state *State) { filters = state.Filters[c] })
	for _, filter := range filters {
		if filter.GetShardTime() <= request.GetAppliedShardTimes()[filter.GetShard()] {
			continue
		}
		if err := stream.Send(filter); err != nil {
			return err
		}
	}
	return nil
}
