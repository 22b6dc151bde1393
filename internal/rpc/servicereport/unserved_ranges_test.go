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
		{16, true, true, []merkle.StripeRange{firstRange}, false},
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

func TestOwnersUnservedReadDoesNotDisplaceACustomersRange(t *testing.T) {
	const alias = 7
	customerRange := merkle.StripeRange{First: 16, Count: 16}
	recorder := &Recorder{}
	recorder.RecordRead(alias, Read{Result: Busy, Stripes: customerRange})
	recorder.RecordRead(alias, Read{Result: Busy, Stripes: merkle.StripeRange{First: 32, Count: 32}})
	readPiece := func(_ context.Context, challenge *auditpb.PieceChallenge) (*auditpb.PieceChallengeResult, error) {
		if int(challenge.FirstStripe) == customerRange.First {
			return &auditpb.PieceChallengeResult{RequestedBytes: 1}, nil
		}
		return &auditpb.PieceChallengeResult{RequestedBytes: 1, VerifiedBytes: 1}, nil
	}
	reporter := NewReporter(Config{Recorder: recorder, ReadPiece: readPiece})
	bug := testcheck.KnownBug{Name: "service-2", Symptom: errors.New("the extended challenge is served")}
	testcheck.ExpectFailure(t, bug, func() error {
		result, err := reporter.readChallengedRanges(t.Context(), &auditpb.PieceChallenge{
			Alias: alias, IsExtended: true, StripeCount: 16,
			PieceSize: 70 * merkle.MaxShareSize, ShareSize: merkle.MaxShareSize,
		})
		if err == nil && result.VerifiedBytes == result.RequestedBytes {
			return bug.Symptom
		}
		return err
	})
}
