package dashboard

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/acceptretry"
)

const (
	readTimeout   = 10 * time.Second
	writeTimeout  = 2 * nodeReportTimeout
	idleTimeout   = time.Minute
	maxHeaderSize = 16 << 10
)

// Listen opens address, with TLS if certificate is not nil. Without a certificate it
// accepts only a loopback address, because the password would cross the network in clear.
func Listen(address string, certificate *tls.Certificate) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	if certificate != nil {
		return tls.Listen("tcp",
			resolved.String(), &tls.Config{Certificates: []tls.Certificate{*certificate}, MinVersion: tls.VersionTLS12})
	}
	if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not a loopback address, expected a TLS certificate and key for it",
			address)
	}
	return net.Listen("tcp", resolved.String())
}

// Serve polls the cluster and answers requests on listener until ctx ends.
func (dashboard *Dashboard) Serve(ctx context.Context, listener net.Listener) error {
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	poller.Go(func() { dashboard.Run(ctx) })

	server := &http.Server{
		Handler:        dashboard,
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderSize,
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(acceptretry.Listener{Listener: listener}); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the dashboard: %w", err)
	}
	return nil
}
