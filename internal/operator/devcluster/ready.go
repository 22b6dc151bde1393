package devcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/fleet"
)

const (
	readyPollInterval = 100 * time.Millisecond
	attemptTimeout    = 5 * time.Second
	logTailLineCount  = 10
)

// startCoordinators returns once the control group has accepted overrides.
func (cluster *Cluster) startCoordinators(ctx context.Context, clients *Clients, overrides map[string]string) error {
	if err := cluster.startAndWait(ctx, []Role{RoleCoordinator}, nil); err != nil || len(overrides) == 0 {
		return err
	}
	if !cluster.negotiatesVersion {
		return clients.Admin.SetSettings(ctx, overrides)
	}
	// A cluster refuses newer settings until it has negotiated their version.
	return poll.WaitUntil(ctx, readyPollInterval, func() error { return clients.Admin.SetSettings(ctx, overrides) })
}

// restartAll starts the gateways last. A gateway dials the known nodes at its start, and
// fails the puts to one that has just refused a connection.
func (cluster *Cluster) restartAll(ctx context.Context, overrides map[string]string) error {
	if err := cluster.startWithFleet(ctx, overrides, RoleWorker); err != nil {
		return err
	}
	return cluster.startAndWait(ctx, []Role{RoleGateway}, nil)
}

// startWithFleet starts the coordinators, and then the nodes together with the processes of roles.
func (cluster *Cluster) startWithFleet(ctx context.Context, overrides map[string]string, roles ...Role) error {
	clients, err := cluster.Connect()
	if err != nil {
		return err
	}
	defer clients.Close()
	if err := cluster.startCoordinators(ctx, clients, overrides); err != nil {
		return err
	}
	return cluster.startAndWait(
		ctx,
		append(roles, RoleNode),
		func(ctx context.Context, processes []Process) error {
			members, err := clients.Admin.ListMembers(ctx)
			if err != nil {
				return err
			}
			isReady := map[string]bool{}
			for _, member := range members {
				isReady[member.NodeID.String()] = member.Facts.IsFinal() ||
					(member.Heartbeat != nil && !member.Facts.HasAny(fleet.Offline))
			}
			for _, process := range processes {
				if process.Role == RoleNode && !isReady[process.NodeID] {
					return fmt.Errorf("%s has sent no heartbeat: %s",
						process.Name, cluster.ReadLogTail(process.Name, 1))
				}
			}
			return nil
		},
	)
}

// waitForLeaseFleet returns once all nodeCount new nodes count for the fleet lease. Until then, the lease needs a
// quorum of the first ones.
func (cluster *Cluster) waitForLeaseFleet(ctx context.Context, nodeCount int) error {
	clients, err := cluster.Connect()
	if err != nil {
		return err
	}
	defer clients.Close()
	return poll.WaitUntil(ctx, readyPollInterval, func() error {
		uncountedCount, err := clients.Admin.CountNodesOutsideTheLease(ctx)
		if err == nil && uncountedCount > 0 {
			return fmt.Errorf("%d of %d nodes do not count for the fleet lease yet", uncountedCount, nodeCount)
		}
		return err
	})
}

// RestartGateways kills and starts the gateways, and waits until they are ready. They have then dialed
// the nodes, which at the start of a new cluster have yet to join.
func (cluster *Cluster) RestartGateways(ctx context.Context) error {
	names, err := cluster.ListNames(func(process Process) bool { return process.Role == RoleGateway })
	if err != nil {
		return err
	}
	if err := cluster.Kill(names...); err != nil {
		return err
	}
	return cluster.startAndWait(ctx, []Role{RoleGateway}, nil)
}

// startAndWait starts the processes of roles, and waits until those with a metrics
// address are ready and check, if any, passes. It fails as soon as a process exits.
func (cluster *Cluster) startAndWait(
	ctx context.Context, roles []Role, check func(context.Context, []Process) error,
) error {
	names, err := cluster.ListNames(func(process Process) bool { return slices.Contains(roles, process.Role) })
	if err != nil {
		return err
	}
	if err := cluster.Start(names...); err != nil {
		return err
	}
	if err := cluster.Resume(names...); err != nil {
		return err
	}
	processes, err := cluster.ListProcesses(roles...)
	if err != nil {
		return err
	}
	return poll.WaitUntil(ctx, readyPollInterval, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		var unready error
		for _, process := range processes {
			if isRunning, err := cluster.IsRunning(process.Name); err == nil && !isRunning && !process.IsGuest {
				return poll.NewPermanentError(
					fmt.Errorf("%s exited:\n%s", process.Name, cluster.ReadLogTail(process.Name, logTailLineCount)),
				)
			}
			if unready == nil && process.MetricsAddress != "" {
				_, unready = process.FetchPage(attemptContext, "/ready")
			}
		}
		if unready != nil || check == nil {
			return unready
		}
		return check(attemptContext, processes)
	})
}

// FetchPage returns a page, such as /ready or /metrics, from the metrics address.
func (process Process) FetchPage(ctx context.Context, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+process.MetricsAddress+path, nil)
	if err != nil {
		return "", err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", fmt.Errorf("%s: %w", process.Name, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answered %s with %s: %s",
			process.Name, path, response.Status, strings.TrimSpace(string(body)))
	}
	return string(body), err
}
