package client

import (
	"io"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

func TestReaderMetersEachDeliveredStripeOnce(t *testing.T) {
	const segmentSize, corruptingCount = 1_200_000, 5
	cluster := startFakeCluster(t, 40)
	cluster.options.SegmentSize = segmentSize
	client := cluster.newClient(t)
	putContent(t, client, "key", makeContent(2*segmentSize))
	cluster.setBehavior(0, corruptingCount, piecetest.Corrupting)
	layout := requireValue(segment.NewLayout(segmentSize))
	recipient := servicereport.Recipient{Account: 7, DeferUntilReceived: func(_ int, record func()) { record() }}
	for consumedSize, bytesPerNode := range map[int]int{
		1:                               layout.ShareSize,
		segment.StripePlaintextSize:     layout.ShareSize,
		segment.StripePlaintextSize + 1: 2 * layout.ShareSize,
		segmentSize + 1:                 layout.PieceLength + layout.ShareSize,
		2 * segmentSize:                 2 * layout.PieceLength,
	} {
		ctx := servicereport.WithRecipient(newTestContext(t), recipient)
		reader := requireValue(client.Get(ctx, testBucket, "key", GetOptions{}))
		requireValue(io.CopyN(io.Discard, reader, int64(consumedSize)))
		testcheck.RequireNoError(t, reader.Close())

		downloads := client.shared.recorder.TakeDownloads()
		var servedSize uint64
		for _, byteCount := range downloads.Served.ByteCounts {
			servedSize += byteCount
		}
		expectedSize := uint64(ids.RequiredPieces * bytesPerNode)
		isBilledExactly := servedSize == expectedSize && downloads.Charged.ByteCounts[0] == expectedSize
		if !isBilledExactly || downloads.Delivered.ByteCounts[0] != uint64(consumedSize) {
			t.Errorf("%d bytes were metered as %v, expected %d billed bytes", consumedSize, downloads, expectedSize)
		}
		if lowestAlias := downloads.Served.Ids[0]; lowestAlias <= corruptingCount {
			t.Errorf("node %d is paid, expected only aliases above %d", lowestAlias, corruptingCount)
		}
	}
}
