package servicereport

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestExtendedChallengeRepeatsAnUnservedRangeUntilItIsServed(t *testing.T) {
	const alias = 7
	firstRange := merkle.StripeRange{Count: 16}
	secondRange := merkle.StripeRange{First: 16, Count: 16}
	recorder := &Recorder{}
	recorder.RecordRead(alias, Read{Result: Busy, Stripes: secondRange})
	recorder.RecordRead(alias, Read{Result: Unserved, Stripes: merkle.StripeRange{Count: 1}})
	recorder.RecordRead(alias, Read{Result: Served, Stripes: firstRange})
	for index, step := range []struct {
		pieceStripeCount   uint32
		isExtended, isBusy bool
		expectedRanges     []merkle.StripeRange
		expectsFailure     bool
	}{
		{70, false, true, []merkle.StripeRange{firstRange}, false},
		{16, true, true, []merkle.StripeRange{firstRange, {Count: 1}}, false},
		{20, true, true, []merkle.StripeRange{firstRange, {First: 16, Count: 4}}, true},
		{70, true, true, []merkle.StripeRange{firstRange, secondRange}, true},
		{70, true, false, []merkle.StripeRange{firstRange, secondRange}, false},
		{70, true, false, []merkle.StripeRange{firstRange}, false},
	} {
		var ranges []merkle.StripeRange
		readPiece := func(_ context.Context, challenge *auditpb.PieceChallenge) (*auditpb.PieceChallengeResult, error) {
			stripes := merkle.StripeRange{First: int(challenge.FirstStripe), Count: int(challenge.StripeCount)}
			ranges = append(ranges, stripes)
			result := &auditpb.PieceChallengeResult{RequestedBytes: uint64(stripes.Count * merkle.MaxShareSize)}
			if !step.isBusy || stripes.First != secondRange.First {
				result.VerifiedBytes = result.RequestedBytes
			}
			return result, nil
		}
		reporter := NewReporter(Config{Recorder: recorder, ReadPiece: readPiece})
		reporter.executeChallenge(t.Context(), &auditpb.PieceChallenge{
			Alias: alias, IsExtended: step.isExtended, StripeCount: uint32(firstRange.Count),
			PieceSize: step.pieceStripeCount * merkle.MaxShareSize, ShareSize: merkle.MaxShareSize,
		})
		result := reporter.takeResults()[0]
		isFailure := result.VerifiedBytes < result.RequestedBytes
		if isFailure != step.expectsFailure || !slices.Equal(ranges, step.expectedRanges) {
			t.Fatalf("challenge %d read %v and failure is %t, expected %v and %t",
				index, ranges, isFailure, step.expectedRanges, step.expectsFailure)
		}
	}
}

const testAlias = 7

// runExtendedChallenge challenges a piece of merkle.MaxStripeCount stripes, whose holder stalls only stalledRange.
func runExtendedChallenge(t *testing.T, recorder *Recorder, stalledRange merkle.StripeRange) (isServed bool, readCount int) {
	readPiece := func(_ context.Context, challenge *auditpb.PieceChallenge) (*auditpb.PieceChallengeResult, error) {
		readCount++
		if stalledRange == (merkle.StripeRange{First: int(challenge.FirstStripe), Count: int(challenge.StripeCount)}) {
			return &auditpb.PieceChallengeResult{RequestedBytes: 1}, nil
		}
		return &auditpb.PieceChallengeResult{RequestedBytes: 1, VerifiedBytes: 1}, nil
	}
	reporter := NewReporter(Config{Recorder: recorder, ReadPiece: readPiece})
	result, err := reporter.readChallengedRanges(t.Context(), &auditpb.PieceChallenge{
		Alias: testAlias, IsExtended: true, StripeCount: 16, PieceSize: merkle.MaxPieceLength, ShareSize: merkle.MaxShareSize,
	})
	testcheck.RequireNoError(t, err)
	return result.VerifiedBytes == result.RequestedBytes, readCount
}

func recordBusyRead(recorder *Recorder, stripes merkle.StripeRange) {
	recorder.RecordRead(testAlias, Read{Result: Busy, Stripes: stripes, EndsPiece: stripes.GetEnd() == merkle.MaxStripeCount})
}

// recordEveryBusyRead records each range that a download can request, except omittedRange.
func recordEveryBusyRead(recorder *Recorder, omittedRange merkle.StripeRange) {
	for first := range merkle.MaxStripeCount {
		for count := 1; count <= min(32, merkle.MaxStripeCount-first); count++ {
			if stripes := (merkle.StripeRange{First: first, Count: count}); stripes != omittedRange {
				recordBusyRead(recorder, stripes)
			}
		}
	}
}

// maxQueueLength is that of a node that has left every range unserved.
const maxQueueLength = 21

// countFailuresAmongDecoys runs maxQueueLength+1 challenges, each after the customer's and the owner's unserved reads.
func countFailuresAmongDecoys(t *testing.T, customerRange merkle.StripeRange) (failureCount int) {
	recorder := &Recorder{}
	recordEveryBusyRead(recorder, customerRange)
	for range maxQueueLength + 1 {
		recordBusyRead(recorder, customerRange)
		recordEveryBusyRead(recorder, customerRange)
		if isServed, _ := runExtendedChallenge(t, recorder, customerRange); !isServed {
			failureCount++
		}
	}
	return failureCount
}

func TestOwnersUnservedReadsDoNotConcealARangeOfAWholeDownload(t *testing.T) {
	customerRanges := []merkle.StripeRange{{First: 16, Count: 16}}
	for first := 0; first < merkle.MaxStripeCount; first += 32 {
		customerRanges = append(customerRanges, merkle.StripeRange{First: first, Count: min(32, merkle.MaxStripeCount-first)})
	}
	for _, customerRange := range customerRanges {
		if failureCount := countFailuresAmongDecoys(t, customerRange); failureCount < 2 {
			t.Errorf("with the stalled range %v, %d challenges failed, expected at least 2", customerRange, failureCount)
		}
	}
}

func TestOwnersUnservedReadsDoNotConcealTheEdgeOfAPartialDownload(t *testing.T) {
	bug := testcheck.KnownBug{Name: "service-2", ExpectedError: errors.New("every extended challenge is served")}
	testcheck.ExpectFailure(t, bug, func() error {
		if countFailuresAmongDecoys(t, merkle.StripeRange{First: 70, Count: 10}) == 0 {
			return bug.ExpectedError
		}
		return nil
	})
}

func TestOverloadedNodeGetsOneRepetitionPerChallengeUntilItsQueueIsEmpty(t *testing.T) {
	recorder := &Recorder{}
	recordEveryBusyRead(recorder, merkle.StripeRange{})
	for index := range maxQueueLength + 1 {
		maxReadCount := 2
		if index == maxQueueLength {
			maxReadCount = 1
		}
		if isServed, readCount := runExtendedChallenge(t, recorder, merkle.StripeRange{}); !isServed || readCount > maxReadCount {
			t.Fatalf("challenge %d made %d reads and served is %t, expected at most %d and true",
				index, readCount, isServed, maxReadCount)
		}
	}
}
