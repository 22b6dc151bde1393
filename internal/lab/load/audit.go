package load

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/internal/rpc/challenge"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// stripeAudits runs the worker's stripe audit in this process: the reads, the proofs
// and the error location, without the coordinator's bookkeeping.
type stripeAudits struct {
	bed      *testbed.Testbed
	pool     *piecerpc.Pool
	auditor  challenge.Auditor
	segments []record.View
}

func newStripeAudits(ctx context.Context, bed *testbed.Testbed) (*stripeAudits, error) {
	audits := &stripeAudits{bed: bed}
	err := bed.VisitSegments(ctx, func(view record.View) { audits.segments = append(audits.segments, view) })
	if err != nil {
		return nil, err
	}
	audits.pool = piecerpc.NewPool(piecerpc.PoolConfig{})
	scheduler := transfer.NewScheduler(transfer.SchedulerConfig{Pool: audits.pool})
	audits.auditor = challenge.Auditor{Fleet: bed.Fleet, Scheduler: scheduler, Keys: bed.Fleet.GetKeyring()}
	return audits, nil
}

func (audits *stripeAudits) auditRandomStripe(ctx context.Context) error {
	view := audits.segments[rand.IntN(len(audits.segments))]
	layout, err := segment.NewLayout(int(view.GetPlaintextSize()))
	if err != nil {
		return err
	}
	stripe := challenge.Stripe{
		Segment:  view.GetID(),
		Root:     view.GetRoot(),
		Geometry: layout.Geometry,
		Index:    rand.IntN(layout.GetStripeCount()),
	}
	for number := range ids.PieceNumber(ids.TotalPieces) {
		if slot := view.GetSlot(number); !slot.IsEmpty() {
			stripe.Holders = append(stripe.Holders, challenge.Holder{Alias: slot.Alias, Number: number})
		}
	}
	result := audits.auditor.AuditStripe(ctx, &stripe, audits.bed.Fleet.GetControlTime())
	for index, outcome := range result.Outcomes {
		if outcome != reputation.OutcomePassed {
			return fmt.Errorf("audit of piece %d of segment %s ended with %v, expected a pass",
				stripe.Holders[index].Number, stripe.Segment, outcome)
		}
	}
	return nil
}
