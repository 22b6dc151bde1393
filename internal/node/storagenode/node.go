// Package storagenode is the storage node: it verifies, stores and serves pieces,
// and keeps its membership in the network. It links no Raft, Pebble or S3 code.
package storagenode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/tcpsegment"
	"github.com/nimbara/nimbara/internal/node/piecestore"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// Options configures Run beyond the data directory. The zero value is valid.
type Options struct {
	Logger *slog.Logger
	// Version is reported to the coordinators.
	Version string
	// ScrubInterval is the time between two steps of the scrub. 0 selects the
	// default, and a negative value disables the scrub and its reports.
	ScrubInterval time.Duration
	// WrapHandler, if set, decorates the handler of piece requests.
	WrapHandler func(piecerpc.Handler) piecerpc.Handler
	// WrapFile, if set, decorates every file of the piece store.
	WrapFile func(name string, opened piecestore.File) piecestore.File
	// TuneRuntime lets the node set the Go runtime's parameters. It suits only a
	// process that runs nothing else.
	TuneRuntime bool
}

// A store that Open could not write to is opened again once its disk accepts writes. Each start interrupts the reads, so the
// delay doubles for a disk that passes the probes and still fails in Open.
const (
	minReopenDelay = time.Second
	maxReopenDelay = 24 * time.Hour
)

var errDiskRecovered = errors.New("the disk accepts writes again")

// node is a running storage node.
type node struct {
	*member
	options Options
	logger  *slog.Logger
	store   *piecestore.Store
	handler *handler
	counter *storeCounter
	// reopenDelay precedes the first probe of a store with a recovery fault.
	reopenDelay time.Duration

	session atomic.Pointer[session]
	// heartbeatProblem is empty if the last heartbeat was accepted.
	heartbeatProblem atomic.Pointer[string]
	heartbeatDone    chan struct{}
	filtersChanged   chan struct{}
}

// Run runs the node in dataDirectory. When ctx ends it finishes the writes in
// progress and returns nil.
func Run(ctx context.Context, dataDirectory string, options Options) error {
	if options.TuneRuntime {
		limitProcessors()
	}
	for reopenDelay := minReopenDelay; ; reopenDelay = poll.DoubleDelay(reopenDelay, minReopenDelay, maxReopenDelay) {
		err := runUntilReopen(ctx, dataDirectory, options, reopenDelay)
		if !errors.Is(err, errDiskRecovered) {
			return err
		}
	}
}

// runUntilReopen returns errDiskRecovered, after at least reopenDelay, if the store must be opened again.
func runUntilReopen(ctx context.Context, dataDirectory string, options Options, reopenDelay time.Duration) (err error) {
	n := &node{
		options:        options,
		reopenDelay:    reopenDelay,
		logger:         cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		heartbeatDone:  make(chan struct{}, 1),
		filtersChanged: make(chan struct{}, 1),
	}
	if n.member, err = loadMember(dataDirectory); err != nil {
		return err
	}
	if n.store, err = n.openStoreWithStatus(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.store.Close()) }()
	saved, err := loadSession(n.getPath(sessionFileName))
	if err != nil {
		n.logger.Warn("serving no piece until the first heartbeat reply", "error", err)
	}
	n.session.Store(saved)
	n.counter = newStoreCounter(n)
	n.heartbeatProblem.Store(new("no coordinator has answered yet"))
	n.handler = &handler{
		nodeID:        n.id,
		store:         n.store,
		counter:       n.counter,
		session:       &n.session,
		logger:        n.logger,
		storeErrorLog: rate.Sometimes{Interval: storeErrorLogInterval},

		announcedAddresses: &n.announcedAddresses,
	}
	return n.serveRequests(ctx)
}

func (n *node) serveRequests(ctx context.Context) error {
	sendLimit, err := n.config.parseSendLimit()
	if err != nil {
		return err
	}
	// The listener precedes the first heartbeat, because coordinators dial back.
	// The piece server closes idle connections itself, so it needs no TCP keep-alive.
	listenConfig := tcpsegment.NewListenConfig()
	listenConfig.KeepAlive = -1
	listener, err := listenConfig.Listen(
		context.WithoutCancel(ctx), "tcp", n.config.getListenAddress(),
	)
	if err != nil {
		return fmt.Errorf("listen for piece requests: %w", err)
	}
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	if n.config.StatusAddress != "" {
		// The nodes of one machine have the same default address, and each must still serve its pieces.
		if statusListener, err := net.Listen("tcp", n.config.StatusAddress); err != nil {
			n.logger.Warn(`no status page; set another address with "nimbara-node configure --status-address"`, "error", err)
		} else {
			group.Go(func() error { return n.serveStatusPage(ctx, statusListener) })
		}
	}
	n.logger.Info(
		"node started",
		"node_id",
		n.id,
		"address",
		n.config.Address,
		"listen_address",
		listener.Addr(),
		"piece_count",
		n.store.GetUsage().PieceCount,
	)

	var pieceHandler piecerpc.Handler = n.handler
	if n.options.WrapHandler != nil {
		pieceHandler = n.options.WrapHandler(pieceHandler)
	}
	server := piecerpc.NewServer(piecerpc.ServerConfig{
		TLS:                pki.NewNodeServerTLS(n.certificate),
		Handler:            pieceHandler,
		IsOrderValid:       n.handler.isOrderValid,
		Logger:             n.logger,
		SendBytesPerSecond: sendLimit,
	})
	recorder := newStateRecorder(n)
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error { return n.runHeartbeats(ctx) })
	if n.store.HasRecoveryFault() {
		group.Go(func() error { return n.waitForDiskRecovery(ctx) })
	}
	loops := []func(context.Context){
		n.store.RunMaintenance,
		n.runFilterFetches,
		recorder.runUpdates,
		n.counter.runSaves,
	}
	if n.options.ScrubInterval >= 0 {
		loops = append(loops, n.runScrub, n.runComparisons)
	}
	if n.options.TuneRuntime {
		loops = append(loops, n.runTuning)
	}
	for _, runLoop := range loops {
		group.Go(func() error { runLoop(ctx); return nil })
	}
	err = group.Wait()
	recorder.saveState(true)
	return err
}

// waitForDiskRecovery returns errDiskRecovered, or nil when ctx ends.
func (n *node) waitForDiskRecovery(ctx context.Context) error {
	if poll.SleepFor(ctx, n.reopenDelay) == nil && n.store.WaitUntilWritable(ctx) == nil {
		n.logger.Info("the disk accepts writes; opening the piece store again")
		return errDiskRecovered
	}
	return nil
}

// signalChannel sends to a channel of capacity 1 unless a signal is pending.
func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
