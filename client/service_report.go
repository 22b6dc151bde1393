package client

import (
	"context"
	"sync"

	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
)

func (shared *sharedState) newServiceReporter() *servicereport.Reporter {
	return servicereport.NewReporter(servicereport.Config{
		Recorder:  shared.recorder,
		Send:      servicereport.NewSendFunc(shared.router),
		ReadPiece: challenge.PieceReader{Scheduler: shared.scheduler}.ReadPiece,
		Logger:    shared.options.Logger,
	})
}

// ReportService tells the coordinators how the nodes serve this process, and reads the
// pieces that they ask it to, until ctx ends. It needs a gateway's Options.Certificate, is
// called once, and must return before Close.
func (client *Client) ReportService(ctx context.Context) {
	var reporters sync.WaitGroup
	defer reporters.Wait()
	reporters.Go(func() { client.shared.customerLoad.Run(ctx, client.shared.router) })
	client.shared.reporter.Run(ctx)
}

// IsIsolated reports whether the coordinators last told ReportService that most nodes fail
// this process.
func (client *Client) IsIsolated() bool { return client.shared.reporter.IsIsolated() }

// recordDelivery meters length bytes of head at the reader's position. A stripe counts once, with its
// first delivered byte, so read-ahead, hedges and repeated fetches are neither charged nor paid.
func (reader *Reader) recordDelivery(head *window, length int) {
	delivery := servicereport.Delivery{PlaintextBytes: length}
	start := max(reader.position, reader.chargedEnd)
	if end := reader.position + int64(length); start < end {
		remote := head.segment
		stripes := remote.layout.FindStripes(int(start-remote.offset), int(end-start))
		_, delivery.BytesPerNode = remote.layout.GetByteRange(stripes)
		delivery.Nodes = head.nodes[:]
		chargedOffset, chargedLength := remote.layout.GetPlaintextRange(stripes)
		reader.chargedEnd = remote.offset + int64(chargedOffset+chargedLength)
	}
	reader.client.shared.recorder.RecordDelivery(reader.ctx, delivery)
}
