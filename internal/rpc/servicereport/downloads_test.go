package servicereport

import (
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func BenchmarkRecordDelivery(b *testing.B) {
	recorder := &Recorder{}
	ctx := WithRecipient(b.Context(), Recipient{Account: 1, DeferUntilReceived: func(_ int, record func()) {
		record()
	}})
	b.RunParallel(func(iterations *testing.PB) {
		var nodes [ids.RequiredPieces]ids.NodeAlias
		for iterations.Next() {
			for index := range nodes {
				nodes[index] = rand.N[ids.NodeAlias](20_000)
			}
			recorder.RecordDelivery(ctx, Delivery{PlaintextBytes: 1, BytesPerNode: 4096, Nodes: nodes[:]})
		}
	})
}
