// Package gateway serves the S3 API over the Go client.
//
// This package validates and routes requests. versitygw verifies SigV4, and converts between HTTP
// and the methods of clusterBackend. The gateway keeps no state and makes no authorization decision:
// it calls the coordinators with the access key that signed the request.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/gateway/readiness"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/rpc/reachability"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	// defaultMaxConnections fits in the quarter of 20,000 descriptors that the
	// connections to storage nodes leave.
	defaultMaxConnections = 4096
	defaultStallTimeout   = 30 * time.Second
)

// Config configures Run. Address and Client are required.
type Config struct {
	// Address is the HOST:PORT to listen on.
	Address string
	// Certificate enables HTTPS.
	Certificate *tls.Certificate
	// Region is the region name in signatures. It defaults to config.DefaultRegion.
	Region string
	// Domain enables virtual-hosted requests to BUCKET.Domain. It is in lower case and has no port.
	Domain string
	// Client must have a gateway certificate. Its Credentials are not used.
	Client client.Options
	// MaxConnections limits S3 connections, and defaults to 4,096 or a quarter of the descriptor limit.
	MaxConnections int
	// MaxActiveRequests limits the requests that are in their first second. Others wait,
	// or receive SlowDown. It defaults to 64 per core, and at least 256.
	MaxActiveRequests int
	// StallTimeout closes a connection whose request or response makes no
	// progress. It defaults to 30 s.
	StallTimeout time.Duration
	Logger       *slog.Logger
	// AccessLog, if set, receives a record for each request, whatever its level is. It must not block.
	AccessLog *slog.Logger
	// OnListen, if set, receives the bound address before requests are served.
	OnListen func(address net.Addr)
	// OnReadiness, if set, enables the self-test, and receives nil or the reason why the gateway is
	// not ready. It is first called once the nodes are dialed. Requests are served before that, more slowly.
	OnReadiness func(err error)
	// SelfTestDialer, if set, opens the connections of the self-test to nodes.
	SelfTestDialer *net.Dialer
	// MetricsListen is where other gateways can read this one's metrics, or empty.
	MetricsListen string
	// LimitsRuntimeMemory makes the gateway set the memory limit of its process. It is
	// off by default because it suits only a process that runs nothing else.
	LimitsRuntimeMemory bool
}

// NewConfig converts a gateway's configuration file.
func NewConfig(file *config.Gateway, logger *slog.Logger) (Config, error) {
	converted := Config{
		Address:       file.Listen,
		Region:        file.Region,
		Domain:        file.Domain,
		MetricsListen: file.MetricsListen,
		Logger:        logger,
		Client: client.Options{
			Coordinators: file.Coordinators,
			AuthorityPEM: file.AuthorityPEM,
			Certificate:  file.Certificate,
			Logger:       logger,
		},
	}
	converted.Client.MemoryLimit = file.MemoryLimitBytes
	if file.TLSCertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(file.TLSCertificateFile, file.TLSKeyFile)
		if err != nil {
			return Config{}, fmt.Errorf("load HTTPS certificate %s: %w", file.TLSCertificateFile, err)
		}
		converted.Certificate = &certificate
	}
	return converted, nil
}

// Run serves until ctx ends, then gives active requests shutdownTimeout to finish.
func Run(ctx context.Context, settings Config) error {
	settings.Region = cmp.Or(settings.Region, config.DefaultRegion)
	settings.MaxActiveRequests = cmp.Or(
		settings.MaxActiveRequests, max(minPermitCount, permitsPerCore*runtime.GOMAXPROCS(0)),
	)
	settings.StallTimeout = cmp.Or(settings.StallTimeout, defaultStallTimeout)
	settings.Logger = cmp.Or(settings.Logger, slog.New(slog.DiscardHandler))
	if settings.MaxConnections == 0 {
		settings.MaxConnections = getDefaultConnectionLimit(settings.Logger)
	}

	clientTLS, err := pki.NewClientTLS(settings.Client.AuthorityPEM, settings.Client.Certificate)
	if err != nil {
		return fmt.Errorf("start gateway: %w", err)
	}
	coordinators, err := router.New(router.Config{Addresses: settings.Client.Coordinators, TLS: clientTLS})
	if err != nil {
		return fmt.Errorf("start gateway: %w", err)
	}
	defer coordinators.Close()
	cluster, err := client.New(settings.Client)
	if err != nil {
		return fmt.Errorf("start gateway: %w", err)
	}
	defer cluster.Close()

	// Requests outlive ctx during the graceful shutdown.
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancelRequests()
	credentials := newCredentialCache(requestContext, newCredentialFetcher(coordinators), settings.Logger)
	startClientTasks(requestContext, &tasks, cluster, settings, func() {
		tasks.Go(func() { monitorReadiness(requestContext, coordinators, cluster, &credentials.clock, settings) })
	})
	tasks.Go(func() { reachability.ReportLinks(requestContext, coordinators, reachability.FailedAndSlowLinks) })
	return serve(ctx, newRequestFilter(requestContext, cluster, credentials, coordinators, settings), settings)
}

// startClientTasks maintains the node connections of cluster, and the memory limit that
// depends on their number, until ctx ends.
func startClientTasks(ctx context.Context, tasks *sync.WaitGroup, cluster *client.Client, settings Config,
	onWarm func(),
) {
	tasks.Go(func() { cluster.KeepConnectionsWarm(ctx, onWarm) })
	tasks.Go(func() { cluster.ReportService(ctx) })
	if settings.LimitsRuntimeMemory {
		tasks.Go(func() {
			processlimit.AdjustMemoryLimit(ctx, settings.Client.GetRuntimeMemoryLimit(), cluster.GetConnectionCount)
		})
	}
}

func monitorReadiness(
	ctx context.Context, coordinators *router.Router, cluster *client.Client, clock *clusterClock, settings Config,
) {
	if settings.OnReadiness == nil {
		return
	}
	monitorConfig := readiness.Config{
		Coordinators:  coordinators,
		MetricsListen: settings.MetricsListen,
		NodeDialer:    settings.SelfTestDialer,
		IsIsolated:    cluster.IsIsolated,
		OnWallTime:    clock.recordTime,
		OnResult:      settings.OnReadiness,
		Logger:        settings.Logger,
	}
	if settings.Certificate != nil {
		monitorConfig.Certificate = settings.Certificate.Leaf
	}
	if role := settings.Client.Certificate; role != nil && role.Leaf != nil {
		monitorConfig.RoleExpiry = role.Leaf.NotAfter
	}
	readiness.RunMonitor(ctx, monitorConfig)
}

func getDefaultConnectionLimit(logger *slog.Logger) int {
	descriptorLimit := processlimit.GetDescriptorLimit()
	limit := min(defaultMaxConnections, descriptorLimit/4)
	if limit < defaultMaxConnections {
		logger.Warn("the limit on open files reduces the S3 connections", "open_files", descriptorLimit,
			"connections", limit, "default_connections", defaultMaxConnections)
	}
	return limit
}
