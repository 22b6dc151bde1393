package fence

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestOnlyAPredecessorWithTheFleetAndOtherAddressesShowsATrial(t *testing.T) {
	type topology = clusterpb.GetTopologyResponse
	fence, group := newTestFence(t)
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, UnconfirmedAddresses: []string{memberAddress}})
	for name, testCase := range map[string]struct {
		changeAnswer func(*topology)
		expected     bool
	}{
		"live cluster":       {func(*topology) {}, true},
		"unresolved address": {func(answer *topology) { answer.Members[1].Address = memberAddress }, true},
		"restored address":   {func(answer *topology) { answer.Members[0].Address = memberAddress }, false},
		"no fleet":           {func(answer *topology) { answer.LacksFleet = true }, false},
		"no leader":          {func(answer *topology) { answer.Current = false }, false},
		"later restore":      {func(answer *topology) { answer.Incarnation = 8 }, false},
		"same cluster":       {func(answer *topology) { answer.ClusterId = localClusterID }, false},
		"earlier release":    {func(answer *topology) { answer.ClusterId = 0 }, false},
	} {
		answer := &topology{ClusterId: localClusterID + 1, Current: true, Members: []*clusterpb.Member{
			{Name: "a", Address: "a.test:7100"}, {Name: "b", Address: "b.test:7100", IsAddressUnresolved: true},
		}}
		testCase.changeAnswer(answer)
		if actual := fence.isLiveElsewhere(answer); actual != testCase.expected {
			t.Errorf("%s: isLiveElsewhere returned %t, expected %t", name, actual, testCase.expected)
		}
	}
}

func TestUnconfirmedRestoreMayBeATrialUnlessItIsAccepted(t *testing.T) {
	fence, group := newTestFence(t)
	if fence.MayBeTrial() {
		t.Error("MayBeTrial returned true without a restore, expected false")
	}
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, UnconfirmedAddresses: []string{memberAddress}})
	for verdict, expected := range map[restoreVerdict]bool{verdictPending: true, verdictAccepted: false, verdictTrial: true} {
		fence.restoreVerdict.Store(int32(verdict))
		if actual := fence.MayBeTrial(); actual != expected {
			t.Errorf("MayBeTrial returned %t with verdict %d, expected %t", actual, verdict, expected)
		}
	}
	fence, group = newTestFence(t)
	startIncarnation(t, group, &restorepb.Incarnation{Number: 7, AwaitsJoinToken: true})
	if !fence.MayBeTrial() {
		t.Error("MayBeTrial returned false with awaits_join_token, expected true")
	}
}

func TestFailedWriteOfTheTrialMarkerIsRetried(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		fence, group := newTestFence(t)
		startIncarnation(t, group, &restorepb.Incarnation{Number: 7, UnconfirmedAddresses: []string{memberAddress}})
		expected := strconv.Itoa(localClusterID)
		fence.storedTrialMarker = expected // This gives verdictTrial without a probe.
		fence.config.DataDirectory = filepath.Join(t.TempDir(), "absent")
		ctx, cancel := context.WithTimeout(t.Context(), 10*markerRetryDelay)
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- fence.ProbePredecessors(ctx, slog.New(slog.DiscardHandler)) }()
		time.Sleep(3 * markerRetryDelay)
		testcheck.RequireNoError(t, os.Mkdir(fence.config.DataDirectory, 0o700))
		testcheck.RequireNoError(t, <-result)
		marker, err := os.ReadFile(filepath.Join(fence.config.DataDirectory, trialMarkerFileName))
		if string(marker) != expected {
			t.Errorf("reading the marker returned %q and %v, expected %q", marker, err, expected)
		}
	})
}

func TestRestoreThatHasHadItsFleetStaysVisibleAfterARestart(t *testing.T) {
	testcheck.SerializeVirtualTimers(t)
	synctest.Test(t, func(t *testing.T) {
		fence, group := newTestFence(t)
		startIncarnation(t, group, &restorepb.Incarnation{Number: 7, UnconfirmedAddresses: []string{memberAddress}})
		withFleet := &clusterpb.GetTopologyResponse{HasUnconfirmedAddresses: true}
		testcheck.RequireNoError(t, fence.CheckTopologyRequest(t.Context(), withFleet))
		ctx, cancel := context.WithTimeout(t.Context(), exchangeInterval)
		defer cancel()
		testcheck.RequireNoError(t, fence.ProbePredecessors(ctx, slog.New(slog.DiscardHandler)))

		restarted, err := New(fence.config)
		testcheck.RequireNoError(t, err)
		ctx = metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", "nimbara/2"))
		testcheck.RequireNoError(t, restarted.CheckRequest(ctx))
		restarted.config.GetClusterID = func() uint64 { return localClusterID + 1 }
		if restarted.CheckRequest(ctx) == nil {
			t.Error("CheckRequest succeeded with the marker of another restore, expected a refusal")
		}
	})
}
