package controlapi_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/control/controltest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// reportProbes answers each round as a worker that reaches exactly the nodes of aliases.
func reportProbes(ctx context.Context, coordinators *router.Router, aliases []uint32) {
	report := &controlpb.ExchangeProbeRequest{ReachableAliases: aliases}
	poll.RunNowAndAtEachTick(ctx, time.Millisecond, func() {
		round, _ := router.CallMethod(ctx, coordinators, ids.ControlGroup,
			controlpb.NewProbesClient, controlpb.ProbesClient.ExchangeProbe, report)
		report.RoundId = round.GetRoundId()
	})
}

// The coordinators reach no node. The first node, with the alias 1, is empty.
func TestEmptyNodeIsUnreachableOnlyIfAConnectedWorkerAgrees(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		aliasesByWorker       [][]uint32
		isExpectedUnreachable bool
	}{
		"confirmed":              {aliasesByWorker: [][]uint32{{2}}, isExpectedUnreachable: true},
		"one worker reaches it":  {aliasesByWorker: [][]uint32{{1, 2}, {}}},
		"worker reaches no node": {aliasesByWorker: [][]uint32{{}}},
		"no worker":              {},
	} {
		t.Run(name, func(t *testing.T) {
			var hasJoined atomic.Bool
			var failedDialCount atomic.Int32
			f := newFixture(t, controltest.Options{
				Dial: func(ctx context.Context, id ids.NodeID, address string, allowPrivate bool) error {
					if !hasJoined.Load() {
						return dialback.Dial(ctx, id, address, allowPrivate)
					}
					failedDialCount.Add(1)
					return errors.New("no route")
				},
			})
			f.allowLoopbackNodes("1s")
			emptyNode, emptyListener := f.joinNode()
			otherNode, otherListener := f.joinNode()
			hasJoined.Store(true)
			var loops sync.WaitGroup
			for _, aliases := range test.aliasesByWorker {
				coordinators := f.NewRouter(pki.RoleWorker)
				loops.Go(func() { reportProbes(t.Context(), coordinators, aliases) })
			}
			var roundCount atomic.Int32
			loops.Go(func() {
				f.Leader.Server.RunEmptyNodeProbes(t.Context(), func(alias ids.NodeAlias) bool {
					if alias == 2 {
						roundCount.Add(1)
					}
					return alias == 1
				})
			})
			t.Cleanup(loops.Wait)

			const roundsOfThreeDials = 14
			isUnreachable := false
			testcheck.WaitUntil(t, "the result of the probes", func() bool {
				controltest.Must(otherNode.sendHeartbeat(t, otherListener, 1))
				controltest.Must(emptyNode.sendHeartbeat(t, emptyListener, 1))
				isUnreachable = f.Leader.State.GetNode(1).GetProfile().GetUnreachable()
				return isUnreachable || !test.isExpectedUnreachable && roundCount.Load() > roundsOfThreeDials
			})
			if isUnreachable != test.isExpectedUnreachable {
				t.Errorf("the node is unreachable after %d failed dials, expected no such record", failedDialCount.Load())
			}
		})
	}
}
