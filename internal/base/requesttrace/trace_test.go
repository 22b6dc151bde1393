package requesttrace

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestConcurrentSpansCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trace Trace
		ctx := WithTrace(t.Context(), &trace)
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() {
				defer BeginSpan(ctx, Metadata).End()
				time.Sleep(time.Second)
			})
		}
		calls.Wait()
		RecordPeer(ctx, Metadata, time.Second, slog.Int("shard", 7))
		BeginSpan(ctx, ReadPieces) // It is still open at the end.
		time.Sleep(3 * time.Second)
		RecordPeer(ctx, ReadPieces, 2*time.Second, slog.String("node", "slow"))
		RecordPeer(ctx, ReadPieces, time.Second, slog.String("node", "fast"))

		const expected = "[slowest_stage=read_pieces node=slow peer_ms=2000 stage_ms=[metadata=1000 read_pieces=3000]]"
		if actual := fmt.Sprint(trace.AppendAttributes(nil)); actual != expected {
			t.Errorf("attributes are %s, expected %s", actual, expected)
		}
	})
}
