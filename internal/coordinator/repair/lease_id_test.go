package repair_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// The shard's time stays below the commit deadline, as after an override of a replica that missed an earlier one.
func TestReceiptsOfAnEarlierIncarnationAreRefused(t *testing.T) {
	t.Parallel()
	const health, incarnation = 40, 1_800_000_000
	cluster := startCluster(t, 100, 0)
	cluster.incarnation.Store(incarnation)
	cluster.addSegments(1, smallSize, health)
	var delayed atomic.Pointer[repairpb.CommitResultsRequest]
	cluster.setCommitHook(func(ctx context.Context, request *repairpb.CommitResultsRequest) error {
		delayed.CompareAndSwap(nil, request)
		<-ctx.Done()
		return ctx.Err()
	})
	cluster.startWorker()
	cluster.waitUntil("the worker commits", func(totals) bool { return delayed.Load() != nil })

	cluster.incarnation.Store(incarnation + 1)
	if _, err := cluster.Service.CommitResults(t.Context(), delayed.Load()); !errors.Is(err, rpcerror.ErrInvalidArgument) {
		t.Errorf("CommitResults returned %v, expected %v", err, rpcerror.ErrInvalidArgument)
	}
	cluster.checkPieces(health)

	cluster.incarnation.Store(incarnation)
	_, err := cluster.Service.CommitResults(t.Context(), delayed.Load())
	testcheck.RequireNoError(t, err)
	if actual, err := cluster.verifySegment(cluster.uploads[0]); err != nil || actual <= health {
		t.Errorf("health is %d with error %v in the lease's incarnation, expected over %d", actual, err, health)
	}
}
