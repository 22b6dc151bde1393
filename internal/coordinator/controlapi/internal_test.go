package controlapi

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/proto/controlpb"
)

func TestQuotaRefusesOnlyUploads(t *testing.T) {
	identity := Identity{Account: &controlpb.Account{QuotaBytes: 100, UsedBytes: 100}, Key: &controlpb.AccessKey{}}
	for access, expected := range map[Access]error{AccessRead: nil, AccessWrite: nil, AccessUpload: controlerror.ErrQuotaExceeded} {
		if err := identity.checkAccess("photos", access); !errors.Is(err, expected) {
			t.Errorf("access %d returned %v, expected %v", access, err, expected)
		}
	}
}

func TestKeyedLimiterDeletesIdleKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter keyedLimiter[int]
		for key := range 10 * minSweepSize {
			limiter.takeToken(key, rateLimit{perSecond: 1, burst: 1})
			if limiter.hasToken(key) || len(limiter.limiters) > minSweepSize {
				t.Fatalf("key %d has a token: %t; limiter has %d keys",
					key, limiter.hasToken(key), len(limiter.limiters))
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func FuzzParsePieceIDs(f *testing.F) {
	f.Add(make([]byte, 2*piecelist.PieceIDSize))
	f.Add([]byte("0123456789abcdefg"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		pieces, err := parsePieceIDs(encoded, 16)
		isValidSize := len(encoded)%piecelist.PieceIDSize == 0 && len(encoded) <= maxDamagedPieces*piecelist.PieceIDSize
		if (err == nil) != isValidSize {
			t.Fatalf("%d bytes returned %v, expected an error only for an invalid size", len(encoded), err)
		}
		if err != nil {
			return
		}
		var expected []ids.PieceID
		for _, piece := range piecelist.ParsePieceIDs(encoded) {
			if piece.Number < ids.TotalPieces && piece.Segment.Shard() < 16 {
				expected = append(expected, piece)
			}
		}
		if !slices.Equal(pieces, expected) {
			t.Fatalf("%d bytes gave pieces %v, expected the valid ones, %v", len(encoded), pieces, expected)
		}
	})
}
