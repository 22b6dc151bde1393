// Package readiness tests whether a gateway can serve, and decides whether a load
// balancer should send it requests (journal/gateway-readiness.md).
package readiness

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	testInterval = 2 * time.Second
	// checkTimeout covers an election, and a handshake with a node behind a loaded home link.
	checkTimeout = 3 * time.Second

	canServeMetric = "nimbara_gateway_can_serve"
)

// canServeGauge is a vector so that only a gateway that has run a self-test exports it.
var canServeGauge = promauto.NewGaugeVec(prometheus.GaugeOpts{
	Name: canServeMetric,
	Help: "1 if the gateway passes its self-test, whatever the state of the other gateways, and otherwise 0.",
}, nil)

// Config configures RunMonitor.
type Config struct {
	Coordinators *router.Router
	// MetricsListen is where other gateways can read this one's metrics, or empty.
	MetricsListen string
	// NodeDialer may be nil.
	NodeDialer *net.Dialer
	// Certificate is that of HTTPS, or nil.
	Certificate *x509.Certificate
	// RoleExpiry is the end of the role certificate, or zero if that is unknown.
	RoleExpiry time.Time
	// IsIsolated reports whether most nodes fail this gateway's reads.
	IsIsolated func() bool
	// OnWallTime receives the coordinators' time from the reply to a call that started at sentAt.
	OnWallTime func(unixNanos int64, sentAt time.Time)
	// OnResult receives, after each self-test, nil or the reason why the gateway is not ready.
	OnResult func(err error)
	Logger   *slog.Logger
}

type monitor struct {
	Config
	history testHistory
	nodes   nodeSampler
	// peers and clockOffset are from the last report that the control leader answered.
	peers       []*controlpb.GatewayStatus
	clockOffset time.Duration
	hasReported bool
	// reportError is the result of the last report.
	reportError error
}

// RunMonitor runs the self-test periodically until ctx ends.
func RunMonitor(ctx context.Context, config Config) {
	monitor := &monitor{Config: config, nodes: nodeSampler{dialer: config.NodeDialer}}
	poll.RunNowAndAtEachTick(ctx, testInterval, func() { monitor.updateReadiness(ctx) })
	// Without this report, the leader lists the gateway as silent for a while.
	_, _ = monitor.sendReport(context.WithoutCancel(ctx), &controlpb.ReportSelfTestRequest{IsStopping: true})
}

func (monitor *monitor) updateReadiness(ctx context.Context) {
	var nodeError, leaderError error
	var checks sync.WaitGroup
	checks.Go(func() { nodeError = monitor.nodes.checkNodes(ctx, monitor.Coordinators) })
	checks.Go(func() { leaderError = checkLeaders(ctx, monitor.Coordinators) })
	checks.Wait()
	if ctx.Err() != nil {
		return
	}
	leaderError = monitor.explainByExpiry(leaderError, time.Now())
	previousProblem := monitor.history.problem
	monitor.history.recordResult(errors.Join(leaderError, nodeError, monitor.checkLocalState(time.Now())))
	problem := monitor.history.problem
	if (problem == nil) != (previousProblem == nil) {
		monitor.Logger.Warn("the result of the self-test has changed", "can_serve", problem == nil, "problem", problem)
	}

	// The problem is published before the peers are read. So when all gateways fail
	// together, the last one to publish finds no serving peer and stays ready.
	monitor.publishProblem(ctx, problem)
	if problem != nil && !monitor.isRefused() && isFaultShared(monitor.findPeerState(ctx), nodeError == nil) {
		problem = nil
	}
	monitor.OnResult(problem)
}

func (monitor *monitor) publishProblem(ctx context.Context, problem error) {
	request := &controlpb.ReportSelfTestRequest{}
	if problem == nil {
		canServeGauge.WithLabelValues().Set(1)
	} else {
		canServeGauge.WithLabelValues().Set(0)
		request.Problem = strings.ReplaceAll(problem.Error(), "\n", "; ")
	}
	sentAt := time.Now()
	list, err := monitor.sendReport(ctx, request)
	monitor.reportError = err
	if err == nil {
		monitor.hasReported = true
		monitor.peers = mergePeers(monitor.peers, list)
		monitor.clockOffset = time.Since(time.Unix(0, list.WallUnixNanos))
		monitor.OnWallTime(list.WallUnixNanos, sentAt)
	}
}

func (monitor *monitor) sendReport(ctx context.Context, request *controlpb.ReportSelfTestRequest,
) (*controlpb.GatewayList, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	request.MetricsListen = monitor.MetricsListen
	return router.CallMethod(ctx, monitor.Coordinators, ids.ControlGroup,
		controlpb.NewGatewaysClient, controlpb.GatewaysClient.ReportSelfTest, request)
}
