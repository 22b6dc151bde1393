package coordinator

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/auth/revocation"
	"github.com/nimbara/nimbara/internal/coordinator/accounting"
	"github.com/nimbara/nimbara/internal/coordinator/audit"
	"github.com/nimbara/nimbara/internal/coordinator/audit/auditshard"
	"github.com/nimbara/nimbara/internal/coordinator/audit/fallback"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/coordinatormetrics"
	"github.com/nimbara/nimbara/internal/coordinator/events"
	"github.com/nimbara/nimbara/internal/coordinator/exit"
	"github.com/nimbara/nimbara/internal/coordinator/expiry"
	"github.com/nimbara/nimbara/internal/coordinator/fence"
	"github.com/nimbara/nimbara/internal/coordinator/gc"
	"github.com/nimbara/nimbara/internal/coordinator/objectapi"
	"github.com/nimbara/nimbara/internal/coordinator/reconciliation"
	"github.com/nimbara/nimbara/internal/coordinator/repair"
	"github.com/nimbara/nimbara/internal/coordinator/secrets"
	"github.com/nimbara/nimbara/internal/coordinator/security"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/suspect"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// dependencies is what the components are built from.
type dependencies struct {
	machines      *stateMachines
	host          *replication.Host
	controlServer *controlapi.Server
	fence         *fence.Fence
	guard         *revocation.Guard
	peers         *router.Router
	name          string
	installed     secrets.Installed
	masterKeys    *masterkey.Ring
	clusterID     ids.ClusterID
	dataDirectory string
	logger        *slog.Logger
}

func newControlServer(
	state *control.State, host *replication.Host, peers *router.Router,
	masterKeys *masterkey.Ring, authorities pki.Authorities, logger *slog.Logger,
) *controlapi.Server {
	return controlapi.New(controlapi.Config{
		State: state, Groups: host, Router: peers, MasterKeys: masterKeys, Authorities: authorities, Logger: logger,
		GetCoordinatorAddresses: newAddressCache(host).getAddresses,
		GetClusterID:            host.GetClusterID,
		FlushState:              host.FlushControlState,
		// Each term starts with a command, which records the wall time.
		IsOverridePending: func() bool {
			return host.GetRecoveryEpoch(ids.ControlGroup) > state.GetRecoveryEpoch()
		},
	})
}

// registerComponents registers every service, and returns the loops to run.
func registerComponents(registrar grpc.ServiceRegistrar, with dependencies) []func(context.Context) error {
	host := with.host
	state := with.machines.control
	peers := with.peers
	logger := with.logger
	controlServer := with.controlServer

	suspects := suspect.NewReporter(peers, logger)
	keys := state.NewKeyring(with.masterKeys)
	objectServer := objectapi.NewServer(objectapi.Config{
		Groups:             host,
		Fleet:              state,
		Authorizer:         controlServer.GetAuthorizer(),
		MasterKeys:         with.masterKeys,
		Logger:             logger,
		Keys:               keys,
		Catalog:            state,
		GetIncarnation:     state.GetIncarnation,
		ReportSuspect:      suspects.ReportStripes,
		SynchronizeControl: controlServer.Synchronize,
		NewLossAssessor:    state.NewLossAssessor,
		GetUploadGraces:    controlServer.GetUploadGraces,
		IsApplyBehind:      host.IsApplyBehind,
	})
	auditShards := auditshard.NewServer(host, with.machines.audits.ListSampleRequests)
	auditFallback := fallback.NewService(fallback.Config{
		Fleet:  state,
		Keys:   keys,
		Router: peers,
		ListCoordinators: func() []string {
			return listReachableMembers(host)
		},
		Logger: logger,
	})
	fetchReports := func(ctx context.Context, request *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
		return checker.FetchReports(ctx, peers, request)
	}
	ledger := accounting.NewService(accounting.Config{
		Groups: host, State: with.machines.ledger, FetchReports: fetchReports, Logger: logger,
		FetchReplicaReport: func(ctx context.Context, request *repairpb.GetShardReportRequest) (*repairpb.ShardReport, error) {
			return checker.FetchReplicaReport(ctx, peers, listReachableMembers(host), request)
		},
	})
	auditService := audit.NewService(audit.Config{
		Groups: host, Control: state, State: with.machines.audits, Shards: auditshard.Client{Router: peers},
		Fallback: auditFallback, Keys: keys, RecordTraffic: ledger.RecordTraffic, Router: peers, Logger: logger,
	})
	segmentChecker := checker.New(checker.Config{
		Groups: host, Fleet: state, ReadReplica: host.ReadAppliedReplica, Logger: logger,
		Observers: []checker.Observer{auditShards, &auditShards.Comparator, auditShards.SampleDrawer},
	})
	with.machines.checker.Store(segmentChecker)
	repairService := repair.NewService(repair.Config{
		Groups: host, Fleet: state, Checker: segmentChecker, Keys: keys, Losses: suspects,
		VisitCurrentReceipts: objectServer.VisitCurrentReceipts,
		SyncFleet:            objectServer.SyncFleet, ReportQueue: repair.NewQueueReporter(peers), Logger: logger,
		GetIncarnation: state.GetIncarnation, SchedulerState: with.machines.scheduler,
	})
	exits := exit.NewMonitor(exit.Config{
		Groups:          host,
		Fleet:           state,
		FetchReports:    fetchReports,
		DiscloseSamples: auditService.DiscloseExitSamples,
		AllowsExit:      with.machines.audits.AllowsExit,
		IsUnlisted:      state.IsUnlisted,
		Logger:          logger,

		MayHaveExitedInLostEntries: state.MayHaveExitedInLostEntries,
		GetRemainingDelay:          state.GetRemainingExitDelay,
	})
	collector := gc.NewService(gc.Config{
		Groups: host, Control: state, State: with.machines.garbage, SynchronizeControl: controlServer.Synchronize,
		WaitForOpenRounds: with.machines.audits.WaitForOpenRounds,
		AllowsCollection:  with.machines.allowsGarbageCollection, Builders: gc.RoutedBuilders{Peers: peers},
		ListMembers: host.ListMembers,
		ClusterID:   with.clusterID, SpoolDirectory: with.dataDirectory, Logger: logger,
	})
	reconciler := &reconciliation.Server{
		Groups: host, Control: state, SynchronizeControl: controlServer.Synchronize, Logger: logger,
		ProposeControl:            controlServer.ProposeCommand,
		GetSupersedingIncarnation: with.fence.GetSupersedingIncarnation, ListMembers: host.ListMembers,
	}
	lifecycles := &expiry.Service{
		Groups: host, Control: state, SynchronizeControl: controlServer.Synchronize,
		CheckWritable: controlServer.CheckFleetLease, Logger: logger,
	}
	securityService := &security.Service{
		State: state, Group: host.GetGroup(ids.ControlGroup), Logger: logger,
		ListGroups:             func() []replication.GroupStatus { return host.GetStatus().Groups },
		ListConnectedNames:     with.guard.ListConnectedNames,
		ListNodes:              controlServer.ListNodes,
		WaitForAllCoordinators: controlServer.WaitForAllCoordinators,
	}
	webhooks := &events.Service{
		State: with.machines.events, Control: state, Group: host.GetGroup(ids.ControlGroup),
		MasterKeys: with.masterKeys, Logger: logger,
	}
	secretsService := &secrets.Service{
		Name: with.name, Installed: with.installed, MasterKeys: with.masterKeys, State: state, Groups: host, Peers: peers,
		ListMembers: host.ListMembers, ListOutdatedPeers: with.guard.ListOutdatedPeers, ListEarlyReleasePeers: with.guard.ListEarlyReleasePeers,
		WaitForAllCoordinators: controlServer.WaitForAllCoordinators, FetchReports: fetchReports,
		HasOutdatedWebhook: webhooks.HasOutdatedSecret, Logger: logger,
	}
	prometheus.MustRegister(webhooks.NewCollector())
	controlServer.ListCharges = ledger.ListCharges
	setNodeHooks(&controlServer.NodeHooks, with.machines, auditService, exits)
	controlServer.NodeHooks.StatusProviders = append(controlServer.NodeHooks.StatusProviders, objectServer.FillNodeStatus)
	controlServer.NodeHooks.FindMissingPieces = auditshard.Client{Router: peers}.FindMissingPieces

	prometheus.MustRegister(&coordinatormetrics.Collector{
		GetReplicationStatus: host.GetStatus, Fleet: state, GetShardReport: repairService.GetShardReport,
		ListNodes: controlServer.ListNodes, GetGarbageStatus: collector.GetStatus,
		ListUnlistedNodes: state.ListUnlistedNodes, GetLastBackupTime: state.GetLastBackupTime,
		IsBackupContinuous: state.IsBackupContinuous,
	})
	clusterpb.RegisterReachabilityServer(registrar, reachabilityService{
		host: host, checkLeaderCalls: controlServer.CheckLeaderCalls,
	})
	clusterpb.RegisterTopologyServer(registrar, topologyService{
		host: host, state: state, fence: with.fence,
		masterKeyFingerprint: masterkey.GetFingerprint(with.masterKeys.GetKey(0)),
	})
	for _, component := range []interface{ Register(grpc.ServiceRegistrar) }{
		host, controlServer, objectServer, auditShards, auditService, auditFallback, repairService, ledger, collector, reconciler,
		with.fence, securityService, secretsService, webhooks,
	} {
		component.Register(registrar)
	}
	return []func(context.Context) error{
		controlServer.Run, suspects.Run, objectServer.Run, auditService.Run, auditFallback.Run,
		segmentChecker.Run, repairService.Run, exits.Run, ledger.Run, collector.Run, reconciler.Run,
		reconciler.WatchGrowth, securityService.Run, secretsService.Run, webhooks.Run, lifecycles.Run,
		func(ctx context.Context) error {
			controlServer.RunEmptyNodeProbes(ctx, auditService.IsNodeEmpty)
			return nil
		},
	}
}

// setNodeHooks connects the node service to the components that are created after it.
func setNodeHooks(
	hooks *controlapi.NodeHooks, machines *stateMachines, auditService *audit.Service, exits *exit.Monitor,
) {
	hooks.AllowsDisqualification = auditService.AllowsDisqualification
	hooks.AnswersNoAudit = auditService.AnswersNoAudit
	hooks.CheckExit = auditService.CheckExit
	hooks.GetFilterGeneration = machines.garbage.GetFilterGeneration
	hooks.HasUnexpiredAbsence = auditService.HasUnexpiredAbsence
	hooks.MarkPiecesLost = auditService.ReportDamagedPieces
	hooks.GetSlotDigest = auditService.GetSlotDigest
	hooks.StatusProviders = append(hooks.StatusProviders,
		func(ctx context.Context, alias ids.NodeAlias, status *nodepb.GetStatusResponse) error {
			auditService.FillNodeStatus(alias, status)
			if status.GetExit() == nil {
				return nil
			}
			progress, err := exits.GetProgress(ctx, alias)
			status.Exit.RemainingPieceCount = progress.RemainingPieces
			status.Exit.Blocker = progress.BlockingReason
			return err
		},
		func(_ context.Context, alias ids.NodeAlias, status *nodepb.GetStatusResponse) error {
			machines.ledger.FillNodeStatus(alias, status)
			machines.events.FillNodeStatus(alias, status)
			return nil
		})
}

func listReachableMembers(host *replication.Host) (names []string) {
	for _, member := range host.GetStatus().Members {
		if member.IsReachable {
			names = append(names, member.Name)
		}
	}
	return names
}
