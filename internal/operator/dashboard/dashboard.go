// Package dashboard serves the operator's read-only web pages. They are rendered on
// the server, and their only script fetches them again. One poller queries the cluster,
// so the load on the coordinators does not depend on the number of viewers.
package dashboard

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

const (
	// pollInterval is the pause between two queries, and the refresh interval of the overview.
	pollInterval = 2 * time.Second
	// maxDataAge allows a query 3 s. Older data is marked as outdated.
	maxDataAge = pollInterval + 3*time.Second
	// nodeReportTimeout covers an election of the control leader, and is below the timeout of update.js.
	nodeReportTimeout = 4 * time.Second
)

// Config holds the dependencies of a Dashboard.
type Config struct {
	GetOverview func(context.Context) (admin.Overview, error)
	// GetNodeAudit takes a node ID or a prefix of one.
	GetNodeAudit func(ctx context.Context, node string) (admin.NodeAudit, error)
	FindAtRisk   func(context.Context, admin.RiskQuery) (admin.RiskReport, error)
	// Password is required of every request, with HTTP Basic authentication.
	Password string
}

// Dashboard is an http.Handler. Its pages have no data until Run is called.
type Dashboard struct {
	http.Handler
	config Config
	latest atomic.Pointer[snapshot]
	// lastScan is nil before the first request in scanRequests has been served.
	lastScan     atomic.Pointer[riskScan]
	isScanning   atomic.Bool
	scanRequests chan struct{}
}

// snapshot is the immutable result of the polls so far.
type snapshot struct {
	// overview is the last answer, which arrived at receivedAt.
	overview   admin.Overview
	receivedAt time.Time
	history    history
	// pollErr is not nil if the last poll failed, in which case overview is outdated.
	pollErr error
	// unavailableAt is the time of the last poll that failed, or lacked the report of a shard.
	unavailableAt time.Time
}

// New returns a Dashboard, or an error if config.Password is too short.
func New(config Config) (*Dashboard, error) {
	if err := checkPassword(config.Password); err != nil {
		return nil, err
	}
	dashboard := &Dashboard{config: config, scanRequests: make(chan struct{}, 1)}
	dashboard.latest.Store(&snapshot{pollErr: errors.New("no coordinator has answered yet")})
	routes := http.NewServeMux()
	routes.HandleFunc("GET /{$}", dashboard.serveOverview)
	routes.HandleFunc("GET /at-risk", dashboard.serveAtRisk)
	routes.HandleFunc("GET /nodes", dashboard.serveNodeList)
	routes.HandleFunc("GET /nodes/{node}", dashboard.serveNode)
	dashboard.Handler = addSecurityHeaders(requirePassword(config.Password, routes))
	return dashboard, nil
}

// Run polls the cluster until ctx ends.
func (dashboard *Dashboard) Run(ctx context.Context) {
	var scanner sync.WaitGroup
	defer scanner.Wait()
	scanner.Go(func() { dashboard.scanOnDemand(ctx) })
	for {
		overview, err := dashboard.config.GetOverview(ctx)
		dashboard.recordPoll(overview, err, time.Now())
		if poll.SleepFor(ctx, pollInterval) != nil {
			return
		}
	}
}

func (dashboard *Dashboard) recordPoll(overview admin.Overview, err error, now time.Time) {
	updated := *dashboard.latest.Load()
	updated.pollErr = err
	updated.history = updated.history.withOverview(overview, now)
	if err == nil {
		updated.overview = overview
		updated.receivedAt = now
	}
	if err != nil || overview.Segments == nil {
		updated.unavailableAt = now
	}
	dashboard.latest.Store(&updated)
}
