package testbed

import (
	"context"
	"sync"

	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// VisitSegments calls visit, never concurrently, for every segment record. visit may
// retain the view.
func (session *Session) VisitSegments(ctx context.Context, visit func(record.View)) error {
	var mutex sync.Mutex
	return verify.NewClusterSource(session.Router, verify.Scope{})(ctx, func(page []record.View) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, segment := range page {
			visit(segment)
		}
		return nil
	})
}

// VerifyPieces reads every listed piece of scope from its node.
func (session *Session) VerifyPieces(ctx context.Context, scope verify.Scope) (verify.Report, error) {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	defer pool.Close()
	return verify.VerifySegments(
		ctx, verify.Config{Cluster: session.Fleet, Pool: pool}, verify.NewClusterSource(session.Router, scope),
	)
}
