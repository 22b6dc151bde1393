package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/coordinator/checker"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const (
	// trafficMargin separates the measured requests from the start and the end of the traffic.
	trafficMargin  = 3 * time.Second
	recordFileName = "observer.json"
)

// benchmarkSettings admit a private network, start repair at the detection, and keep the preloaded segments unrepaired.
var benchmarkSettings = map[string]string{
	"node.allow_private_addresses": "true", "placement.distinct_subnets": "false",
	"repair.offline_grace": "0s", "repair.background_threshold": "0",
}

// observerRecord is what the observer has measured itself.
type observerRecord struct {
	Observation observation `json:"observation"`
	LostAt      time.Time   `json:"lost_at"`
	fleetChanges
	Verification verifyResult `json:"verification"`
	// VerificationFailure is empty only if Verification has passed verifyOptions.checkResult.
	VerificationFailure string `json:"verification_failure"`
}

// observerRun leads the other hosts through the steps of a run.
type observerRun struct {
	*exchangeServer
	session *testbed.Session
	record  observerRecord
}

func runObserver(parentContext context.Context, command *cobra.Command, plan *plan, options runOptions) error {
	if err := clustersetup.CreateEmptyDirectory(options.directory); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", ":"+strconv.Itoa(plan.listHosts(roleObserver)[0].port))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(parentContext)
	defer cancel(nil)
	run := &observerRun{exchangeServer: newExchangeServer(plan, options.directory, cancel)}
	run.record.VerificationFailure = "the verification has not finished"
	server := &http.Server{Handler: run.newHandler(), ReadHeaderTimeout: collectionTimeout}
	go func() { cancel(server.Serve(listener)) }()
	defer server.Close()

	err = configureCluster(ctx, plan, options.getAdminConfigPath())
	if err == nil {
		err = testbed.RunSession(ctx, options.getAdminConfigPath(), command.ErrOrStderr(), func(session *testbed.Session) error {
			run.session = session
			return run.runSteps(ctx)
		})
	}
	err = errors.Join(context.Cause(ctx), err)
	run.publishEvent(eventEnded, "")
	ctx, cancelCollection := context.WithTimeout(context.WithoutCancel(ctx), collectionTimeout)
	defer cancelCollection()
	err = errors.Join(err,
		saveJSON(filepath.Join(options.directory, recordFileName), run.record),
		tomlfile.Save(filepath.Join(options.directory, planFileName), plan),
		run.waitForFiles(ctx, plan.selectHosts(func(host host) bool { return host.role != roleObserver }), fileUsage))
	if err != nil {
		return err
	}
	return printReport(command, options.directory)
}

// configureCluster waits for the coordinators' start.
func configureCluster(ctx context.Context, plan *plan, configPath string) error {
	clients, err := devcluster.NewClients(configPath)
	if err != nil {
		return err
	}
	defer clients.Close()
	err = poll.WaitUntil(ctx, progressPollInterval, func() error { return clients.Admin.SetSettings(ctx, maps.Clone(benchmarkSettings)) })
	if err != nil || len(plan.Settings) == 0 {
		return err
	}
	return clients.Admin.SetSettings(ctx, plan.Settings)
}

func (run *observerRun) runSteps(ctx context.Context) error {
	gateways := run.plan.listHosts(devcluster.RoleGateway)
	run.announceEvent(eventConfigured, "")
	if err := run.waitForHealthyCluster(ctx); err != nil {
		return err
	}
	run.announceEvent(eventJoined, "")
	if err := run.waitForFiles(ctx, gateways, filePreload); err != nil {
		return err
	}
	run.announceEvent(eventPreloaded, "")
	verification := verifyOptions{sampleFraction: run.plan.VerifiedFraction, verdictTimeout: storm.DefaultVerdictTimeout}
	if err := errors.Join(run.readFaultyNodeIDs(ctx, &verification), run.waitForFiles(ctx, gateways, fileReady)); err != nil {
		return err
	}
	if err := run.measureLoss(ctx, verification); err != nil {
		return err
	}
	run.publishEvent(eventDetected, "")
	services := run.plan.listHosts(devcluster.RoleCoordinator, devcluster.RoleWorker, devcluster.RoleGateway)
	err := errors.Join(poll.SleepFor(ctx, max(time.Until(run.record.LostAt.Add(storm.Window)), 0)+trafficMargin),
		run.waitForFiles(ctx, services, fileCPUProfile))
	if err != nil {
		return err
	}
	run.announceEvent(eventRepaired, "")
	if run.record.Verification, err = verification.verifyCluster(ctx, run.session); err != nil {
		return err
	}
	run.record.VerificationFailure = ""
	if err := verification.checkResult(run.record.Verification); err != nil {
		run.record.VerificationFailure = err.Error()
	}
	run.session.Logf("Waiting for the check of the keys")
	return run.waitForFiles(ctx, gateways, fileCheck)
}

func (run *observerRun) announceEvent(event runEvent, value string) {
	run.publishEvent(event, value)
	run.session.Logf("Event at %s: %s %s", time.Now().Format(time.StampMilli), event, value)
}

// waitForHealthyCluster returns once every node is online, and no segment is injured.
func (run *observerRun) waitForHealthyCluster(ctx context.Context) error {
	return poll.WaitUntil(ctx, progressPollInterval, func() error {
		view, _ := run.session.Fleet.GetView()
		onlineCount := 0
		for node := range view.Nodes.AllNodes() {
			if !node.Facts.HasAny(fleet.Offline) {
				onlineCount++
			}
		}
		if onlineCount < run.plan.countNodes() {
			return fmt.Errorf("%d nodes are online, expected %d", onlineCount, run.plan.countNodes())
		}
		reports, err := checker.FetchReports(ctx, run.session.Router, &repairpb.GetShardReportRequest{})
		for shard, report := range reports {
			if report.GetBelowThreshold() > 0 {
				return fmt.Errorf("shard %d has %d injured segments, expected 0", shard, report.GetBelowThreshold())
			}
		}
		return err
	})
}

func (run *observerRun) readFaultyNodeIDs(ctx context.Context, options *verifyOptions) error {
	hosts := run.plan.selectHosts(func(host host) bool { return host.hasCheater || host.hasAuditOnlyNode })
	if err := run.waitForFiles(ctx, hosts, fileFaultyNodeID); err != nil {
		return err
	}
	for _, host := range hosts {
		id, err := os.ReadFile(getResultPath(run.outputDirectory, host, fileFaultyNodeID))
		if err != nil {
			return err
		}
		if host.hasCheater {
			options.cheaterIDs = append(options.cheaterIDs, string(id))
		} else {
			options.auditOnlyIDs = append(options.auditOnlyIDs, string(id))
		}
	}
	return nil
}

// measureLoss starts the calm period after the count of the segments, which loads the coordinators.
func (run *observerRun) measureLoss(ctx context.Context, verification verifyOptions) error {
	var injectSecondFault func(context.Context) error
	if run.plan.KillsLeader {
		injectSecondFault = run.killLeader
	}
	observer, lostNodes, err := prepareObserver(ctx, run.session, run.plan.LostRegion, injectSecondFault, &run.record.Observation)
	if err != nil {
		return err
	}
	err = errors.Join(run.waitForHealthyCluster(ctx), poll.SleepFor(ctx, run.plan.getCalmDuration()+trafficMargin), run.waitForHealthyCluster(ctx))
	if err != nil {
		return err
	}
	watchContext, stopWatching := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	watchers.Go(func() {
		run.record.watchNodes(watchContext, run.session.Fleet, lostNodes, verification, func() { run.publishEvent(eventDetected, "") })
	})
	watchers.Go(func() { run.record.watchLeaders(watchContext, run.session.Router) })
	run.record.LostAt = time.Now()
	run.announceEvent(eventLoss, "")
	run.record.Observation.DetectedAt, err = observer.FollowRepair(ctx)
	run.record.Observation.RepairFigures = observer.Figures
	return err
}

func (run *observerRun) killLeader(ctx context.Context) error {
	topology, err := run.session.Router.GetTopology(ctx)
	if err != nil {
		return err
	}
	run.record.KilledLeader = topology.Leaders[ids.ControlGroup]
	if run.record.KilledLeader == "" {
		return errors.New("the control group has no leader to kill")
	}
	run.record.KilledAt = time.Now()
	run.announceEvent(eventKill, run.record.KilledLeader)
	return nil
}
