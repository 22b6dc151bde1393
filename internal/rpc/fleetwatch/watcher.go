// Package fleetwatch follows the control group's fleet and settings from a worker or
// an operator's command.
package fleetwatch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	// pollWait is the longest time between two readings of the control time.
	pollWait = time.Second
	// callTimeout allows for the transfer of a table of 100,000 nodes.
	callTimeout   = 20 * time.Second
	retryInterval = 500 * time.Millisecond
)

// Watcher implements fleet.Source. It is safe for concurrent use.
type Watcher struct {
	router   *router.Router
	logger   *slog.Logger
	keyring  *order.Keyring
	rootKeys atomic.Pointer[order.RootKeys]

	mutex       sync.RWMutex
	view        fleet.View
	incarnation ids.Incarnation
	changed     chan struct{}
	regionNames map[fleet.RegionID]string
	// rootKeyIndex is the control index of rootKeys.
	rootKeyIndex uint64
	// controlTime was received at receivedAt.
	controlTime clustertime.Time
	receivedAt  time.Time
}

// New returns a watcher with the current fleet. It retries rpcerror.ErrUnavailable until ctx ends.
// The router needs role worker or admin. The view advances only during Run and Refresh.
func New(ctx context.Context, coordinators *router.Router, logger *slog.Logger) (*Watcher, error) {
	if logger == nil {
		logger = slog.Default()
	}
	watcher := &Watcher{
		router:  coordinators,
		logger:  logger,
		view:    fleet.View{Nodes: &fleet.Table{}},
		changed: make(chan struct{}),
	}
	if err := watcher.Refresh(ctx); err != nil {
		return nil, err
	}
	watcher.keyring = order.NewRotatingKeyring(func() order.RootKeys { return *watcher.rootKeys.Load() })
	return watcher, nil
}

// WaitForFleet is New for a service. Like Run, it also outlasts the access lock and an overload, and
// fails only if the certificate is refused permanently or ctx ends.
func WaitForFleet(ctx context.Context, coordinators *router.Router, logger *slog.Logger) (*Watcher, error) {
	for {
		watcher, err := New(ctx, coordinators, logger)
		if err == nil || errors.Is(err, rpcerror.ErrPermissionDenied) {
			return watcher, err
		}
		if ctx.Err() == nil {
			logger.Warn("waiting for the coordinators", "error", err)
		}
		if err := poll.SleepFor(ctx, retryInterval); err != nil {
			return nil, err
		}
	}
}

// GetView implements fleet.Source.
func (watcher *Watcher) GetView() (fleet.View, <-chan struct{}) {
	watcher.mutex.RLock()
	defer watcher.mutex.RUnlock()
	return watcher.view, watcher.changed
}

// GetKeyring returns the keys for signing orders and verifying receipts.
func (watcher *Watcher) GetKeyring() *order.Keyring { return watcher.keyring }

// GetControlTime estimates the control group's time as the last reading plus the
// monotonic time since. It may step back, because control time stops without a leader.
func (watcher *Watcher) GetControlTime() clustertime.Time {
	watcher.mutex.RLock()
	defer watcher.mutex.RUnlock()
	return watcher.controlTime.Add(time.Since(watcher.receivedAt))
}

// GetRegionName returns the name of region, or "".
func (watcher *Watcher) GetRegionName(region fleet.RegionID) string {
	watcher.mutex.RLock()
	defer watcher.mutex.RUnlock()
	return watcher.regionNames[region]
}

// Refresh returns once the view has every change that was acknowledged before the call.
func (watcher *Watcher) Refresh(ctx context.Context) error {
	return watcher.fetchChanges(ctx, 0)
}

// Run keeps the view current until ctx is canceled. It fails once the certificate is revoked.
func (watcher *Watcher) Run(ctx context.Context) error {
	return repeatCall(ctx, watcher.logger, "watch the fleet", func(ctx context.Context) error {
		return watcher.fetchChanges(ctx, pollWait)
	})
}

// repeatCall runs call with callTimeout until ctx is canceled, or until call returns
// rpcerror.ErrPermissionDenied, which is permanent.
func repeatCall(ctx context.Context, logger *slog.Logger, operation string, call func(context.Context) error) error {
	for ctx.Err() == nil {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		err := call(callContext)
		cancel()
		if errors.Is(err, rpcerror.ErrPermissionDenied) {
			return fmt.Errorf("%s: %w", operation, err)
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("call to the coordinators failed", "operation", operation, "error", err)
			_ = poll.SleepFor(ctx, retryInterval)
		}
	}
	return nil
}

func (watcher *Watcher) fetchChanges(ctx context.Context, maxWait time.Duration) error {
	incarnation := watcher.router.GetIncarnation()
	watcher.mutex.RLock()
	sinceEpoch := watcher.getBaseTable(incarnation).GetEpoch()
	watcher.mutex.RUnlock()
	request := &controlpb.WatchFleetRequest{SinceEpoch: uint64(sinceEpoch), MaxWait: int64(maxWait)}
	response, err := router.CallAny(
		ctx,
		watcher.router,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*controlpb.WatchFleetResponse, error) {
			return controlpb.NewFleetClient(connection).WatchFleet(ctx, request)
		},
	)
	if err != nil {
		return fmt.Errorf("fetch the fleet after epoch %d: %w", request.SinceEpoch, err)
	}
	if watcher.router.GetIncarnation() != incarnation {
		return watcher.fetchChanges(ctx, 0)
	}
	return watcher.applyChanges(response, incarnation)
}

// getBaseTable returns the table to which the changes of incarnation apply. A new one
// starts empty, because it lacks the nodes of the lost entries. It requires mutex.
func (watcher *Watcher) getBaseTable(incarnation ids.Incarnation) *fleet.Table {
	if incarnation > watcher.incarnation {
		return &fleet.Table{}
	}
	return watcher.view.Nodes
}

// applyRootKeys ignores the keys of a lagging coordinator. It requires mutex.
func (watcher *Watcher) applyRootKeys(response *controlpb.WatchFleetResponse) error {
	if response.AppliedIndex < watcher.rootKeyIndex {
		return nil
	}
	roots := order.RootKeys{}
	for generation, encoded := range response.OrderRootKeys {
		if len(encoded) != len(order.RootKey{}) {
			return fmt.Errorf("order root key has %d bytes, expected %d", len(encoded), len(order.RootKey{}))
		}
		roots[order.Generation(generation)] = order.RootKey(encoded)
	}
	watcher.rootKeyIndex = response.AppliedIndex
	watcher.rootKeys.Store(&roots)
	return nil
}

// applyChanges never moves the view back, so concurrent fetches and lagging
// coordinators are harmless.
func (watcher *Watcher) applyChanges(response *controlpb.WatchFleetResponse, incarnation ids.Incarnation) error {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	if incarnation < watcher.incarnation {
		return nil
	}
	if err := watcher.applyRootKeys(response); err != nil {
		return err
	}
	baseTable := watcher.getBaseTable(incarnation)
	epoch := fleet.Epoch(response.Epoch)
	currentEpoch := baseTable.GetEpoch()
	if epoch >= currentEpoch {
		watcher.controlTime = clustertime.Time(response.ControlTime)
		watcher.receivedAt = time.Now()
	}
	if epoch <= currentEpoch {
		return nil
	}
	values, err := settings.Values{}.WithOverrides(response.Settings)
	if err != nil {
		return fmt.Errorf("settings of fleet epoch %d: %w", epoch, err)
	}
	nodes := make([]fleet.Node, len(response.Nodes))
	for index, record := range response.Nodes {
		nodes[index] = record.ToFleetNode()
	}
	watcher.regionNames = make(map[fleet.RegionID]string, len(response.Regions))
	for _, region := range response.Regions {
		watcher.regionNames[fleet.RegionID(region.Id)] = region.Name
	}
	watcher.incarnation = incarnation
	watcher.view = fleet.View{Nodes: baseTable.WithChanges(epoch, nodes), Settings: values}
	close(watcher.changed)
	watcher.changed = make(chan struct{})
	return nil
}
