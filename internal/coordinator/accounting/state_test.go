package accounting

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/replicationtest"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/ledgerpb"
	"github.com/nimbara/nimbara/proto/nodepb"
	"github.com/nimbara/nimbara/proto/repairpb"
)

const month = millisecondsPerMonth * time.Millisecond

// fixture is a ledger in which every node and account holds one terabyte in a million items.
type fixture struct {
	*Service
	t     testing.TB
	group *replicationtest.Group
}

func newFixture(t testing.TB, nodeCount, accountCount int) *fixture {
	core := control.NewState()
	state := Register(core)
	groups := replicationtest.NewGroups(0, func(ids.GroupID) replication.StateMachine { return core })
	report := &repairpb.ShardReport{Nodes: &repairpb.NodeUsage{PieceCounts: []uint64{0}, PieceBytes: []uint64{0}}, Accounts: &repairpb.AccountUsage{}}
	f := &fixture{t: t, group: groups.GetTestGroup(ids.ControlGroup), Service: NewService(Config{
		Groups: groups, State: state,
		FetchReports: func(context.Context, *repairpb.GetShardReportRequest) ([]*repairpb.ShardReport, error) {
			return []*repairpb.ShardReport{report, report}, nil
		},
	})}
	digest := control.DigestJoinSecret(nil)
	f.proposeOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateJoinToken{CreateJoinToken: &controlpb.CreateJoinToken{Digest: digest}}})
	for index := range nodeCount {
		id := ids.NodeID{byte(index), byte(index >> 8)}
		f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_JoinNode{JoinNode: &controlpb.JoinNode{
			NodeId: id[:], TokenDigest: digest, Address: fmt.Sprint("127.0.0.1:", index+1), ObservedIp: "127.0.0.1",
		}}})
		report.Nodes.PieceCounts, report.Nodes.PieceBytes = append(report.Nodes.PieceCounts, 500_000), append(report.Nodes.PieceBytes, bytesPerTerabyte/2)
	}
	for index := range uint64(accountCount) {
		f.proposeOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_CreateAccount{CreateAccount: &controlpb.CreateAccount{Name: fmt.Sprint("account-", index)}}})
		usage := report.Accounts
		usage.AccountIds, usage.SegmentCounts, usage.PlaintextBytes = append(usage.AccountIds, index+1), append(usage.SegmentCounts, 500_000), append(usage.PlaintextBytes, bytesPerTerabyte/2)
	}
	f.recordAfter(0)
	return f
}

func (f *fixture) requireNoError(_ any, err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) proposeCommand(command *controlpb.Command) {
	f.requireNoError(control.ProposeCore(f.t.Context(), f.group, command))
}

func (f *fixture) proposeOperatorCommand(command *controlpb.OperatorCommand) {
	f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_Operator{Operator: command}})
}

func (f *fixture) setSetting(name, value string) {
	f.proposeOperatorCommand(&controlpb.OperatorCommand{Operation: &controlpb.OperatorCommand_SetSettings{
		SetSettings: &controlpb.SetSettings{Overrides: map[string]string{name: value}},
	}})
}

func (f *fixture) recordAfter(duration time.Duration) {
	f.group.AdvanceTime(duration)
	f.requireNoError(nil, f.recordInterval(f.t.Context(), f.config.State.getOpenPeriod(), false))
}

func (f *fixture) reloadState() {
	core := control.NewState()
	f.config.State = Register(core)
	f.group.Reload(core)
}

func (f *fixture) getFirstEntry(periodNumber uint64, kind ledgerpb.PartyKind) *ledgerpb.Entry {
	statement, err := f.GetStatement(f.t.Context(), &ledgerpb.GetStatementRequest{PeriodNumber: periodNumber, Kind: kind})
	f.requireNoError(nil, err)
	return statement.Lines[0].Entry
}

func TestMonthAtChangingPricesIsExactAndClosesItself(t *testing.T) {
	f := newFixture(t, 1, 1)
	const intervalCount = 1000
	for index := range intervalCount {
		if index == intervalCount/2 {
			f.setSetting("accounting.node_pay_per_tb_month", "2.5")
			f.reloadState()
		}
		f.recordAfter(month / intervalCount)
	}
	f.reloadState()
	status := &nodepb.GetStatusResponse{}
	f.config.State.FillNodeStatus(1, status)
	if earnings := status.Earnings; earnings.ClosedMicrounits != 2_000_000 || earnings.PeriodMicrounits != 0 || status.PaidBytes != bytesPerTerabyte {
		t.Errorf("node status is %v, expected one terabyte and 2.00 in closed periods", status)
	}
	if charge := GetMicrounits(f.getFirstEntry(1, ledgerpb.PartyKind_PARTY_KIND_ACCOUNT)); charge.Int64() != 11_000_000 {
		t.Errorf("the charge is %d microunits, expected 6.00 for bytes and 5.00 for segments", charge)
	}
	if usedBytes := f.config.State.core.GetAccount(1).UsedBytes; usedBytes != bytesPerTerabyte {
		t.Errorf("the account uses %d bytes, expected %d", usedBytes, bytesPerTerabyte)
	}
}

func TestNodeEarnsForExactlyItsPaidTime(t *testing.T) {
	f, random := newFixture(t, 1, 0), rand.New(rand.NewPCG(4, 4))
	isOnline, paidMilliseconds := true, uint64(0)
	for range 2000 {
		step := random.Uint64N(10_000)
		f.group.AdvanceTime(time.Duration(step) * time.Millisecond)
		if isOnline {
			paidMilliseconds += step
		}
		switch random.IntN(4) {
		case 0:
			f.recordAfter(0)
		case 1:
			f.reloadState()
		default:
			update := &controlpb.UpdateLiveness{Offline: []uint32{1}}
			if isOnline = !isOnline; isOnline {
				update = &controlpb.UpdateLiveness{Online: []uint32{1}}
			}
			f.proposeCommand(&controlpb.Command{Operation: &controlpb.Command_UpdateLiveness{UpdateLiveness: update}})
		}
	}
	f.recordAfter(0)
	actual, expected := DecodeInteger(f.getFirstEntry(0, ledgerpb.PartyKind_PARTY_KIND_NODE).ByteMilliseconds), multiplyExactly(bytesPerTerabyte, paidMilliseconds)
	if actual.Cmp(expected) != 0 {
		t.Errorf("the node has %d byte-milliseconds, expected %d", actual, expected)
	}
}

func TestRepeatedAndPausedIntervalsAreRejected(t *testing.T) {
	f := newFixture(t, 1, 0)
	stale := f.config.State.getOpenPeriod()
	f.recordAfter(time.Hour)
	if err := f.recordInterval(t.Context(), stale, true); !errors.Is(err, controlerror.ErrConflict) {
		t.Errorf("a repeated interval returned %v, expected %v", err, controlerror.ErrConflict)
	}
	f.setSetting("accounting.paused", "true")
	if _, err := f.ClosePeriod(t.Context(), &ledgerpb.ClosePeriodRequest{PeriodNumber: 1}); !errors.Is(err, ErrPaused) {
		t.Errorf("a close while paused returned %v, expected %v", err, ErrPaused)
	}
}

func TestLargestInputsDoNotOverflow(t *testing.T) {
	const largest = math.MaxUint64
	entry := new(accumulator).accrueEntry(nil, holding{byteCount: largest}, millisecondsPerMonth, prices{perTerabyte: largest})
	expected := new(big.Int).Quo(multiplyExactly(largest, largest), big.NewInt(bytesPerTerabyte))
	if actual := GetMicrounits(entry); actual.Cmp(expected) != 0 || saturateInt64(actual) != math.MaxInt64 {
		t.Errorf("the amount is %d, expected %d", actual, expected)
	}
}

func BenchmarkRecordInterval(b *testing.B) {
	f := newFixture(b, 20_000, 60_000)
	for b.Loop() {
		f.recordAfter(time.Minute)
	}
}

func multiplyExactly(left, right uint64) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(left), new(big.Int).SetUint64(right))
}
