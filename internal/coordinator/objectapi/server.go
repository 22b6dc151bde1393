// Package objectapi serves the gRPC services of the shards: Metadata for customers,
// UploadRing for gateways, Shards for other coordinators and Inspection for administrators.
// It authorizes and validates requests, issues tickets and orders, and verifies receipts; package
// metadata evaluates everything that depends on a shard's state.
package objectapi

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/writeorder"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// Authorizer is the part of controlapi.Authorizer that the server uses.
type Authorizer interface {
	Authenticate(ctx context.Context) (controlapi.Identity, error)
	AuthorizeBucket(ctx context.Context, bucket ids.BucketID, access controlapi.Access) (controlapi.Identity, error)
}

// Catalog is the part of control.State that describes buckets and accounts. Its methods
// return nil for an unknown record.
type Catalog interface {
	FindBucket(name string) *controlpb.Bucket
	GetBucket(id ids.BucketID) *controlpb.Bucket
	GetAccount(id ids.AccountID) *controlpb.Account
	ToWallTime(controlTime int64) (unixNanos int64)
}

// Config holds the dependencies of a Server.
type Config struct {
	Keys *order.Keyring
	// Groups has a metadata.StateMachine in each shard group.
	Groups     replication.ShardGroups
	Fleet      fleet.Source
	Authorizer Authorizer
	Catalog    Catalog
	MasterKeys *masterkey.Ring
	Logger     *slog.Logger
	// GetIncarnation, if not nil, returns the cluster incarnation, to which tickets are bound.
	GetIncarnation func() ids.Incarnation
	// SynchronizeControl returns once Fleet has every command that was acknowledged before the call. Only the
	// calls of administrators use it and NewLossAssessor.
	SynchronizeControl func(context.Context) error
	NewLossAssessor    func(answeringAliases []uint32) *control.LossAssessor
	// GetUploadGraces is that of metadata.Maintainer.
	GetUploadGraces metadata.UploadGraceFunc
	// IsApplyBehind, if not nil, is that of replication.Host.
	IsApplyBehind func() bool
	// ReportSuspect, if not nil, receives the pieces that customers report, within a
	// rate limit per account. It must not block.
	ReportSuspect func(ids.NodeAlias, ids.PieceID, merkle.StripeRange)
}

// Server implements metadatapb.MetadataServer.
type Server struct {
	metadatapb.UnimplementedMetadataServer

	config       Config
	maintainer   *metadata.Maintainer
	holders      *holderCache
	keyWrappers  segment.KeyWrappers
	tickets      ticketSigner
	selectors    selectorCache
	reportLimits *reportLimiter
	scanPermits  *fairshare.Semaphore
	applyBudgets []*fairshare.Semaphore
	bulkBudget   *fairshare.Semaphore
	sequencers   []writeorder.Sequencer

	invalidReceiptLog rate.Sometimes
	deletionLog       controlapi.DeletionLog
	excludedTargets   excludedTargets
	accountExclusions accountExclusions
}

// NewServer returns the server of one coordinator.
func NewServer(config Config) *Server {
	maintainer := metadata.NewMaintainer(config.Groups, config.Fleet, config.Logger)
	maintainer.GetUploadGraces = config.GetUploadGraces
	return &Server{
		config:       config,
		maintainer:   maintainer,
		holders:      newHolderCache(config.Fleet, config.Keys),
		keyWrappers:  segment.NewKeyWrappers(config.MasterKeys),
		tickets:      newTicketSigner(config.MasterKeys, config.GetIncarnation),
		selectors:    newSelectorCache(config.Fleet),
		reportLimits: newReportLimiter(),
		scanPermits:  newScanPermits(),
		bulkBudget:   fairshare.NewSemaphore(maxBulkRows),
		applyBudgets: newApplyBudgets(config.Groups.GetShardCount()),
		sequencers:   make([]writeorder.Sequencer, config.Groups.GetShardCount()),

		invalidReceiptLog: rate.Sometimes{Interval: invalidReceiptLogInterval},
	}
}

// Register adds the services to registrar.
func (server *Server) Register(registrar grpc.ServiceRegistrar) {
	metadatapb.RegisterMetadataServer(registrar, server)
	metadatapb.RegisterUploadRingServer(registrar, &ringService{server: server})
	shardpb.RegisterShardsServer(registrar, &shardService{server: server})
	shardpb.RegisterInspectionServer(registrar, &inspectionService{server: server})
	shardpb.RegisterLostObjectsServer(registrar, &lostObjectService{server: server})
}

// Run builds the selectors, adjusts the bulk budget, and feeds fleet changes to and sweeps the shards that this
// coordinator leads, until ctx is canceled.
func (server *Server) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { server.selectors.Run(ctx) })
	tasks.Go(func() { server.discardWriteRecords(ctx) })
	if server.config.IsApplyBehind != nil {
		tasks.Go(func() { adjustBulkBudget(ctx, server.bulkBudget, server.config.IsApplyBehind) })
	}
	return server.maintainer.Run(ctx)
}

// SyncFleet returns once shard has applied at least epoch. It uses the server's
// maintainer, so that a coordinator proposes one fleet delta per shard at a time.
func (server *Server) SyncFleet(ctx context.Context, shard ids.ShardID, epoch fleet.Epoch) error {
	return server.maintainer.SyncFleet(ctx, shard, epoch)
}

// scope is an authorized request on one shard of one bucket.
type scope struct {
	account ids.AccountID
	bucket  ids.BucketID
	// identity is set for a customer's request.
	identity controlapi.Identity
	// keys are the object keys that the request names, all in shard.
	keys  []string
	shard ids.ShardID
	group replication.Group
	// applyBudget and sequencer are those of shard, and bulkBudget the server's. They are set for a customer's request.
	applyBudget, bulkBudget *fairshare.Semaphore
	// isApplyBehind is Config.IsApplyBehind.
	isApplyBehind func() bool
	sequencer     *writeorder.Sequencer
	// authorizer is set for a customer's request on keys.
	authorizer Authorizer
	// configuration is that of the bucket in the local control replica, and is set with authorizer.
	configuration *metadatapb.BucketConfiguration
	// storedResult is set for a repeated commit that is no longer authorized. It is only told that result.
	storedResult *shardpb.Result
}

// getLedGroup returns the group of shard if this coordinator leads it.
func (server *Server) getLedGroup(shard uint32) (replication.Group, error) {
	group, err := replication.GetShardGroup(server.config.Groups, shard)
	if err != nil {
		return nil, err
	}
	return group, group.CheckLeader()
}

// authorizeShard checks leadership first, so that a misrouted attempt does not
// count toward the account's rate limit.
func (server *Server) authorizeShard(
	ctx context.Context, bucketID uint64, shard uint32, access controlapi.Access,
) (scope, error) {
	group, err := server.getRequestGroup(ctx, shard)
	if err != nil {
		return scope{}, err
	}
	identity, err := server.config.Authorizer.AuthorizeBucket(ctx, ids.BucketID(bucketID), access)
	return scope{
		account: identity.GetAccountID(), identity: identity, bucket: ids.BucketID(bucketID),
		shard: ids.ShardID(shard), group: group, applyBudget: server.applyBudgets[shard], bulkBudget: server.bulkBudget,
		isApplyBehind: server.config.IsApplyBehind,
		sequencer:     &server.sequencers[shard],
	}, err
}

// keyRequest is a request that names one object key.
type keyRequest interface {
	GetBucketId() uint64
	GetKey() string
}

func (server *Server) authorizeKey(ctx context.Context, request keyRequest, access controlapi.Access) (scope, error) {
	return server.authorizeKeys(ctx, request.GetBucketId(), []string{request.GetKey()}, access)
}

func (server *Server) authorizeKeys(
	ctx context.Context, bucketID uint64, keys []string, access controlapi.Access,
) (scope, error) {
	shard, err := locateKeys(ids.BucketID(bucketID), keys, server.config.Groups.GetShardCount())
	if err != nil {
		return scope{}, err
	}
	authorized, err := server.authorizeShard(ctx, bucketID, uint32(shard), access)
	if err == nil && len(keys) == 1 { // Only a deletion has several keys, and it denies each by itself.
		err = authorized.identity.CheckKey(keys[0])
	}
	authorized.keys = keys
	authorized.authorizer = server.config.Authorizer
	authorized.configuration = server.config.Catalog.GetBucket(ids.BucketID(bucketID)).GetConfiguration()
	return authorized, err
}

// readGroup returns the result of read on a linearizable view of group.
func readGroup[Result any](
	ctx context.Context, group replication.Group, read func(kv.Reader) (Result, error),
) (result Result, err error) {
	err = group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		result, err = read(store)
		return err
	})
	return result, err
}

func (server *Server) getView() fleet.View {
	view, _ := server.config.Fleet.GetView()
	return view
}

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), rpcerror.ErrInvalidArgument)
}
