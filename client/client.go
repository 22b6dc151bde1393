// Package client is the Go API of a Nimbara cluster. It exchanges metadata with
// the coordinators, and encrypted, erasure-coded pieces directly with the storage
// nodes.
//
// Calls are retried across coordinator failures for up to Options.MetadataTimeout.
// Errors match the Err variables of this package with errors.Is.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/fairshare"
	"github.com/nimbara/nimbara/internal/base/membudget"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/customerload"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const (
	// DefaultMemoryLimit is the default of Options.MemoryLimit on a machine with up to 8 GiB.
	DefaultMemoryLimit = 1 << 30
	minMemoryLimit     = 64 << 20
	// maxDefaultMemoryLimit holds the pieces in flight of about 10 Gbit/s.
	maxDefaultMemoryLimit = 4 << 30

	defaultMetadataTimeout = 15 * time.Second
	defaultNodeTimeout     = 10 * time.Second

	accessKeyHeader = "nimbara-access-key"
)

// Credentials is an access key of a customer account.
type Credentials struct {
	AccessKey string
	SecretKey string
}

// String omits the secret key.
func (credentials Credentials) String() string { return credentials.AccessKey }

// GoString omits the secret key.
func (credentials Credentials) GoString() string {
	return fmt.Sprintf("client.Credentials{AccessKey: %q}", credentials.AccessKey)
}

// LogValue omits the secret key.
func (credentials Credentials) LogValue() slog.Value { return slog.StringValue(credentials.AccessKey) }

// Options configures a Client. Coordinators and AuthorityPEM are required; other
// zero fields select their default.
type Options struct {
	// Coordinators lists HOST:PORT of at least one coordinator.
	Coordinators []string
	// AuthorityPEM is the certificate of the cluster's certificate authority.
	AuthorityPEM []byte
	// Certificate is a role certificate. Customers have none.
	Certificate *tls.Certificate
	Credentials Credentials

	// MemoryLimit is the intended resident size of the process in bytes. The
	// client's buffers use at most 75% of it. A program enforces the rest by
	// passing GetRuntimeMemoryLimit to debug.SetMemoryLimit. The default is an eighth
	// of the machine or a quarter of the cgroup, between 1 and 4 GiB.
	MemoryLimit int64
	// SegmentSize is the largest segment that uploads create. The default is
	// 64 MiB, or less if MemoryLimit requires it.
	SegmentSize int
	// MaxNodeConnections defaults to three quarters of the descriptor limit.
	MaxNodeConnections int
	// MetadataTimeout bounds each coordinator call with its retries. The default is 15 s.
	// It starts again, up to 7 times, if the client's own downloads have congested a slow link meanwhile.
	MetadataTimeout time.Duration
	// NodeTimeout is how long a node may make no progress. The default is 10 s.
	// Transfers usually switch to other nodes much earlier.
	NodeTimeout time.Duration
	// Logger receives the failures of background calls, and the cause of each slow transfer. The default discards them.
	Logger *slog.Logger
}

// GetRuntimeMemoryLimit returns the soft limit of the Go runtime that keeps the
// process within MemoryLimit.
func (options Options) GetRuntimeMemoryLimit() int64 {
	return options.getMemoryLimit() / 8 * 7
}

func (options Options) getMemoryLimit() int64 {
	if options.MemoryLimit != 0 {
		return options.MemoryLimit
	}
	availableSize, err := processlimit.GetAvailableMemory()
	if err != nil {
		return DefaultMemoryLimit
	}
	return min(max(availableSize/4, DefaultMemoryLimit), maxDefaultMemoryLimit)
}

// LoadOptions reads the configuration file that $NIMBARA_CONFIG names.
func LoadOptions() (Options, error) { return convertConfig(config.LoadClient()) }

// LoadOptionsFile reads a client configuration file.
func LoadOptionsFile(path string) (Options, error) { return convertConfig(config.LoadClientFile(path)) }

func convertConfig(file *config.Client, err error) (Options, error) {
	if err != nil {
		return Options{}, err
	}
	return Options{
		Coordinators: file.Coordinators,
		AuthorityPEM: file.AuthorityPEM,
		Credentials:  Credentials{AccessKey: file.AccessKey, SecretKey: file.SecretKey},
	}, nil
}

// Client is a connection to a cluster with one set of credentials. It is safe for
// concurrent use. A process should create one, and derive others with
// WithCredentials.
type Client struct {
	shared      *sharedState
	credentials metadata.MD
}

// String omits the secret key.
func (client *Client) String() string {
	return fmt.Sprintf("client with the access key %q", strings.Join(client.credentials.Get(accessKeyHeader), ""))
}

// GoString omits the secret key.
func (client *Client) GoString() string { return client.String() }

// sharedState is common to a Client and those derived from it.
type sharedState struct {
	options      Options
	router       *router.Router
	pool         *piecerpc.Pool
	engine       *transfer.Engine
	scheduler    *transfer.Scheduler
	recorder     *servicereport.Recorder
	customerLoad customerload.Meter
	reporter     *servicereport.Reporter
	buckets      bucketCache
	subsetSeed   uint32
	// warmCount is positive during the first pass of KeepConnectionsWarm.
	warmCount atomic.Uint32

	// An upload acquires plaintextMemory before pieceMemory and never the reverse.
	plaintextMemory *membudget.Budget
	pieceMemory     *membudget.Budget
	downloadMemory  *membudget.Budget

	// reportSlots bounds the concurrent reports of bad pieces.
	reportSlots chan struct{}
	// keyCalls and lookups are nil in a gateway, which limits its requests by account.
	keyCalls *fairshare.Semaphore
	lookups  *lookupLimit
	// deletionBatches keeps a burst of bulk deletions from filling the queues to the coordinators.
	deletionBatches *overload.Gate
	// pollingPermits has a semaphore for each phase, so that no commit queues behind the start of a write.
	pollingPermits map[admission.Phase]*fairshare.Semaphore
	// lateTicketTimes has the time.Time at which each ids.ShardID last answered a ticket request that had met an outage.
	lateTicketTimes sync.Map
	// getCongestedReadCount is that of scheduler, except in tests.
	getCongestedReadCount func() int64

	closeOnce sync.Once
	// mutex guards isClosed and closedAt, and orders them with additions to background.
	mutex      sync.RWMutex
	isClosed   bool
	closedAt   time.Time
	background sync.WaitGroup
}

// New returns a client without waiting for a connection. The caller must close it.
func New(options Options) (*Client, error) { return newWithDialers(options, nil) }

// newWithDialers lets tests replace the network. If dialNode is nil, nodes are dialed over TCP.
func newWithDialers(
	options Options, dialNode piecerpc.DialFunc, coordinatorOptions ...grpc.DialOption,
) (*Client, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, fmt.Errorf("create client: %w: %w", err, ErrInvalidArgument)
	}
	clientTLS, err := pki.NewClientTLS(options.AuthorityPEM, options.Certificate)
	if err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	mayHaveSlowLink := options.Certificate == nil
	coordinators, err := router.New(router.Config{
		Addresses: options.Coordinators, TLS: clientTLS, DialOptions: coordinatorOptions, PausesPolls: mayHaveSlowLink,
	})
	if err != nil {
		return nil, fmt.Errorf("create client: %w", err)
	}
	var receivedSize *atomic.Int64
	if mayHaveSlowLink {
		receivedSize = new(atomic.Int64)
	}
	pool := piecerpc.NewPool(piecerpc.PoolConfig{
		MaxConnections: options.MaxNodeConnections,
		Dial:           dialNode,
		DialTimeout:    options.NodeTimeout,
		StallTimeout:   options.NodeTimeout,
		ReceivedSize:   receivedSize,
	})
	recorder := &servicereport.Recorder{}
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{Pool: pool, Recorder: recorder, ReceivedSize: receivedSize})
	root := Client{shared: &sharedState{
		options:     options,
		router:      coordinators,
		pool:        pool,
		engine:      transfer.NewEngine(scheduler),
		scheduler:   scheduler,
		recorder:    recorder,
		subsetSeed:  rand.Uint32(),
		reportSlots: make(chan struct{}, maxConcurrentReports),
		pollingPermits: map[admission.Phase]*fairshare.Semaphore{
			admission.PhaseDefault: fairshare.NewSemaphore(maxPollingBulkCalls),
			admission.PhaseCommit:  fairshare.NewSemaphore(maxPollingBulkCalls),
		},
		deletionBatches:       overload.NewGate(overload.Limits{PermitCount: maxDeletionBatches}),
		getCongestedReadCount: scheduler.GetCongestedReadCount,
	}}
	if options.Certificate == nil {
		root.shared.keyCalls = newCallLimit(maxKeyCalls)
		root.shared.lookups = newLookupLimit(receivedSize)
	}
	root.shared.createMemoryBudgets()
	root.shared.reporter = root.shared.newServiceReporter()
	return root.WithCredentials(options.Credentials), nil
}

func (shared *sharedState) createMemoryBudgets() {
	// At the default limit the unit is 16 MiB, and the budgets hold two segments
	// of plaintext, the pieces of two segments, and about 35 download windows.
	unit := shared.options.MemoryLimit / 64
	// In a gateway, whose segments have the largest size, an account's slow segments must leave room for another
	// account's even if they cannot be spilled. At 512 MiB, the pieces of one segment and 6 windows remain.
	hasLargestSegments := shared.options.SegmentSize == ids.MaxSegmentSize
	var shortfall int64
	if hasLargestSegments {
		shortfall = max(2*ids.MaxSegmentSize-8*unit, 0)
	}
	shared.plaintextMemory = membudget.New(1*unit, 8*unit+shortfall)
	shared.pieceMemory = membudget.New(2*unit, 24*unit-shortfall/8)
	shared.downloadMemory = membudget.New(2*unit, 10*unit-shortfall*3/4)
	if hasLargestSegments {
		shared.plaintextMemory.SetHeadroom(ids.MaxSegmentSize)
	}
}

func (options *Options) applyDefaults() error {
	options.MemoryLimit = options.getMemoryLimit()
	maxSegmentSize := int(min(ids.MaxSegmentSize, options.MemoryLimit/8))
	options.SegmentSize = cmp.Or(options.SegmentSize, maxSegmentSize)
	options.MetadataTimeout = cmp.Or(options.MetadataTimeout, defaultMetadataTimeout)
	options.NodeTimeout = cmp.Or(options.NodeTimeout, defaultNodeTimeout)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	switch {
	case options.MemoryLimit < minMemoryLimit:
		return fmt.Errorf("MemoryLimit is %d, expected at least %d", options.MemoryLimit, minMemoryLimit)
	case options.SegmentSize < 1 || options.SegmentSize > maxSegmentSize:
		return fmt.Errorf("SegmentSize is %d, expected 1 to %d", options.SegmentSize, maxSegmentSize)
	case options.MetadataTimeout < 0 || options.NodeTimeout < 0 || options.MaxNodeConnections < 0:
		return errors.New("MetadataTimeout, NodeTimeout and MaxNodeConnections must not be negative")
	}
	return nil
}

// WithCredentials returns a client for another access key that shares all
// connections, caches and memory with this one. It is cheap enough to call per request.
func (client *Client) WithCredentials(credentials Credentials) *Client {
	return &Client{shared: client.shared, credentials: metadata.MD{
		accessKeyHeader:      {credentials.AccessKey},
		"nimbara-secret-key": {credentials.SecretKey},
	}}
}

// Close waits for late pieces of acknowledged uploads, then closes the
// connections of this client and of all that share them. The receipts of those
// pieces wait for the account's rate limit for up to Options.MetadataTimeout.
// Concurrent calls wait too, and return nil.
func (client *Client) Close() (err error) {
	client.shared.closeOnce.Do(func() { err = client.shared.closeConnections() })
	return err
}

func (shared *sharedState) closeConnections() error {
	shared.mutex.Lock()
	shared.isClosed = true
	shared.closedAt = time.Now()
	shared.mutex.Unlock()
	shared.background.Wait()
	shared.pool.Close()
	return shared.router.Close()
}

// runInBackground runs task, which Close waits for, and logs its error. After
// Close it runs task synchronously with a canceled context.
func (shared *sharedState) runInBackground(name string, task func(ctx context.Context) error) {
	shared.mutex.RLock()
	defer shared.mutex.RUnlock()
	if shared.isClosed {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		_ = task(ctx) // The task only releases its resources.
		return
	}
	shared.background.Go(func() {
		if err := task(withRateLimitPause(context.Background(), shared.pauseBackgroundCall)); err != nil {
			shared.options.Logger.Warn("background call failed", "call", name, "error", err)
		}
	})
}

// pauseBackgroundCall ends a wait for the rate limit MetadataTimeout after Close. No background call is needed
// for durability: repair replaces the pieces of dropped receipts like any that were never stored.
func (shared *sharedState) pauseBackgroundCall(_ context.Context, pause func() error) error {
	shared.mutex.RLock()
	hasTimedOut := shared.isClosed && time.Since(shared.closedAt) >= shared.options.MetadataTimeout
	shared.mutex.RUnlock()
	if hasTimedOut {
		return fmt.Errorf("client is %w", ErrClosed)
	}
	return pause()
}
