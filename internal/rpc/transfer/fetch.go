package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
)

// ErrSourcesExhausted is returned when so many holders have failed that fewer than 29 remain.
var ErrSourcesExhausted = errors.New("too few readable pieces")

// BadPiece is a piece that its holder lacked or returned corrupt.
type BadPiece struct {
	Number ids.PieceNumber
	Alias  uint32
}

// Fetch is a download's read of one stripe range.
type Fetch struct {
	// Nodes served the ranges that Decode has used.
	Nodes [ids.RequiredPieces]ids.NodeAlias

	source  *Source
	session *Session
	read    Read
}

// StartFetch requests stripes, which are needed in slack from now. plannedEnd is that of Read. The caller must call
// Decode once.
func (source *Source) StartFetch(stripes merkle.StripeRange, plannedEnd int, slack time.Duration) *Fetch {
	config := SessionConfig{Slack: slack, IsCustomer: true, IsRetry: source.isRetry}
	fetch := &Fetch{
		source:  source,
		session: source.engine.scheduler.NewSession(config),
		read: Read{
			Segment:       &source.segment,
			Stripes:       stripes,
			PlannedEnd:    plannedEnd,
			Holders:       source.holders,
			RequiredCount: ids.RequiredPieces,
		},
	}
	fetch.session.AddReads(&fetch.read)
	return fetch
}

// Decode waits for the ranges, and appends their plaintext to the result of getBuffer, which it calls only
// then. It also returns, with or without an error, the bad pieces that the Source had not reported before.
// The errors are ErrSourcesExhausted, segment.ErrAuthentication and that of ctx.
func (fetch *Fetch) Decode(ctx context.Context, getBuffer func() []byte) ([]byte, []BadPiece, error) {
	source := fetch.source
	span := requesttrace.BeginSpan(ctx, requesttrace.ReadPieces)
	_, err := fetch.session.Wait(ctx)
	span.End()
	fetch.session.Close()
	fetch.session.traceSlowestHolder(ctx)
	defer fetch.read.Release()
	badPieces := source.takeBadPieces(fetch.read.Failures)
	if err != nil {
		return nil, badPieces, err
	}
	if !fetch.read.IsComplete() {
		return nil, badPieces, fetch.newExhaustionError()
	}
	var ranges segment.Ranges
	for index := range fetch.read.Ranges {
		ranges[fetch.read.Ranges[index].Number] = fetch.read.Ranges[index].Data
	}
	for index := range fetch.Nodes {
		fetch.Nodes[index] = fetch.read.Ranges[index].call.node.Alias
	}
	plaintext, err := segment.Decode(getBuffer(), source.key, source.ID, source.Layout, fetch.read.Stripes, &ranges)
	return plaintext, badPieces, err
}

func (fetch *Fetch) newExhaustionError() error {
	read := &fetch.read
	err := fmt.Errorf(
		"%w: at most %d of the %d listed pieces of segment %s are readable, expected %d",
		ErrSourcesExhausted,
		len(read.Holders)-len(read.Failures),
		len(read.Holders),
		fetch.source.ID,
		ids.RequiredPieces,
	)
	if len(read.Failures) == 0 {
		return err
	}
	return fmt.Errorf("%w; last failure: %s", err, read.Failures[len(read.Failures)-1].Err.Error())
}
