package objectapi

import (
	"fmt"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// The commits of a gateway never have a receipt of the node. Those that omit a slow node look the same.
func TestNodeThatFailsEveryPutStopsReceivingUploads(t *testing.T) {
	const failedPutLimit = 100
	f := newFixture(t, 140)
	faultyAlias := f.beginSegment().GetOrders().GetAliases()[0]
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "K42", ExpectedError: errStillSelected}, func() error {
		failedCount := 0
		for range 10 * failedPutLimit {
			uploaded := f.storePieces(f.beginSegment(), 0, ids.TotalPieces)
			receipts := uploaded.Receipts
			if index := slices.Index(receipts.Aliases, faultyAlias); index >= 0 {
				if failedCount == failedPutLimit {
					return fmt.Errorf("after %d failed puts: %w", failedCount, errStillSelected)
				}
				failedCount++
				receipts.Aliases = slices.Delete(receipts.Aliases, index, index+1)
				receipts.PieceNumbers = slices.Delete(receipts.PieceNumbers, index, index+1)
				receipts.KeyVersions = slices.Delete(receipts.KeyVersions, index, index+1)
				receipts.Macs = slices.Delete(receipts.Macs, index*order.MACSize, (index+1)*order.MACSize)
			}
			if _, err := f.CommitObject(newGatewayContext(t), newCommit(uploaded)); err != nil {
				return err
			}
		}
		return nil
	})
}
