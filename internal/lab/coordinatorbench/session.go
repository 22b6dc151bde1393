package coordinatorbench

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	// pollInterval is the resolution of the durations that are measured by polling.
	pollInterval   = 100 * time.Millisecond
	metricsTimeout = 2 * time.Second
)

// Session is an operator's connection to a running deployment.
type Session struct {
	*Deployment
	router *router.Router
	admin  *admin.Client
	fleet  *fleetwatch.Watcher

	stopWatching context.CancelFunc
	watching     sync.WaitGroup
}

// Connect returns a session, which the caller must close.
func (deployment *Deployment) Connect(ctx context.Context, logger *slog.Logger) (*Session, error) {
	coordinators, err := deployment.newRouter(pki.RoleAdmin)
	if err != nil {
		return nil, err
	}
	watcher, err := fleetwatch.New(ctx, coordinators, logger)
	if err != nil {
		_ = coordinators.Close()
		return nil, err
	}
	session := &Session{Deployment: deployment, router: coordinators, admin: admin.New(coordinators), fleet: watcher}
	ctx, session.stopWatching = context.WithCancel(ctx)
	session.watching.Go(func() { _ = watcher.Run(ctx) }) // Run fails only for a revoked certificate.
	return session, nil
}

// Close releases the session.
func (session *Session) Close() error {
	session.stopWatching()
	session.watching.Wait()
	return session.router.Close()
}

// waitForFleet returns once isReached accepts the numbers of online and offline nodes.
func (session *Session) waitForFleet(ctx context.Context, isReached func(onlineCount, offlineCount int) bool) error {
	for {
		view, changed := session.fleet.GetView()
		onlineCount, offlineCount := 0, 0
		for node := range view.Nodes.AllNodes() {
			if node.Facts.HasAny(fleet.Offline) {
				offlineCount++
			} else {
				onlineCount++
			}
		}
		if isReached(onlineCount, offlineCount) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("%d nodes are online and %d offline: %w", onlineCount, offlineCount, ctx.Err())
		}
	}
}

// WaitForNodes returns once at least nodeCount nodes are online.
func (session *Session) WaitForNodes(ctx context.Context, nodeCount int) error {
	return session.waitForFleet(ctx, func(onlineCount, _ int) bool { return onlineCount >= nodeCount })
}

// readCPUSeconds returns the CPU time of all coordinator processes since their start.
func (deployment *Deployment) readCPUSeconds(ctx context.Context) (sum float64, err error) {
	for _, address := range deployment.Addresses {
		seconds, err := readMetric(ctx, address, "process_cpu_seconds_total")
		if err != nil {
			return 0, err
		}
		sum += seconds
	}
	return sum, nil
}

func readMetric(ctx context.Context, coordinatorAddress, name string) (float64, error) {
	address, err := getMetricsAddress(coordinatorAddress)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	// Unlike the default transport, this one uses no proxy.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", address, name)
}
