package repair_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// lossRecorder implements repair.LossReporter.
type lossRecorder struct {
	mutex      sync.Mutex
	challenges []reputation.Challenge
	// onFlush, if not nil, is set before a worker starts.
	onFlush func([]reputation.Challenge)
}

func (recorder *lossRecorder) ReportLoss(_ ids.NodeAlias, challenge reputation.Challenge) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.challenges = append(recorder.challenges, challenge)
}

func (recorder *lossRecorder) Flush(context.Context) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	if recorder.onFlush != nil {
		recorder.onFlush(recorder.challenges)
	}
	recorder.challenges = nil
}

func TestWrongRangeIsReportedBeforeItsPieceIsStoredAgain(t *testing.T) {
	const holderCount, corruptCount = 35, 6
	cluster := startCluster(t, holderCount+1, 0)
	cluster.addSegments(1, 5<<20, holderCount)
	uploaded := cluster.uploads[0]
	stored := cluster.readSegment(uploaded.id)
	for alias := range ids.NodeAlias(corruptCount) {
		number, _ := stored.FindSlot(alias + 1)
		piece, _ := cluster.nodes[alias+1].LoadPiece(ids.PieceID{Segment: stored.ID, Number: number})
		piece.Data[len(piece.Data)-1] ^= 1
	}
	reported := make(chan reputation.Challenge, ids.TotalPieces)
	cluster.losses.onFlush = func(challenges []reputation.Challenge) {
		for _, challenge := range challenges {
			piece, _ := cluster.nodes[stored.Slots[challenge.Piece.Number].Alias].LoadPiece(challenge.Piece)
			if bytes.Equal(piece.Data, uploaded.encoded.Pieces[challenge.Piece.Number].Data) {
				t.Errorf("piece %s is intact at its report, expected it to be corrupt", challenge.Piece)
			}
			reported <- challenge
		}
	}
	cluster.startWorker()
	cluster.waitUntil("a loss is reported", func(totals) bool { return len(reported) > 0 })
	challenge := <-reported
	lastStripe := uint32(uploaded.encoded.Layout.GetStripeCount() - 1)
	if challenge.StripeIndex != transfer.RangeStripeCount ||
		challenge.StripeIndex+challenge.ExtraStripeCount != lastStripe {
		t.Errorf("challenge is %+v, expected stripes %d to %d", challenge, transfer.RangeStripeCount, lastStripe)
	}
	cluster.waitUntil("the piece is stored again", func(totals) bool {
		return !cluster.readSegment(uploaded.id).Slots[challenge.Piece.Number].Lost
	})
}

// A proof clears an audit failure only in the generation that has failed.
func TestLostSlotChangesGenerationOnceItsHolderWasSentThePiece(t *testing.T) {
	for name, preventReplacement := range map[string]func(*testCluster){
		"suspension before the commit": func(cluster *testCluster) {
			cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
				request.Results[0].ResentSlots = nil // As from a worker of v0.4.0.
				if cluster.nodes[1].PutCount.Load() > 0 {
					cluster.setFacts(1, fleet.Suspended)
					view, _ := cluster.GetView()
					request.FleetEpoch = uint64(view.Nodes.GetEpoch())
				}
				return nil
			})
		},
		"no receipt": func(cluster *testCluster) { cluster.setBehavior(1, 1, piecetest.Failing) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, id, number := startClusterWithLostSlot(t)
			preventReplacement(cluster)
			cluster.startWorker()
			cluster.waitUntil("a new generation", func(totals) bool {
				return cluster.readSegment(id).Slots[number].Generation > 0
			})
			if slot := cluster.readSegment(id).Slots[number]; !slot.Lost || slot.Alias != 1 {
				t.Fatalf("slot is %+v, expected a lost one of node 1", slot)
			}
		})
	}
}

// The worker's commits end with its first write, as in a crash.
func TestLostSlotChangesGenerationBeforeItsHolderIsSentThePiece(t *testing.T) {
	cluster, id, number := startClusterWithLostSlot(t)
	cluster.setCommitHook(func(ctx context.Context, _ *repairpb.CommitResultsRequest) error {
		if cluster.nodes[1].PutCount.Load() > 0 {
			<-ctx.Done()
		}
		return ctx.Err()
	})
	stopWorker := cluster.startWorker()
	cluster.waitUntil("a write to the holder", func(totals) bool { return cluster.nodes[1].PutCount.Load() > 0 })
	stopWorker()
	if slot, expected := cluster.readSegment(id).Slots[number], (record.Slot{Alias: 1, Lost: true, Generation: 1}); slot != expected {
		t.Fatalf("slot is %+v, expected %+v", slot, expected)
	}
}

// Below feature.Version5, a shard ignores the slots that a worker lists in advance.
func TestLostPieceIsStoredOnItsHolderIfTheShardIgnoresResentSlots(t *testing.T) {
	cluster, id, number := startClusterWithLostSlot(t)
	cluster.setCommitHook(func(_ context.Context, request *repairpb.CommitResultsRequest) error {
		request.Results[0].ResentSlots = nil
		return nil
	})
	cluster.startWorker()
	cluster.waitUntil("the piece is stored again", func(totals) bool { return !cluster.readSegment(id).Slots[number].Lost })
	if putCount := cluster.nodes[1].PutCount.Load(); putCount != 1 {
		t.Fatalf("the holder has received %d writes, expected 1", putCount)
	}
}

// startClusterWithLostSlot returns a fleet without spare nodes, and the slot of node 1 in its only segment.
func startClusterWithLostSlot(t *testing.T) (*testCluster, ids.SegmentID, ids.PieceNumber) {
	const holderCount = 35
	cluster := startCluster(t, holderCount, 0)
	cluster.addSegments(1, 1000, holderCount)
	stored := cluster.readSegment(cluster.uploads[0].id)
	number, _ := stored.FindSlot(1)
	loss := metadata.SegmentChange{Segment: stored.ID, MarkLost: []metadata.SlotRef{metadata.NewSlotRef(stored, number)}}
	group := cluster.groups.GetGroup(stored.ID.Shard().Group())
	_, err := metadata.ChangeSegments(t.Context(), group, metadata.ChangeBatch{Segments: []metadata.SegmentChange{loss}})
	testcheck.RequireNoError(t, err)
	return cluster, stored.ID, number
}
