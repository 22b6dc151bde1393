package admin

import (
	"context"

	"github.com/nimbara/nimbara/internal/model/settings"
	pb "github.com/nimbara/nimbara/proto/ledgerpb"
)

// ResumeAccounting closes the period that a restore or an override has interrupted, and clears
// accounting.paused. It sets request.PeriodNumber, and returns that period, or nil if there is none.
func (client *Client) ResumeAccounting(
	ctx context.Context, request *pb.CloseInterruptedPeriodRequest,
) (closed *pb.Period, err error) {
	list, err := callControl(ctx, client, pb.NewLedgerClient, pb.LedgerClient.ListPeriods, &pb.ListPeriodsRequest{})
	if err != nil {
		return nil, err
	}
	if count := len(list.Periods); count > 0 && list.Periods[count-1].InterruptedAt != 0 {
		request.PeriodNumber = list.Periods[count-1].Number
		closed, err = callControl(ctx, client, pb.NewLedgerClient, pb.LedgerClient.CloseInterruptedPeriod, request)
		if err != nil {
			return nil, err
		}
	}
	return closed, client.SetSettings(ctx, map[string]string{settings.AccountingPaused.GetName(): "false"})
}
