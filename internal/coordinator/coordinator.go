// Package coordinator assembles the coordinator process: the Raft host, the
// services on its one gRPC port, and the leader loops.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/monitoring"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// drainTimeout bounds the hand-off of leaderships during a graceful shutdown.
const drainTimeout = 5 * time.Second

// Run serves until ctx is canceled, then hands its leaderships to other members.
func Run(ctx context.Context, settings *config.Coordinator, logger *slog.Logger) (err error) {
	routerConfig, err := settings.GetRouterConfig()
	if err != nil {
		return err
	}
	peers, err := router.New(routerConfig)
	if err != nil {
		return err
	}
	defer peers.Close()
	machines := newStateMachines()
	grpcServer, err := newServer(settings, machines.control)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()

	host, err := replication.Open(replication.Config{
		Directory: settings.DataDirectory, Name: settings.Name, Members: replication.ListMembers(settings.Members),
		ShardCount: settings.ShardCount, TLS: routerConfig.TLS, NewStateMachine: machines.getStateMachine, Logger: logger,
		FeatureVersion: feature.Latest,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, host.Close()) }()
	loops := registerComponents(grpcServer, dependencies{machines: machines, host: host, peers: peers, masterKey: settings.MasterKey, dataDirectory: settings.DataDirectory, logger: logger})

	// The loops outlive ctx, because draining needs replication and the server.
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, runContext := errgroup.WithContext(runContext)
	for _, run := range append(loops, host.Run, processlimit.PaceCollector) {
		group.Go(func() error { return run(runContext) })
	}
	group.Go(func() error { return grpcServer.Serve(runContext, listener) })
	group.Go(func() error {
		return monitoring.Serve(runContext, settings.MetricsListen, func(context.Context) error { return checkReady(host.GetStatus()) })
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

// checkReady returns nil once every group has a leader and no local replica is passive.
func checkReady(status replication.Status) error {
	for _, group := range status.Groups {
		if group.Leader == "" || group.State == replication.ReplicaPassive {
			return fmt.Errorf("group %s: the local replica is %s and the leader is %q: %s", group.ID, group.State, group.Leader, group.WaitReason)
		}
	}
	return nil
}
