package challenge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const testStripeIndex = 2

var testGeometry = merkle.Geometry{PieceLength: 4 * merkle.MaxShareSize, ShareSize: merkle.MaxShareSize}

func encodePieces(seed byte) *[ids.TotalPieces][]byte {
	var pieces [ids.TotalPieces][]byte
	random := rand.NewChaCha8([32]byte{seed})
	for number := range pieces {
		pieces[number] = make([]byte, testGeometry.PieceLength)
		_, _ = random.Read(pieces[number]) // ChaCha8.Read never returns an error.
	}
	erasure.Encode(&pieces)
	return &pieces
}

// testFleet has the holder of each piece number.
type testFleet struct {
	nodes [ids.TotalPieces]*piecetest.Node
	table *fleet.Table
	keys  *order.Keyring
}

func (cluster *testFleet) GetView() (fleet.View, <-chan struct{}) {
	return fleet.View{Nodes: cluster.table}, nil
}

func startFleet(t *testing.T) *testFleet {
	cluster := &testFleet{keys: order.NewKeyring(order.RootKey{})}
	var rows []fleet.Node
	for number := range cluster.nodes {
		node := piecetest.StartNode(t, piecetest.Config{Keys: cluster.keys})
		cluster.nodes[number] = node
		rows = append(rows, fleet.Node{Alias: ids.NodeAlias(number) + 1, ID: node.ID, Address: node.Address})
	}
	cluster.table = new(fleet.Table).WithChanges(1, rows)
	return cluster
}

// uploadPieces commits to pieces, stores the first storedCount, and returns a stripe with all holders.
func (cluster *testFleet) uploadPieces(pieces *[ids.TotalPieces][]byte, storedCount int) *Stripe {
	var roots merkle.PieceRoots
	for number, data := range pieces {
		roots[number] = merkle.HashPiece(testGeometry, ids.PieceNumber(number), data)
	}
	var tree merkle.SegmentTree
	stripe := &Stripe{Root: tree.Build(&roots), Geometry: testGeometry, Index: testStripeIndex}
	for number := range ids.PieceNumber(ids.TotalPieces) {
		stripe.Holders = append(stripe.Holders, Holder{Alias: ids.NodeAlias(number) + 1, Number: number})
		if int(number) < storedCount {
			cluster.nodes[number].StorePiece(ids.PieceID{Number: number}, pieces[number], tree.AppendPath(nil, number))
		}
	}
	return stripe
}

func (cluster *testFleet) auditStripe(t *testing.T, stripe *Stripe) Result {
	pool := piecerpc.NewPool(piecerpc.PoolConfig{DialTimeout: time.Minute})
	defer pool.Close()
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{Pool: pool})
	auditor := Auditor{Fleet: cluster, Scheduler: scheduler, Keys: cluster.keys}
	return auditor.AuditStripe(t.Context(), stripe, 0)
}

// requireBlame checks that exactly the first failedCount holders fail.
func requireBlame(t *testing.T, result Result, failedCount int, isInconsistent bool) {
	t.Helper()
	expected := slices.Concat(
		slices.Repeat([]reputation.Outcome{reputation.OutcomeInvalidProof}, failedCount),
		slices.Repeat([]reputation.Outcome{reputation.OutcomePassed}, len(result.Outcomes)-failedCount))
	if !slices.Equal(result.Outcomes, expected) || result.Inconsistent != isInconsistent {
		t.Fatalf("result is %+v, expected %d failures and inconsistent=%t", result, failedCount, isInconsistent)
	}
}

// Colluding nodes answer with the shares of another codeword. From 55 of 80 on, the
// decoder takes their codeword for the true one.
func TestColludingNodesCannotFrameHonestOnes(t *testing.T) {
	cluster := startFleet(t)
	for colludingCount, expectedLocated := range map[int]int{0: 0, 1: 1, 25: 25, 40: 0, 60: 20, 79: 1} {
		t.Run(fmt.Sprint(colludingCount), func(t *testing.T) {
			stripe := cluster.uploadPieces(encodePieces(1), ids.TotalPieces)
			cluster.uploadPieces(encodePieces(2), colludingCount)
			result := cluster.auditStripe(t, stripe)
			requireBlame(t, result, colludingCount, false)
			if len(result.WrongShares) != expectedLocated {
				t.Fatalf("located %v, expected %d shares", result.WrongShares, expectedLocated)
			}
		})
	}
}

// An uploader commits to pieces that are not one codeword.
func TestInconsistentUploadBlamesNoNode(t *testing.T) {
	cluster := startFleet(t)
	for _, wrongCount := range []int{1, 25, 40} {
		pieces := encodePieces(1)
		copy(pieces[ids.TotalPieces-wrongCount:], encodePieces(2)[ids.TotalPieces-wrongCount:])
		stripe := cluster.uploadPieces(pieces, ids.TotalPieces)
		cluster.nodes[0].SetBehavior(piecetest.Honest)
		requireBlame(t, cluster.auditStripe(t, stripe), 0, true)
		cluster.nodes[0].SetBehavior(piecetest.Corrupting)
		requireBlame(t, cluster.auditStripe(t, stripe), 1, true)
	}
}

func TestShareOfAnotherStripeOrPieceFails(t *testing.T) {
	cluster := startFleet(t)
	stripe := cluster.uploadPieces(encodePieces(1), 2)
	stripe.Holders = stripe.Holders[:1]
	requireBlame(t, cluster.auditStripe(t, stripe), 0, false)
	own, _ := cluster.nodes[0].LoadPiece(ids.PieceID{})
	other, _ := cluster.nodes[1].LoadPiece(ids.PieceID{Number: 1})
	cluster.nodes[0].StorePiece(ids.PieceID{}, other.Data, other.Path)
	requireBlame(t, cluster.auditStripe(t, stripe), 1, false)
	rotated := slices.Concat(own.Data[merkle.MaxShareSize:], own.Data[:merkle.MaxShareSize])
	cluster.nodes[0].StorePiece(ids.PieceID{}, rotated, own.Path)
	requireBlame(t, cluster.auditStripe(t, stripe), 1, false)
}

func TestOnlyDefiniteAnswersAreFailures(t *testing.T) {
	stripe := &Stripe{Geometry: testGeometry, Holders: []Holder{{}}}
	for outcome, expected := range map[transfer.Outcome]reputation.Outcome{
		transfer.OutcomeMissing:    reputation.OutcomeNotFound,
		transfer.OutcomeCorrupt:    reputation.OutcomeInvalidProof,
		transfer.OutcomeRejected:   reputation.OutcomeUnanswered,
		transfer.OutcomeBusy:       reputation.OutcomeUnanswered,
		transfer.OutcomeUnanswered: reputation.OutcomeUnanswered,
		transfer.OutcomeLocal:      reputation.OutcomeVoid,
	} {
		if actual := evaluateStripe(stripe, []answer{{outcome: outcome}}).Outcomes[0]; actual != expected {
			t.Errorf("transfer outcome %d gives %s, expected %s", outcome, actual, expected)
		}
	}
}

func TestChallengeOfARangeIsPassedOnlyByItsHolders(t *testing.T) {
	const storedCount = 20
	cluster := startFleet(t)
	stripe := cluster.uploadPieces(encodePieces(1), storedCount)
	stripe.ExtraCount = 1
	expected := slices.Concat(
		slices.Repeat([]reputation.Outcome{reputation.OutcomePassed}, storedCount),
		slices.Repeat([]reputation.Outcome{reputation.OutcomeNotFound}, ids.TotalPieces-storedCount))
	if actual := cluster.auditStripe(t, stripe).Outcomes; !slices.Equal(actual, expected) {
		t.Errorf("outcomes are %v, expected %v", actual, expected)
	}
}
