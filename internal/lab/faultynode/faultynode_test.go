package faultynode

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// newStoppedNode stores 10 pieces of 2 stripes, oldest first. Piece 4 is the largest.
func newStoppedNode(t *testing.T) (*nodetest.Node, []piecerpc.PutItem) {
	t.Helper()
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	defer node.Start(t, storagenode.Options{})()
	node.WaitForKeys(t)
	puts := make([]piecerpc.PutItem, 10)
	for index := range puts {
		size := segment.StripePlaintextSize + 1000
		if index == 4 {
			size += 50_000
		}
		puts[index] = node.NewSegmentPut(t,
			ids.NewSegmentID(ids.ShardID(10-index), clustertime.Time(index)*clustertime.Time(time.Second)), size)
	}
	node.StorePieces(t, puts...)
	return node, puts
}

func runDamageCommand(t *testing.T, node *nodetest.Node, arguments ...string) error {
	command := newDamageCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs(append(arguments, "--data-dir", node.DataDirectory))
	return command.ExecuteContext(t.Context())
}

func listUnverifiable(t *testing.T, node *nodetest.Node, puts []piecerpc.PutItem, stripe int) (indexes []int) {
	for index, put := range puts {
		if node.VerifyStripes(t, put, merkle.StripeRange{First: stripe, Count: 1}) != nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestDamageAffectsExactlyTheSelectedShares(t *testing.T) {
	for name, testCase := range map[string]struct {
		arguments []string
		// expected lists the damaged pieces for each stripe.
		expected [2][]int
	}{
		"drop nothing":    {[]string{"--drop", "0"}, [2][]int{}},
		"drop newest":     {[]string{"--drop", "0.2", "--select", "newest"}, [2][]int{{8, 9}, {8, 9}}},
		"drop largest":    {[]string{"--drop", "0.01", "--select", "largest"}, [2][]int{{4}, {4}}},
		"corrupt oldest":  {[]string{"--corrupt", "0.3", "--select", "oldest"}, [2][]int{{0, 1, 2}, {0, 1, 2}}},
		"only last share": {[]string{"--corrupt", "1", "--last-share"}, [2][]int{nil, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, puts := newStoppedNode(t)
			testcheck.RequireNoError(t, runDamageCommand(t, node, testCase.arguments...))
			node.Start(t, storagenode.Options{})
			for stripe, expected := range testCase.expected {
				if actual := listUnverifiable(t, node, puts, stripe); !slices.Equal(actual, expected) {
					t.Errorf("stripe %d is damaged in pieces %v, expected %v", stripe, actual, expected)
				}
			}
		})
	}
}

func TestRandomSelectionDependsOnlyOnSeed(t *testing.T) {
	t.Parallel()
	listDamaged := func(seed string) []int {
		node, puts := newStoppedNode(t)
		testcheck.RequireNoError(t, runDamageCommand(t, node, "--drop", "0.5", "--seed", seed))
		node.Start(t, storagenode.Options{})
		return listUnverifiable(t, node, puts, 0)
	}
	first := listDamaged("1")
	repeated := listDamaged("1")
	other := listDamaged("2")
	if len(first) != 5 || !slices.Equal(first, repeated) || slices.Equal(first, other) {
		t.Fatalf("seeds 1, 1 and 2 dropped %v, %v and %v; expected 5 pieces, the same ones for the same seed", first,
			repeated, other)
	}
}

func TestDamageRefusesBadInputAndRunningNode(t *testing.T) {
	t.Parallel()
	node, puts := newStoppedNode(t)
	for _, arguments := range [][]string{{}, {"--drop", "50"}, {"--drop", "NaN"}, {"--drop", "1", "--corrupt", "1"}, {"--drop", "1", "--select", "smallest"}} {
		if runDamageCommand(t, node, arguments...) == nil {
			t.Errorf("damage %v succeeded, expected an error", arguments)
		}
	}
	node.Start(t, storagenode.Options{})
	if runDamageCommand(t, node, "--drop", "1") == nil {
		t.Error("damage of a running node succeeded, expected an error")
	}
	if damaged := listUnverifiable(t, node, puts, 0); damaged != nil {
		t.Fatalf("refused commands damaged pieces %v", damaged)
	}
}

func TestBehaviors(t *testing.T) {
	const stalled, delay = "stalled", 100 * time.Millisecond
	for behavior, expected := range map[Behavior][2]string{
		BehaviorCorrupt:      {"wrong bytes", piecerpc.StatusNotFound.String()},
		BehaviorStall:        {stalled, stalled},
		BehaviorStallMissing: {piecerpc.StatusOK.String(), stalled},
		BehaviorError:        {piecerpc.StatusInternal.String(), piecerpc.StatusInternal.String()},
		BehaviorSlow:         {piecerpc.StatusOK.String(), piecerpc.StatusNotFound.String()},
	} {
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			node, puts := newStoppedNode(t)
			wrapHandler, err := NewHandlerWrapper(behavior, delay)
			testcheck.RequireNoError(t, err)
			node.Start(t, storagenode.Options{WrapHandler: wrapHandler})
			for index, put := range []piecerpc.PutItem{puts[0], node.NewPut(t, 1)} {
				timeout := time.Minute
				if expected[index] == stalled {
					timeout = 5 * delay
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				call := piecerpc.Call{Gets: []piecerpc.GetItem{node.NewGet(put)}}
				startedAt := time.Now()
				actual := stalled
				if err := node.SendCall(ctx, &call); !errors.Is(err, piecerpc.ErrTimeout) {
					testcheck.RequireNoError(t, err)
					if actual = call.GetResults[0].Status.String(); call.GetResults[0].Status == piecerpc.StatusOK &&
						!slices.Equal(call.GetResults[0].Data, put.Data) {
						actual = "wrong bytes"
					}
				}
				elapsed := time.Since(startedAt)
				if actual != expected[index] || (behavior == BehaviorSlow && elapsed < delay) {
					t.Errorf("get %d ended as %q after %s, expected %q", index, actual, elapsed, expected[index])
				}
			}
		})
	}
	if _, err := NewHandlerWrapper("honest", 0); err == nil {
		t.Error("an unknown behavior was accepted")
	}
}
