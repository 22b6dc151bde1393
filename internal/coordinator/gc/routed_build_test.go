package gc

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/gcpb"
)

func TestPassOfAShardWithoutALeaderEndsBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	// The listener accepts no connection, so the router learns of no leader.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	peers, err := router.New(router.Config{Addresses: []string{listener.Addr().String()}, TLS: &tls.Config{}})
	testcheck.RequireNoError(t, err)
	defer peers.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := (RoutedBuilders{peers}).BuildFilters(ctx, &gcpb.BuildFiltersRequest{}); err == nil || ctx.Err() != nil {
		t.Fatalf("the pass returned %v with the context error %v, expected an earlier error", err, ctx.Err())
	}
}
