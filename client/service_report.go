package client

import (
	"context"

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
func (client *Client) ReportService(ctx context.Context) { client.shared.reporter.Run(ctx) }

// IsIsolated reports whether the coordinators last told ReportService that most nodes fail
// this process.
func (client *Client) IsIsolated() bool { return client.shared.reporter.IsIsolated() }
