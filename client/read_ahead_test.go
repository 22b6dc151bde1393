package client

import (
	"io"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
)

func TestDownloadOutlastsAnOutageThatOnlyItsReadAheadMet(t *testing.T) {
	const nodeCount, segmentSize, segmentCount = ids.MinimumCommitPieces, 100_000, 8
	runInVirtualTime(t, nodeCount, func(t *testing.T, cluster *fakeCluster) {
		cluster.options.SegmentSize = segmentSize
		client := cluster.newClient(t)
		putContent(t, client, "key", makeContent(segmentCount*segmentSize))
		reader := requireValue(client.Get(t.Context(), testBucket, "key", GetOptions{}))
		defer reader.Close()

		// The first window is loaded, so these reads succeed and only start the read-ahead.
		cluster.setBehavior(0, nodeCount, piecetest.Failing)
		for range 2 {
			requireValue(reader.Read(make([]byte, 1)))
		}
		time.Sleep(3 * time.Second)
		cluster.setBehavior(0, nodeCount, piecetest.Honest)

		requireValue(io.Copy(io.Discard, reader))
	})
}
