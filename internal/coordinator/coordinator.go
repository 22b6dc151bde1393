// Package coordinator assembles the coordinator process: the Raft host, the
// services on its one gRPC port, and the leader loops.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/auth/revocation"
	"github.com/nimbara/nimbara/internal/base/monitoring"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/fence"
	"github.com/nimbara/nimbara/internal/coordinator/grpcserver"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/coordinator/secrets"
	"github.com/nimbara/nimbara/internal/coordinator/security"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// drainTimeout bounds the hand-off of leaderships during a graceful shutdown.
const drainTimeout = 5 * time.Second

// Run serves until ctx is canceled, then hands its leaderships to other members.
func Run(ctx context.Context, settings *config.Coordinator, logger *slog.Logger) (err error) {
	if err := processlimit.RequestHugePages(); err != nil {
		logger.Warn("running without huge pages", "error", err)
	}
	if err := processlimit.CollapseProgramPages(); err != nil {
		logger.Debug("running without huge pages for the program", "error", err)
	}
	routerConfig, err := settings.GetRouterConfig()
	if err != nil {
		return err
	}
	var clock majorityClock
	routerConfig.TLS.Time = clock.getTime
	clusterID, err := pki.GetClusterID(settings.AuthorityPEM)
	if err != nil {
		return err
	}
	machines := newStateMachines()
	certificates := certificatePolicy{
		State: machines.control, authorities: settings.Authorities, file: loadCredentialFile(settings.DataDirectory, logger),
	}
	pki.RequireEndorsement(routerConfig.TLS, certificates.listRequiredAuthorities)
	var host *replication.Host
	incarnationFence, err := fence.New(fence.Config{
		State:         machines.control,
		DataDirectory: settings.DataDirectory,
		TLS:           routerConfig.TLS,
		GetClusterID:  func() uint64 { return host.GetClusterID() },
		ListAddresses: func() []string { return listPeerAddresses(settings, host) },
		ListMembers:   func() []replication.Member { return host.ListMembers() },

		SetOutdatedMembers: func(names []string) { host.SetOutdatedMembers(names) },
	})
	if err != nil {
		return err
	}
	guard := revocation.NewGuard(certificates, settings.Authorities)
	guardOption := grpc.WithTransportCredentials(guard.WrapCredentials(credentials.NewTLS(routerConfig.TLS)))
	routerConfig.DialOptions = append(routerConfig.DialOptions, incarnationFence.NewDialOption(), guardOption)
	routerConfig.ListAddresses = func() []string { return listMemberAddresses(host) }
	peers, err := router.New(routerConfig)
	if err != nil {
		return err
	}
	defer peers.Close()
	listener, err := grpcserver.Listen(ctx, settings.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()

	host, err = replication.Open(replication.Config{
		Directory:       settings.DataDirectory,
		Name:            settings.Name,
		Members:         replication.ListMembers(settings.Members),
		ShardCount:      settings.ShardCount,
		TLS:             routerConfig.TLS,
		NewStateMachine: machines.getStateMachine,
		ShardIndex:      metadata.ListingIndex,
		Logger:          logger,
		FeatureVersion:  feature.Latest,
		DialOptions:     []grpc.DialOption{guardOption},
		IsRevoked:       func(name string) bool { return machines.control.IsRevoked(pki.RoleCoordinator, name) },

		GetPeerConnection:     peers.GetConnection,
		GetReplacementTimeout: machines.getReplacementTimeout,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()
	clock.host.Store(host)
	resolver := addressResolver{host, routerConfig.TLS, loadAddressFile(settings.DataDirectory, logger)}
	host.RestoreAddressResolutions(resolver.file.resolutions)
	keyVerifier := masterKeyVerifier{settings: settings, state: machines.control, host: host, peers: peers}
	if err := keyVerifier.checkAtStart(); err != nil {
		return err
	}
	changeLog := security.NewChangeLog(host.GetGroup(ids.ControlGroup), peers, logger)
	masterKeys := machines.control.NewMasterKeys(settings.MasterKeys)
	controlServer := newControlServer(machines.control, host, peers, masterKeys, settings.Authorities, logger)
	access := accessControl{
		state: machines.control, certificates: certificates, guard: guard,
		changeLog: changeLog, checkFresh: controlServer.CheckFresh,
		isAdmittedByPeer: incarnationFence.IsAdmittedByPeer, identifyAccount: controlServer.GetAuthorizer().IdentifyAccount,
	}
	grpcServer, err := newServer(settings, access, incarnationFence, clock.getTime)
	if err != nil {
		return err
	}
	changeLog.Register(grpcServer)
	loops := registerComponents(grpcServer, dependencies{
		machines:      machines,
		host:          host,
		peers:         peers,
		fence:         incarnationFence,
		guard:         guard,
		clusterID:     clusterID,
		controlServer: controlServer,
		name:          settings.Name,
		installed:     secrets.Installed{Keys: settings.MasterKeys, Authorities: settings.Authorities},
		masterKeys:    masterKeys,
		dataDirectory: settings.DataDirectory,
		logger:        logger,
	})

	loops = append(loops, guard.Run, changeLog.Run, keyVerifier.runUntilVerified, keyVerifier.watchActivations)
	loops = append(loops, func(ctx context.Context) error { return certificates.file.followState(ctx, machines.control) })
	loops = append(loops, incarnationFence.Run, resolver.resolveConflicts)
	loops = append(loops, func(ctx context.Context) error { return trackControlWeight(ctx, machines.control, host) })

	// The loops outlive ctx, because draining needs replication and the server.
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, runContext := errgroup.WithContext(runContext)
	for _, run := range append(loops, host.Run, processlimit.PaceCollector) {
		group.Go(func() error { return run(runContext) })
	}
	group.Go(func() error { return grpcServer.Serve(runContext, listener) })
	group.Go(func() error {
		return monitoring.Serve(runContext, settings.MetricsListen, func(context.Context) error {
			return cmp.Or(incarnationFence.CheckCurrent(), checkReady(host))
		})
	})
	logger.Info("coordinator started", "name", settings.Name, "listen", listener.Addr().String())

	select {
	case <-runContext.Done():
	case <-ctx.Done():
		drainContext, cancel := context.WithTimeout(runContext, drainTimeout)
		defer cancel()
		if err := host.Drain(drainContext); err != nil {
			logger.Warn("stopping without handing off every leadership", "error", err)
		}
	}
	if cause := context.Cause(runContext); errors.Is(cause, replication.ErrStorageFailed) {
		return fmt.Errorf("%w; free space if the disk is full, or else restart with an empty data directory", cause)
	}
	stop()
	return group.Wait()
}

// listPeerAddresses returns the configured and the replicated addresses of the other coordinators.
func listPeerAddresses(settings *config.Coordinator, host *replication.Host) (addresses []string) {
	members := replication.ListMembers(settings.Members)
	for _, member := range host.GetStatus().Members {
		members = append(members, member.Member)
	}
	for _, member := range members {
		if member.Name != settings.Name {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}
