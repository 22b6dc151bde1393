package accounting

import (
	"errors"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
)

// newByteCounts gives byteCount to each ID from 1 to partyCount.
func newByteCounts(partyCount, byteCount uint64) *ledgerpb.ByteCounts {
	counts := &ledgerpb.ByteCounts{}
	for index := range partyCount {
		counts.AppendCount(index+1, byteCount)
	}
	return counts
}

func TestRepeatedTrafficReportCountsOnce(t *testing.T) {
	f := newFixture(t, 1, 1)
	// The parties with ID 2 do not exist.
	traffic := &ledgerpb.RecordTraffic{
		RepairReads: newByteCounts(2, bytesPerTerabyte/2),
		Downloads: &ledgerpb.Downloads{
			Served:    newByteCounts(2, bytesPerTerabyte),
			Delivered: newByteCounts(2, 1),
			Charged:   newByteCounts(2, bytesPerTerabyte),
		},
	}
	for _, report := range []struct{ incarnation, sequence uint64 }{{7, 1}, {7, 1}, {7, 5}, {7, 1}, {8, 1}, {7, 5}} {
		traffic.ReporterIncarnation = report.incarnation
		traffic.Sequence = report.sequence
		f.requireNoError(nil, f.RecordTraffic(t.Context(), traffic))
		f.reloadState()
		f.recordAfter(0)
	}
	node := f.getFirstEntry(0, kindNode)
	if node.DownloadBytes != 3*bytesPerTerabyte || GetMicrounits(node).Int64() != 9_000_000 {
		t.Errorf("the node has %d bytes for %d, expected 3 TB, and 4.5 TB at 2.00",
			node.DownloadBytes, GetMicrounits(node))
	}
	account := f.getFirstEntry(0, kindAccount)
	if account.DownloadBytes != 3 || GetMicrounits(account).Int64() != 21_000_000 {
		t.Errorf("the account has %d bytes for %d, expected 3, and 3 TB at 7.00",
			account.DownloadBytes, GetMicrounits(account))
	}
	if entryCount := len(f.config.State.entries); entryCount != 2 {
		t.Errorf("the period has %d entries, expected 2", entryCount)
	}
}

// settlementAmounts is a ledgerpb.Settlement in hundredths of the currency.
type settlementAmounts struct{ withheld, released, forfeited, held int64 }

// closeAfter closes the period after duration, and checks the settlement of the first node.
func (f *fixture) closeAfter(duration time.Duration, expected settlementAmounts) {
	f.t.Helper()
	f.recordAfter(duration)
	requireSettlement := func(periodNumber uint64) {
		f.t.Helper()
		settlement := f.getFirstEntry(periodNumber, kindNode).Settlement
		toCents := func(microunits []byte) int64 { return DecodeInteger(microunits).Int64() / 10_000 }
		actual := settlementAmounts{
			toCents(settlement.Withheld),
			toCents(settlement.Released),
			toCents(settlement.Forfeited),
			toCents(settlement.Held),
		}
		if actual != expected {
			f.t.Fatalf("the settlement of period %d is %+v, expected %+v", periodNumber, actual, expected)
		}
	}
	requireSettlement(0)
	period, err := f.ClosePeriod(f.t.Context(), &ledgerpb.ClosePeriodRequest{})
	f.requireNoError(nil, err)
	f.reloadState()
	requireSettlement(period.Number)
}

// newEmptiedNode returns a ledger whose node has 3.00 of held pay, and no pieces.
func newEmptiedNode(t *testing.T) *fixture {
	f := newFixture(t, 1, 0)
	f.setPayoutAddress()
	f.closeAfter(month, settlementAmounts{withheld: 75, held: 75})
	f.setSetting("accounting.node_pay_per_tb_month", "4")
	f.closeAfter(month, settlementAmounts{withheld: 200, held: 275})
	f.closeAfter(month, settlementAmounts{withheld: 25, held: 300})
	f.report.Nodes.PieceCounts[1] = 0
	f.closeAfter(month, settlementAmounts{held: 300})
	return f
}

func (f *fixture) setPayoutAddress() {
	profiles := &controlpb.SetNodeProfiles{Profiles: map[uint32]*controlpb.NodeProfile{1: {PayoutAddress: "address"}}}
	f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_SetNodeProfiles{SetNodeProfiles: profiles}})
}

func TestPayoutThatIsNegativeOrHasNoAddressIsCarriedForward(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.setSetting("accounting.held_pay_percent", "0")
	requirePayout := func(duration time.Duration, expectedPayout, expectedBalance int64) {
		t.Helper()
		f.recordAfter(duration)
		period, err := f.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{})
		f.requireNoError(nil, err)
		f.reloadState()
		entry := f.getFirstEntry(period.Number, kindNode)
		payout := ComputePayout(entry, entry.Settlement).Int64()
		balance := DecodeSignedInteger(entry.Settlement.ClosingBalance).Int64()
		if payout != expectedPayout || balance != expectedBalance {
			t.Fatalf("payout is %d and balance is %d, expected %d and %d",
				payout, balance, expectedPayout, expectedBalance)
		}
	}
	requirePayout(month, 0, 1_500_000)
	requirePayout(0, 0, 1_500_000)
	f.setPayoutAddress()
	requirePayout(month, 3_000_000, 0)
	f.requireNoError(f.AddAdjustment(t.Context(), &ledgerpb.AddAdjustmentRequest{
		Id: "first", Kind: kindNode, Name: ids.NodeID{}.String(),
		Adjustment: &ledgerpb.Adjustment{Microunits: -2_000_000, Reason: "overpaid"},
	}))
	requirePayout(month, 0, -500_000)
	requirePayout(month, 1_000_000, 0)
}

func TestFinishedExitReleasesHeldPay(t *testing.T) {
	f := newEmptiedNode(t)
	request := &controlpb.Command_RequestExit{RequestExit: &controlpb.RequestExit{Alias: 1}}
	f.proposeCommand(&controlpb.Command{Operation: request})
	f.closeAfter(time.Hour, settlementAmounts{held: 300})
	completion := &controlpb.Command_MarkExited{MarkExited: &controlpb.MarkExited{Alias: 1, MinScanEpoch: 1000}}
	f.proposeCommand(&controlpb.Command{Operation: completion})
	f.closeAfter(time.Hour, settlementAmounts{released: 300})
	f.recordAfter(time.Hour)
	if entries := f.config.State.entries; len(entries) != 0 {
		t.Errorf("the next period has the entries %v, expected none", entries)
	}
}

func (f *fixture) retireNode() {
	f.setOnline(false)
	retirement := &controlpb.RetireNodes{Aliases: []uint32{1}, Reason: "disk failure"}
	f.proposeOperatorCommand(&controlpb.OperatorCommand{
		Operation: &controlpb.OperatorCommand_RetireNodes{RetireNodes: retirement},
	})
}

func TestDisqualificationForfeitsHeldPayOfPeakHoldings(t *testing.T) {
	f := newEmptiedNode(t)
	f.retireNode()
	f.closeAfter(time.Hour, settlementAmounts{forfeited: 300})
}

func TestPeriodClosesAtTheEndOfTheWallClockMonth(t *testing.T) {
	f := newFixture(t, 1, 0)
	february := f.group.wallTime.AddDate(0, 1, 0)
	f.group.wallTime = february.Add(-time.Second)
	f.recordAfter(time.Hour)
	f.group.wallTime = february
	f.group.AdvanceTime(time.Second)
	f.requireNoError(nil, f.recordIntervalIfDue(t.Context()))
	if period := f.config.State.getOpenPeriod(); period.Number != 2 || period.StartWallTime != february.UnixMilli() {
		t.Fatalf("the open period is %v, expected number 2 from %s", period, february)
	}
	// Only the control time is paid.
	actual := DecodeInteger(f.getFirstEntry(1, kindNode).ByteMilliseconds)
	if expected := multiplyExactly(bytesPerTerabyte, MillisecondsPerHour+1000); actual.Cmp(expected) != 0 {
		t.Errorf("the node has %d byte-milliseconds, expected %d", actual, expected)
	}
}

func TestAdjustmentIsRecordedOnce(t *testing.T) {
	f := newFixture(t, 1, 0)
	addAdjustment := func(id, name string, microunits int64, reason string) (*ledgerpb.Period, error) {
		return f.AddAdjustment(t.Context(), &ledgerpb.AddAdjustmentRequest{
			Id:         id,
			Kind:       kindNode,
			Name:       name,
			Adjustment: &ledgerpb.Adjustment{Microunits: microunits, Reason: reason},
		})
	}
	node := ids.NodeID{}.String()
	for range 2 {
		if period, err := addAdjustment("first", node, -5, "overpaid"); err != nil || period.Number != 1 {
			t.Fatalf("the adjustment returned %v and %v, expected period 1", period, err)
		}
		f.requireNoError(f.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{PeriodNumber: 1}))
	}
	for _, invalid := range []struct {
		id, name   string
		microunits int64
		reason     string
	}{
		{"first", node, 6, "the ID is in use"}, {"second", "00", 6, "unknown node"}, {"second", node, 0, "no amount"},
		{"second", node, 6, " "}, {"second", node, 6, "two\nlines"},
	} {
		_, err := addAdjustment(invalid.id, invalid.name, invalid.microunits, invalid.reason)
		if !errors.Is(err, rpcerror.ErrInvalidArgument) {
			t.Errorf("adjustment %+v returned %v, expected %v", invalid, err, rpcerror.ErrInvalidArgument)
		}
	}
	if entry := f.getFirstEntry(1, kindNode); len(entry.Adjustments) != 1 || len(f.config.State.entries) != 0 {
		t.Errorf("the entries are %v and %v, expected one adjustment in period 1", entry, f.config.State.entries)
	}
}

func BenchmarkRecordTraffic(b *testing.B) {
	f := newFixture(b, 20_000, 60_000)
	accounts := &ledgerpb.ByteCounts{}
	for id := uint64(1); id <= 60_000; id += 30 {
		accounts.AppendCount(id, 10<<20)
	}
	traffic := &ledgerpb.RecordTraffic{
		Downloads: &ledgerpb.Downloads{Served: newByteCounts(20_000, 1<<20), Delivered: accounts, Charged: accounts},
	}
	for b.Loop() {
		traffic.Sequence++
		f.requireNoError(nil, f.RecordTraffic(b.Context(), traffic))
	}
}

func TestClockStepIntoThePreviousMonthClosesNoPeriod(t *testing.T) {
	f := newFixture(t, 1, 0)
	february := f.group.wallTime.AddDate(0, 1, 0)
	for _, offset := range []time.Duration{-time.Hour, 0, -time.Minute, time.Hour} {
		f.group.wallTime = february.Add(offset)
		f.recordAfter(time.Hour)
	}
	if period := f.config.State.getOpenPeriod(); period.Number != 2 {
		t.Errorf("period %d is open, expected 2", period.Number)
	}
}

func TestLowerLimitReleasesNothingToADisqualifiedNode(t *testing.T) {
	f := newEmptiedNode(t)
	f.retireNode()
	f.setSetting("accounting.held_pay_per_tb", "1")
	f.closeAfter(time.Hour, settlementAmounts{forfeited: 300})
}
