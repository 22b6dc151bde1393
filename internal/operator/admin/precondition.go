package admin

import (
	"context"
	"math/rand/v2"

	"github.com/nimbara/nimbara/proto/controlpb"
)

type preconditionKey struct{}

// WithPrecondition returns a context under which a change of nodes or settings fails with
// controlerror.ErrFleetChanged if an operator has made another since change was planned.
func (change *Change) WithPrecondition(ctx context.Context) context.Context {
	precondition := &controlpb.FleetPrecondition{ReviewedRevision: change.fleet.revision, NewRevision: rand.Uint64()}
	return context.WithValue(ctx, preconditionKey{}, precondition)
}

// getPrecondition returns nil unless ctx is from Change.WithPrecondition.
func getPrecondition(ctx context.Context) *controlpb.FleetPrecondition {
	precondition, _ := ctx.Value(preconditionKey{}).(*controlpb.FleetPrecondition)
	return precondition
}
