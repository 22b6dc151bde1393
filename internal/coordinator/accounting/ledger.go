package accounting

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// maxStatementPageBytes keeps a response below gRPC's default limit of 4 MiB.
const maxStatementPageBytes = 3 << 20

// ListPeriods implements ledgerpb.LedgerServer.
func (service *Service) ListPeriods(
	ctx context.Context, _ *ledgerpb.ListPeriodsRequest,
) (*ledgerpb.ListPeriodsResponse, error) {
	response := &ledgerpb.ListPeriodsResponse{}
	return response, service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		view, _ := service.config.State.core.GetView()
		response.IsPaused = settings.AccountingPaused.Get(view.Settings)
		response.Periods, err = service.readDatedPeriods(store)
		return err
	})
}

// readDatedPeriods is readPeriods with wall times for the period that a restore has opened, which has none until its
// first interval. Its control times are behind the wall clock by all earlier outages.
func (service *Service) readDatedPeriods(store kv.Reader) ([]*ledgerpb.Period, error) {
	periods, err := readPeriods(store)
	for _, period := range periods {
		if period.EndWallTime == 0 && period.IntervalCount == 0 {
			wallTime := service.config.State.core.ToWallTime(time.UnixMilli(period.StartTime).UnixNano())
			period.StartWallTime = time.Unix(0, wallTime).UnixMilli()
			period.EndWallTime = period.StartWallTime
		}
	}
	return periods, err
}

// readPeriod returns the period with number, or the open one for 0.
func (service *Service) readPeriod(store kv.Reader, number uint64) (*ledgerpb.Period, error) {
	periods, err := service.readDatedPeriods(store)
	if err != nil {
		return nil, err
	}
	if number == 0 {
		number = uint64(len(periods))
	}
	if number == 0 || number > uint64(len(periods)) {
		return nil, fmt.Errorf("period %d of a ledger with %d periods: %w",
			number, len(periods), controlerror.ErrNotFound)
	}
	return periods[number-1], nil
}

// GetStatement implements ledgerpb.LedgerServer.
func (service *Service) GetStatement(
	ctx context.Context, request *ledgerpb.GetStatementRequest,
) (*ledgerpb.GetStatementResponse, error) {
	response := &ledgerpb.GetStatementResponse{}
	return response, service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		if response.Period, err = service.readPeriod(store, request.PeriodNumber); err != nil {
			return err
		}
		if response.Period.IsSuperseded {
			return fmt.Errorf("period %d was paid before a restore, so only its exported statements are valid: %w",
				response.Period.Number, controlerror.ErrNotFound)
		}
		prefix := encodeKey(keyEntry, response.Period.Number, uint64(request.Kind))
		pageBytes := 0
		err = scanRows(store, prefix, request.FirstId, func(id uint64, entry *ledgerpb.Entry) bool {
			if pageBytes >= maxStatementPageBytes {
				response.NextId = id
				return false
			}
			line := &ledgerpb.GetStatementResponse_Line{
				Id:    id,
				Name:  service.getName(party{request.Kind, id}),
				Entry: entry,
			}
			response.Lines = append(response.Lines, line)
			pageBytes += proto.Size(line)
			return true
		})
		if err != nil || request.Kind != kindNode {
			return err
		}
		if !response.Period.IsClosed {
			return service.previewSettlements(store, response.Lines)
		}
		if response.NextId == 0 {
			response.Adjustments, err = readAdjustmentDigests(store, response.Period.Number)
		}
		return err
	})
}

// previewSettlements gives the node lines of the open period the settlement of closing it now.
func (service *Service) previewSettlements(store kv.Reader, lines []*ledgerpb.GetStatementResponse_Line) error {
	core := service.config.State.core
	view, _ := core.GetView()
	for _, line := range lines {
		if line.Entry.Settlement != nil {
			continue
		}
		meter := &ledgerpb.NodeMeter{}
		if _, err := readRow(store, encodeKey(keyMeter, line.Id), meter); err != nil {
			return err
		}
		line.Entry.Settlement = computeSettlement(
			core.GetNode(ids.NodeAlias(line.Id)), meter, line.Entry, view.Settings, service.group.GetFeatureVersion(),
		)
	}
	return nil
}

// fetchPeriod is readPeriod on a linearizable view.
func (service *Service) fetchPeriod(ctx context.Context, number uint64) (period *ledgerpb.Period, err error) {
	err = service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) (err error) {
		period, err = service.readPeriod(store, number)
		return err
	})
	return period, err
}

func (service *Service) getName(owner party) string {
	core := service.config.State.core
	if owner.kind == kindNode {
		return hex.EncodeToString(core.GetNode(ids.NodeAlias(owner.id)).GetId())
	}
	return core.GetAccount(ids.AccountID(owner.id)).GetName()
}

// ClosePeriod implements ledgerpb.LedgerServer.
func (service *Service) ClosePeriod(
	ctx context.Context, request *ledgerpb.ClosePeriodRequest,
) (*ledgerpb.Period, error) {
	if err := service.sampleLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer service.sampleLock.Release(1)
	for number := request.PeriodNumber; ; {
		period, err := service.fetchPeriod(ctx, number)
		if err != nil || period.IsClosed {
			return period, err
		}
		number = period.Number
		if err := service.recordInterval(ctx, period, true); err != nil {
			return nil, err
		}
	}
}
