package accounting

import (
	"cmp"
	"context"
	"math/big"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// maxChargeCount is two years of monthly periods, and the open one.
const maxChargeCount = 25

func formatQuotient(numerator *big.Int, denominator int64, fractionDigits int) string {
	return new(big.Rat).SetFrac(numerator, big.NewInt(denominator)).FloatString(fractionDigits)
}

// FormatAmount returns microunits as a decimal number of currency units.
func FormatAmount(microunits *big.Int) string { return formatQuotient(microunits, 1e6, 6) }

// FormatHours returns milliseconds as a decimal number of hours.
func FormatHours(milliseconds *big.Int) string {
	return formatQuotient(milliseconds, MillisecondsPerHour, 3)
}

// ListCharges returns the lines of account in the latest periods, oldest first. It omits a superseded period,
// whose stored lines are not those that were billed.
func (service *Service) ListCharges(ctx context.Context, account ids.AccountID) (charges []*controlpb.Charge, err error) {
	err = service.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
		periods, err := service.readDatedPeriods(store)
		if err != nil {
			return err
		}
		for _, period := range periods[max(0, len(periods)-maxChargeCount):] {
			entry := &ledgerpb.Entry{}
			found, err := readRow(store, encodeKey(keyEntry, period.Number, uint64(kindAccount), uint64(account)), entry)
			if err != nil {
				return err
			}
			if !period.IsSuperseded && (found || !period.IsClosed) {
				charges = append(charges, newCharge(period, entry))
			}
		}
		return nil
	})
	return charges, err
}

func newCharge(period *ledgerpb.Period, entry *ledgerpb.Entry) *controlpb.Charge {
	adjustment := SumAdjustments(entry)
	return &controlpb.Charge{
		PeriodNumber:    period.Number,
		StartUnixMillis: cmp.Or(period.StartWallTime, period.StartTime),
		EndUnixMillis:   cmp.Or(period.EndWallTime, period.EndTime),
		IsClosed:        period.IsClosed,
		Currency:        period.Currency,
		Amount:          FormatAmount(new(big.Int).Add(adjustment, GetMicrounits(entry))),
		Adjustment:      FormatAmount(adjustment),
		ByteHours:       FormatHours(DecodeInteger(entry.ByteMilliseconds)),
		SegmentHours:    FormatHours(DecodeInteger(entry.ItemMilliseconds)),
		DownloadBytes:   entry.DownloadBytes,
		BilledBytes:     entry.BilledBytes,
	}
}
