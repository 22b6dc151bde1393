// Package controlapi serves the control state over gRPC to customers, storage nodes,
// gateways, workers and operators, and runs the control leader's loops for node
// liveness and bucket deletion.
package controlapi

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// Config holds the dependencies of a Server.
type Config struct {
	// State is the state machine of the control group in Groups.
	State      *control.State
	Groups     replication.Groups
	Router     *router.Router
	MasterKeys *masterkey.Ring
	Logger     *slog.Logger
	// Authorities, if set, has at least the generations that MasterKeys uses.
	Authorities pki.Authorities
	// GetCoordinatorAddresses, if set, provides the list in heartbeat replies.
	GetCoordinatorAddresses func() []string
	// GetClusterID, if set, is that of replication.Host.
	GetClusterID func() uint64
	// IsOverridePending, if set, reports whether State has yet to lock access after a recovery override.
	IsOverridePending func() bool
	// FlushState, if set, makes State durable.
	FlushState func() error
	// Dial defaults to dialback.Dial.
	Dial dialback.Func
	// Resolver defaults to net.DefaultResolver.
	Resolver dialback.Resolver
	// SetSeal defaults to calling the shard leaders through Router.
	SetSeal SealFunc
	// ConfigureShard has the same default.
	ConfigureShard ConfigureFunc
}

// NodeHooks connects the node service to other components. Every field is optional.
type NodeHooks struct {
	// StatusProviders each add their fields to the reply of GetStatus.
	StatusProviders []func(ctx context.Context, alias ids.NodeAlias, status *nodepb.GetStatusResponse) error
	// MarkPiecesLost marks the slots of pieces lost where they name alias.
	MarkPiecesLost func(ctx context.Context, alias ids.NodeAlias, pieces []ids.PieceID, slotDigest []byte) error
	// GetSlotDigest returns the slotDigest of those slots.
	GetSlotDigest func(ctx context.Context, alias ids.NodeAlias, pieces []ids.PieceID) ([]byte, error)
	// FindMissingPieces calls the leader of request.Shard, which exists.
	FindMissingPieces func(
		ctx context.Context, alias ids.NodeAlias, request *nodepb.FindMissingPiecesRequest,
	) (*nodepb.FindMissingPiecesResponse, error)
	// AllowsDisqualification suspends the disqualification of offline nodes while it is false.
	AllowsDisqualification func() bool
	// HasUnexpiredAbsence postpones the disqualification of one offline node.
	HasUnexpiredAbsence func(alias ids.NodeAlias) bool
	// AnswersNoAudit reports whether the node has pending challenges and has passed none recently.
	AnswersNoAudit func(alias ids.NodeAlias) bool
	// CheckExit returns an error while no node may start its exit.
	CheckExit func() error
	// GetFilterGeneration changes when the node has new garbage collection filters.
	GetFilterGeneration func(alias ids.NodeAlias) uint64
}

// Server implements the services of packages controlpb and adminpb, and
// nodepb.NodeService.
type Server struct {
	// announcedFleet is nil before the first count.
	announcedFleet atomic.Pointer[announcedFleet]

	// NodeHooks may be set before Run and before the first request.
	NodeHooks NodeHooks
	// ListCharges may be set at the same time. It reads the ledger.
	ListCharges func(context.Context, ids.AccountID) ([]*controlpb.Charge, error)

	config     Config
	replica    *replica
	authorizer *Authorizer
	keyring    *order.Keyring
	liveness   *livenessLeader
	forwarder  *heartbeatForwarder
	addresses  *addressVerifier
	deleter    *bucketDeleter
	publisher  *bucketPublisher
	counters   *storeCounterGuard
	profiles   *profileRecorder
	flusher    *accessFlusher

	reachability *reachabilityChecker
	gateways     *gatewayService
	rejoinKeys   rejoinTicketKeys
	noticeRoots  masterkey.Derived[[32]byte]

	// hasStagedOutage is the last result of sampleOfflineNodes.
	hasStagedOutage atomic.Bool
}

// New returns a server, which needs both Register and Run.
func New(config Config) *Server {
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.Dial == nil {
		config.Dial = dialback.Dial
	}
	if config.Resolver == nil {
		config.Resolver = net.DefaultResolver
	}
	if config.SetSeal == nil {
		config.SetSeal = newRoutedSealFunc(config.Router)
	}
	local := &replica{
		state:  config.State,
		group:  config.Groups.GetGroup(ids.ControlGroup),
		router: config.Router,
	}
	local.isOverridePending = config.IsOverridePending
	leader := &livenessLeader{replica: local, dial: config.Dial, logger: config.Logger}
	lease := &fleetLease{fleet: config.State}
	rounds := newShardRounds(config.Groups.GetShardCount())
	server := &Server{
		config:     config,
		replica:    local,
		authorizer: newAuthorizer(local, lease, config.MasterKeys, config.Groups.GetShardCount()),
		keyring:    config.State.NewKeyring(config.MasterKeys),
		liveness:   leader,
		forwarder:  newHeartbeatForwarder(local, leader, lease, config.Logger),
		addresses:  newAddressVerifier(local, config.Dial, config.Resolver),
		deleter: &bucketDeleter{
			replica: local,
			setSeal: config.SetSeal,
			rounds:  rounds,
			logger:  config.Logger,
		},
	}
	server.reachability = newReachabilityChecker(server.addresses)
	server.counters = &storeCounterGuard{replica: local, forwarder: server.forwarder, logger: config.Logger}
	server.profiles = &profileRecorder{replica: local, logger: config.Logger}
	server.flusher = &accessFlusher{state: config.State, flushState: config.FlushState}
	server.publisher = newBucketPublisher(local, config, rounds)
	server.gateways = newGatewayService(local)
	server.rejoinKeys = rejoinTicketKeys{masterkey.DeriveSubkeys(config.MasterKeys, masterkey.RejoinTickets)}
	server.noticeRoots = masterkey.DeriveSubkeys(config.MasterKeys, masterkey.AddressNotices)
	leader.hooks = &server.NodeHooks
	return server
}

// GetAuthorizer returns the authorizer for the handlers of customer requests.
func (server *Server) GetAuthorizer() *Authorizer { return server.authorizer }

// Synchronize returns nil once the local control state has every command that was
// acknowledged before the call. It works on any coordinator.
func (server *Server) Synchronize(ctx context.Context) error { return server.replica.synchronize(ctx) }

// ProposeCommand replicates an idempotent command, and returns once the local control state has it. It works
// on any coordinator.
func (server *Server) ProposeCommand(ctx context.Context, command *controlpb.Command) error {
	return server.replica.proposeCommand(ctx, command)
}

// ListNodes returns every node with its last heartbeat. It fails unless this coordinator
// leads the control group.
func (server *Server) ListNodes(ctx context.Context) (*adminpb.ListNodesResponse, error) {
	return adminService{Server: server}.ListNodes(ctx, &adminpb.ListNodesRequest{})
}

// Register adds the services. Their .proto files say which roles may call each.
func (server *Server) Register(registrar grpc.ServiceRegistrar) {
	controlpb.RegisterAccountsServer(registrar, &accountService{Server: server})
	controlpb.RegisterBucketsServer(registrar, &bucketService{Server: server})
	controlpb.RegisterCredentialsServer(registrar, credentialService{Server: server})
	controlpb.RegisterGatewaysServer(registrar, server.gateways)
	controlpb.RegisterGatewayAdminServer(registrar, server.gateways)
	controlpb.RegisterFleetServer(registrar, fleetService{Server: server})
	controlpb.RegisterProbesServer(registrar, probeService{Server: server})
	controlpb.RegisterControlPeerServer(registrar, peerService{Server: server})
	adminpb.RegisterAdminServer(registrar, adminService{Server: server})
	nodepb.RegisterNodeServiceServer(registrar, &nodeService{Server: server})
}

// Run forwards heartbeats and runs the leader's loops until ctx is canceled.
func (server *Server) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.liveness.runTerm) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.sampleOfflineNodes) })
	loops.Go(func() { server.runOrderProbes(ctx) })
	loops.Go(func() { server.trackFleetSize(ctx) })
	loops.Go(func() { server.reachability.dialNodes(ctx) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.deleter.resumeDeletions) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.publisher.resumePublications) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.confirmPendingLocks) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.purgeDueAccounts) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.gateways.forgetAfterTerm) })
	loops.Go(func() { server.forwarder.forwardBatches(ctx) })
	loops.Go(func() { server.counters.replicateCounters(ctx) })
	loops.Go(func() { server.profiles.replicateProfiles(ctx) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.trackWallClock) })
	loops.Go(func() { server.replica.group.RunWhileLeader(ctx, server.retainCaps) })
	loops.Go(func() { server.addresses.verifyChanges(ctx) })
	loops.Go(func() { logStateChanges(ctx, server.replica.state, server.config.Logger) })
	loops.Go(func() { server.replica.runConfirmations(ctx) })
	loops.Go(func() { server.flusher.runFlushes(ctx) })
	loops.Wait()
	return nil
}
