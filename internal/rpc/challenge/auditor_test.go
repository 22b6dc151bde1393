package challenge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/coding/erasure"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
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

// uploadPieces commits to pieces, and returns a stripe and its holders' honest answers.
func uploadPieces(t testing.TB, pieces *[ids.TotalPieces][]byte) (*Stripe, []Answer) {
	var roots merkle.PieceRoots
	for number, data := range pieces {
		roots[number] = merkle.HashPiece(testGeometry, ids.PieceNumber(number), data)
	}
	var tree merkle.SegmentTree
	stripe := &Stripe{Root: tree.Build(&roots), Geometry: testGeometry, Index: testStripeIndex}
	stripes := merkle.StripeRange{First: testStripeIndex, Count: 1}
	offset, length := testGeometry.GetByteRange(stripes)
	var answers []Answer
	for number := range ids.PieceNumber(ids.TotalPieces) {
		leaves := merkle.AppendLeaves(nil, testGeometry, number, pieces[number])
		proof, err := merkle.AppendProof(nil, testGeometry, stripes, leaves, tree.AppendPath(nil, number))
		if err != nil {
			t.Fatal(err)
		}
		stripe.Holders = append(stripe.Holders, Holder{Alias: ids.NodeAlias(number) + 1, Number: number})
		answers = append(
			answers,
			Answer{
				GetResult: piecerpc.GetResult{
					Status: piecerpc.StatusOK,
					Data:   pieces[number][offset : offset+length],
					Proof:  proof,
				},
			},
		)
	}
	return stripe, answers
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
	for colludingCount, expectedLocated := range map[int]int{0: 0, 1: 1, 25: 25, 40: 0, 60: 20, 79: 1} {
		t.Run(fmt.Sprint(colludingCount), func(t *testing.T) {
			stripe, answers := uploadPieces(t, encodePieces(1))
			_, forged := uploadPieces(t, encodePieces(2))
			copy(answers, forged[:colludingCount])
			result := judgeStripe(stripe, answers)
			requireBlame(t, result, colludingCount, false)
			if len(result.WrongShares) != expectedLocated {
				t.Fatalf("located %v, expected %d shares", result.WrongShares, expectedLocated)
			}
		})
	}
}

// An uploader commits to pieces that are not one codeword.
func TestInconsistentUploadBlamesNoNode(t *testing.T) {
	for _, wrongCount := range []int{1, 25, 40} {
		pieces := encodePieces(1)
		copy(pieces[ids.TotalPieces-wrongCount:], encodePieces(2)[ids.TotalPieces-wrongCount:])
		stripe, answers := uploadPieces(t, pieces)
		requireBlame(t, judgeStripe(stripe, answers), 0, true)
		answers[0].Data = answers[0].Data[1:]
		requireBlame(t, judgeStripe(stripe, answers), 1, true)
	}
}

func TestShareOfAnotherStripeOrPieceFails(t *testing.T) {
	stripe, answers := uploadPieces(t, encodePieces(1))
	stripe.Holders = stripe.Holders[:1]
	requireBlame(t, judgeStripe(stripe, answers[:1]), 0, false)
	requireBlame(t, judgeStripe(stripe, answers[1:2]), 1, false)
	stripe.Index++
	requireBlame(t, judgeStripe(stripe, answers[:1]), 1, false)
}

func TestOnlyDefiniteAnswersAreFailures(t *testing.T) {
	stripe := &Stripe{Geometry: testGeometry, Holders: []Holder{{}}}
	for _, test := range []struct {
		status   piecerpc.Status
		err      error
		expected reputation.Outcome
	}{
		{status: piecerpc.StatusNotFound, expected: reputation.OutcomeNotFound},
		{status: piecerpc.StatusCorrupt, expected: reputation.OutcomeInvalidProof},
		{status: piecerpc.StatusInvalidOrder, expected: reputation.OutcomeUnanswered},
		{status: piecerpc.StatusExpiredOrder, expected: reputation.OutcomeUnanswered},
		{status: piecerpc.StatusInternal, expected: reputation.OutcomeUnanswered},
		{err: piecerpc.ErrConnectionLost, expected: reputation.OutcomeUnanswered},
		{err: piecerpc.ErrProtocol, expected: reputation.OutcomeUnanswered},
		{err: piecerpc.ErrLocal, expected: reputation.OutcomeVoid},
	} {
		result := judgeStripe(stripe, []Answer{{GetResult: piecerpc.GetResult{Status: test.status}, Err: test.err}})
		if result.Outcomes[0] != test.expected {
			t.Errorf("status %q, error %v: outcome is %s, expected %s", test.status, test.err, result.Outcomes[0], test.expected)
		}
	}
}

func BenchmarkJudgeStripe(b *testing.B) {
	stripe, answers := uploadPieces(b, encodePieces(1))
	for b.Loop() {
		judgeStripe(stripe, answers)
	}
}
