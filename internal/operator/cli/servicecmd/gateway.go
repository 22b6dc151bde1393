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
// listens, has dialed its nodes and has not begun to shut down.
func runGateway(ctx context.Context, settings *config.Gateway, logger *slog.Logger) error {
	gatewayConfig, err := gateway.NewConfig(settings, logger)
	if err != nil {
		return err
	}
	if gatewayConfig.Certificate != nil {
		monitoring.PublishCertificate(monitoring.HTTPSCertificate, gatewayConfig.Certificate.Leaf)
	}
	var isListening, isWarm atomic.Bool
	gatewayConfig.OnListen = func(net.Addr) { isListening.Store(true) }
	gatewayConfig.OnWarm = func() { isWarm.Store(true) }
	gatewayConfig.LimitsRuntimeMemory = true

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return gateway.Run(ctx, gatewayConfig) })
	group.Go(func() error {
		return monitoring.Serve(ctx, settings.MetricsListen, func(context.Context) error {
			if !isListening.Load() {
				return errors.New("the S3 port is not open yet")
			}
			if !isWarm.Load() {
				return errors.New("the connections to the nodes are still being opened")
			}
			return nil
		})
	})
	return group.Wait()
}
