package gc

import (
	"context"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
)

func TestPassOfAShardWithoutALeaderEndsBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	peers := controltest.NewCluster(t, controltest.Options{}).NewRouter(pki.RoleCoordinator)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := NewRoutedBuildFunc(peers)(ctx, 0); err == nil || ctx.Err() != nil {
		t.Fatalf("the pass returned %v with the context error %v, expected an earlier error", err, ctx.Err())
	}
}
