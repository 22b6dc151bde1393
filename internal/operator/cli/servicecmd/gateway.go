package servicecmd

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/monitoring"
	"github.com/nimbara/nimbara/internal/gateway"
	"github.com/nimbara/nimbara/internal/model/config"
)

// runGateway serves S3 and the monitoring endpoints. The gateway is ready while it
// listens, package readiness finds it ready, and it has not begun to shut down.
func runGateway(ctx context.Context, settings *config.Gateway, logger *slog.Logger) error {
	gatewayConfig, err := gateway.NewConfig(settings, logger)
	if err != nil {
		return err
	}
	if gatewayConfig.Certificate != nil {
		monitoring.PublishCertificate(monitoring.HTTPSCertificate, gatewayConfig.Certificate.Leaf)
	}
	var flushAccessLog func()
	gatewayConfig.AccessLog, flushAccessLog = openAccessLog(settings, logger)
	defer flushAccessLog()
	var isListening atomic.Bool
	var readiness atomic.Pointer[error]
	readiness.Store(new(errors.New("the connections to the nodes are still being opened")))
	gatewayConfig.OnListen = func(net.Addr) { isListening.Store(true) }
	gatewayConfig.OnReadiness = func(err error) { readiness.Store(&err) }
	gatewayConfig.LimitsRuntimeMemory = true

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return gateway.Run(ctx, gatewayConfig) })
	group.Go(func() error {
		return monitoring.Serve(ctx, settings.MetricsListen, func(context.Context) error {
			if !isListening.Load() {
				return errors.New("the S3 port is not open yet")
			}
			return *readiness.Load()
		})
	})
	return group.Wait()
}
