package accounting

import (
	"context"
	"encoding/hex"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// maxPageLines keeps a page of a statement below 10 MB.
const maxPageLines = 65536

// ListPeriods implements ledgerpb.LedgerServer.
func (service *Service) ListPeriods(ctx context.Context, _ *ledgerpb.ListPeriodsRequest) (*ledgerpb.ListPeriodsResponse, error) {
	response := &ledgerpb.ListPeriodsResponse{}
	return response, service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		view, _ := service.config.State.core.GetView()
		response.IsPaused = settings.AccountingPaused.Get(view.Settings)
		response.Periods, err = readPeriods(store)
		return err
	})
}

// readPeriod returns the period with number, or the open one for 0.
func readPeriod(store kv.Reader, number uint64) (*ledgerpb.Period, error) {
	periods, err := readPeriods(store)
	if err != nil {
		return nil, err
	}
	if number == 0 {
		number = uint64(len(periods))
	}
	if number == 0 || number > uint64(len(periods)) {
		return nil, fmt.Errorf("period %d of a ledger with %d periods: %w", number, len(periods), controlerror.ErrNotFound)
	}
	return periods[number-1], nil
}

// GetStatement implements ledgerpb.LedgerServer.
func (service *Service) GetStatement(ctx context.Context, request *ledgerpb.GetStatementRequest) (*ledgerpb.GetStatementResponse, error) {
	response := &ledgerpb.GetStatementResponse{}
	return response, service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		if response.Period, err = readPeriod(store, request.PeriodNumber); err != nil {
			return err
		}
		return scanRows(store, encodeKey(keyEntry, response.Period.Number, uint64(request.Kind)), request.FirstId, func(id uint64, entry *ledgerpb.Entry) bool {
			if len(response.Lines) == maxPageLines {
				response.NextId = id
				return false
			}
			response.Lines = append(response.Lines, &ledgerpb.GetStatementResponse_Line{Id: id, Name: service.getName(party{request.Kind, id}), Entry: entry})
			return true
		})
	})
}

func (service *Service) getName(owner party) string {
	core := service.config.State.core
	if owner.kind == ledgerpb.PartyKind_PARTY_KIND_NODE {
		return hex.EncodeToString(core.GetNode(ids.NodeAlias(owner.id)).GetId())
	}
	return core.GetAccount(ids.AccountID(owner.id)).GetName()
}

// ClosePeriod implements ledgerpb.LedgerServer.
func (service *Service) ClosePeriod(ctx context.Context, request *ledgerpb.ClosePeriodRequest) (*ledgerpb.Period, error) {
	if err := service.sampleLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer service.sampleLock.Release(1)
	for number := request.PeriodNumber; ; {
		var period *ledgerpb.Period
		err := service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
			period, err = readPeriod(store, number)
			return err
		})
		if err != nil || period.IsClosed {
			return period, err
		}
		number = period.Number
		if err := service.recordInterval(ctx, period, true); err != nil {
			return nil, err
		}
	}
}
