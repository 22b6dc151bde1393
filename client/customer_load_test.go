package client

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/nodeload"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

func TestUploadThatWaitsForItsRateLimitIsNoLatencySample(t *testing.T) {
	runInVirtualTime(t, ids.TotalPieces, func(t *testing.T, cluster *fakeCluster) {
		client := cluster.newClient(t)
		meter := &client.shared.customerLoad
		for range 3000 {
			meter.RecordTransfer(nodeload.Write, smallObjectSize, 10*time.Millisecond)
			time.Sleep(10 * time.Millisecond)
		}
		for refusalCount, expectedSampleCount := range map[int]uint32{0: 1, 3: 0} {
			meter.TakeReport()
			cluster.runLocked(func() {
				cluster.admitRequest = func(request any) error {
					if _, isCommit := request.(*pb.CommitObjectRequest); isCommit && refusalCount > 0 {
						refusalCount--
						return ErrRateLimited
					}
					return nil
				}
			})
			putContent(t, client, "key", makeContent(smallObjectSize))
			if report := meter.TakeReport(); report.GetSampleCount() != expectedSampleCount || report.GetNodeSeconds() == 0 {
				t.Errorf("the report is %v, expected a load and %d samples", report, expectedSampleCount)
			}
		}
	})
}
