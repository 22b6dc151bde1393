package coordinator

import (
	"context"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/accounting"
	"github.com/nimbara/nimbara/internal/audit"
	"github.com/nimbara/nimbara/internal/audit/auditshard"
	"github.com/nimbara/nimbara/internal/audit/auditstate"
	"github.com/nimbara/nimbara/internal/audit/fallback"
	"github.com/nimbara/nimbara/internal/audit/suspect"
	"github.com/nimbara/nimbara/internal/backup"
	"github.com/nimbara/nimbara/internal/checker"
	"github.com/nimbara/nimbara/internal/control"
	"github.com/nimbara/nimbara/internal/controlapi"
	"github.com/nimbara/nimbara/internal/exit"
	"github.com/nimbara/nimbara/internal/gc"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/metadata"
	"github.com/nimbara/nimbara/internal/monitoring/coordinatormetrics"
	"github.com/nimbara/nimbara/internal/objectapi"
	"github.com/nimbara/nimbara/internal/order"
	"github.com/nimbara/nimbara/internal/record"
	"github.com/nimbara/nimbara/internal/repair"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// stateMachines holds the replicated state of one coordinator.
type stateMachines struct {
	control *control.State
	audits  *auditstate.State
	ledger  *accounting.State
	garbage *gc.State
	// checker is nil until the components exist. Its first scan covers earlier changes.
	checker atomic.Pointer[checker.Checker]
}

func newStateMachines() *stateMachines {
	state := control.NewState()
	return &stateMachines{control: state, audits: auditstate.Register(state), ledger: accounting.Register(state), garbage: gc.Register(state)}
}

func (machines *stateMachines) getStateMachine(group ids.GroupID) replication.StateMachine {
	if group == ids.ControlGroup {
		return machines.control
	}
	return metadata.NewStateMachine(metadata.StateMachineConfig{OnSegmentChanged: func(segment record.View) {
		if segmentChecker := machines.checker.Load(); segmentChecker != nil {
			segmentChecker.RecordSegmentChange(segment)
		}
	}})
}

// dependencies is what the components are built from.
type dependencies struct {
	machines      *stateMachines
	host          *replication.Host
	peers         *router.Router
	masterKey     [32]byte
	dataDirectory string
	logger        *slog.Logger
}

// registerComponents registers every service, and returns the loops to run.
func registerComponents(registrar grpc.ServiceRegistrar, with dependencies) []func(context.Context) error {
	host, state, peers, logger := with.host, with.machines.control, with.peers, with.logger

	controlServer := controlapi.New(controlapi.Config{
		State: state, Groups: host, Router: peers, MasterKey: with.masterKey, Logger: logger,
		GetCoordinatorAddresses: newAddressCache(host).getAddresses,
	})
	suspects := suspect.NewReporter(peers, logger)
	objectServer := objectapi.NewServer(objectapi.Config{
		Groups: host, Fleet: state, Authorizer: controlServer.GetAuthorizer(), MasterKey: with.masterKey, Logger: logger,
		Catalog: state, ReportSuspect: suspects.ReportPiece,
	})
	auditShards := auditshard.NewServer(host)
	keys := order.NewKeyring(order.DeriveRootKey(with.masterKey))
	auditFallback := fallback.NewService(fallback.Config{
		Fleet: state, Keys: keys, Router: peers, ListCoordinators: func() []string { return listReachableMembers(host) },
	})
	auditService := audit.NewService(audit.Config{
		Groups: host, Control: state, State: with.machines.audits, Shards: auditshard.Client{Router: peers},
		Fallback: auditFallback, Router: peers, Logger: logger,
	})
	segmentChecker := checker.New(checker.Config{Groups: host, Fleet: state, Observers: []checker.Observer{auditShards}, Logger: logger})
	with.machines.checker.Store(segmentChecker)
	repairService := repair.NewService(repair.Config{
		Groups: host, Fleet: state, Checker: segmentChecker, Keys: keys,
		SyncFleet: objectServer.SyncFleet, ReportQueue: repair.NewQueueReporter(peers), Logger: logger,
	})
	fetchReports := func(ctx context.Context, request *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
		return checker.FetchReports(ctx, peers, request)
	}
	exits := exit.NewMonitor(exit.Config{
		Groups: host, Fleet: state, FetchReports: fetchReports, HasOpenChallenge: with.machines.audits.HasOpenChallenge, Logger: logger,
	})
	ledger := accounting.NewService(accounting.Config{Groups: host, State: with.machines.ledger, FetchReports: fetchReports, Logger: logger})
	collector := gc.NewService(gc.Config{
		Groups: host, Control: state, State: with.machines.garbage, SynchronizeControl: controlServer.Synchronize,
		AllowsCollection: with.machines.audits.AllowsGarbageCollection, Build: gc.NewRoutedBuildFunc(peers),
		SpoolDirectory: with.dataDirectory, Logger: logger,
	})

	controlServer.NodeHooks.AllowsDisqualification = auditService.AllowsDisqualification
	controlServer.NodeHooks.GetFilterGeneration = with.machines.garbage.GetFilterGeneration
	controlServer.NodeHooks.MarkPiecesLost = auditService.ReportDamagedPieces
	controlServer.NodeHooks.StatusProviders = append(controlServer.NodeHooks.StatusProviders,
		func(ctx context.Context, alias ids.NodeAlias, status *nodepb.GetStatusResponse) error {
			auditService.FillNodeStatus(alias, status)
			if status.GetExit() == nil {
				return nil
			}
			progress, err := exits.GetProgress(ctx, alias)
			status.Exit.RemainingPieceCount, status.Exit.Blocker = progress.RemainingPieces, progress.BlockingReason
			return err
		},
		func(_ context.Context, alias ids.NodeAlias, status *nodepb.GetStatusResponse) error {
			with.machines.ledger.FillNodeStatus(alias, status)
			return nil
		})

	prometheus.MustRegister(&coordinatormetrics.Collector{
		GetReplicationStatus: host.GetStatus, Fleet: state, GetShardReport: repairService.GetShardReport,
		ListNodes: controlServer.ListNodes, GetGarbageStatus: collector.GetStatus,
	})
	clusterpb.RegisterTopologyServer(registrar, topologyService{host: host})
	for _, component := range []interface{ Register(grpc.ServiceRegistrar) }{
		host, controlServer, objectServer, auditShards, auditService, auditFallback, repairService, ledger, collector, &backup.Server{Groups: host, Fleet: state},
	} {
		component.Register(registrar)
	}
	return []func(context.Context) error{
		controlServer.Run, suspects.Run, objectServer.Run, auditService.Run, auditFallback.Run,
		segmentChecker.Run, repairService.Run, exits.Run, ledger.Run, collector.Run,
	}
}

func listReachableMembers(host *replication.Host) (names []string) {
	for _, member := range host.GetStatus().Members {
		if member.IsReachable {
			names = append(names, member.Name)
		}
	}
	return names
}
